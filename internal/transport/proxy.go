package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
)

// StatusConnectDirectly is the answer of a proxy to a CONNECT request for an address that needs no tunnel.
const StatusConnectDirectly = http.StatusMisdirectedRequest

var errConnectDirectly = errors.New("the address needs no tunnel")

// NewProxyDialer returns a Dialer that tunnels through the HTTP CONNECT proxy at proxyAddress.
func NewProxyDialer(proxyAddress string) Dialer {
	return func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := DialTCP(ctx, proxyAddress)
		if err != nil {
			return nil, fmt.Errorf("connect to proxy: %w", err)
		}
		stopClosing := context.AfterFunc(ctx, func() { connection.Close() })
		err = requestTunnel(connection, address)
		if !stopClosing() {
			err = ctx.Err()
		}
		if err != nil {
			connection.Close()
			if errors.Is(err, errConnectDirectly) {
				return DialTCP(ctx, address)
			}
			return nil, fmt.Errorf("connect to %s through proxy %s: %w", address, proxyAddress, err)
		}
		return connection, nil
	}
}

func requestTunnel(connection net.Conn, address string) error {
	if _, err := fmt.Fprintf(connection, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address); err != nil {
		return err
	}
	// A TLS server sends nothing before the client does, so the reader buffers only the response.
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	if response.StatusCode == StatusConnectDirectly {
		return errConnectDirectly
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("proxy answered %q", response.Status)
	}
	return nil
}
