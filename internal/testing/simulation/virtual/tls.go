package virtual

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"net"
	"slices"
)

// greeting is what one side of a handshake tells the other. Only its index in greetings is sent, because keys differ between runs.
type greeting struct {
	certificate *x509.Certificate
	protocols   []string
}

var greetings []greeting

// TLSConnection replaces the result of tls.Client and tls.Server, which block under native mutexes. It exchanges
// certificates and protocols in one round trip, and neither verifies nor encrypts.
type TLSConnection struct {
	net.Conn
	config   *tls.Config
	isClient bool
	state    tls.ConnectionState
}

// NewTLSClient replaces tls.Client.
func NewTLSClient(connection net.Conn, config *tls.Config) *TLSConnection {
	return &TLSConnection{Conn: connection, config: config, isClient: true}
}

// NewTLSServer replaces tls.Server.
func NewTLSServer(connection net.Conn, config *tls.Config) *TLSConnection {
	return &TLSConnection{Conn: connection, config: config}
}

func (connection *TLSConnection) Handshake() error {
	config := connection.config
	if !connection.isClient {
		if err := connection.receiveGreeting(); err != nil {
			return err
		}
		return connection.sendGreeting(greeting{config.Certificates[0].Leaf, []string{connection.state.NegotiatedProtocol}})
	}
	certificate, err := config.GetClientCertificate(nil)
	if err != nil {
		return err
	}
	if err := connection.sendGreeting(greeting{certificate.Leaf, config.NextProtos}); err != nil {
		return err
	}
	return connection.receiveGreeting()
}

func (connection *TLSConnection) sendGreeting(sent greeting) error {
	greetings = append(greetings, sent)
	return binary.Write(connection, binary.BigEndian, uint32(len(greetings)-1))
}

func (connection *TLSConnection) receiveGreeting() error {
	var index uint32
	if err := binary.Read(connection, binary.BigEndian, &index); err != nil {
		return err
	}
	received, protocols := greetings[index], connection.config.NextProtos
	connection.state = tls.ConnectionState{HandshakeComplete: true, PeerCertificates: []*x509.Certificate{received.certificate}}
	if common := slices.IndexFunc(protocols, func(protocol string) bool { return slices.Contains(received.protocols, protocol) }); common >= 0 {
		connection.state.NegotiatedProtocol = protocols[common]
	}
	return nil
}

func (connection *TLSConnection) ConnectionState() tls.ConnectionState { return connection.state }

// VerifyCertificate replaces the Verify method of x509.Certificate, which reads the machine's clock. It accepts every certificate.
func VerifyCertificate(*x509.Certificate, x509.VerifyOptions) ([][]*x509.Certificate, error) {
	return nil, nil
}
