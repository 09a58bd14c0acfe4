package main

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

// userTimeout is the TCP_USER_TIMEOUT that package transport sets.
const userTimeout = 5 * time.Second

const partialWriteRatio = 16

// connection is one end of a TCP connection. It has one reader at a time, and its writes never block.
type connection struct {
	outbound route
	peer     *connection
	// inFlight holds the segments that the peer has not received. A delivery is scheduled while it is not empty.
	inFlight []segment

	received     bytes.Buffer
	readDeadline time.Time
	wakeup       chan struct{}
	// readError follows received, and writeError is set once this end is closed or reset.
	readError, writeError error
}

type segment struct {
	data []byte
	// endError, if set, ends the stream.
	endError    error
	arrivalTime time.Duration
}

func newConnection(outbound route) *connection {
	created := &connection{outbound: outbound, wakeup: make(chan struct{}, 1)}
	outbound.from.connections = append(outbound.from.connections, created)
	return created
}

func (local *connection) send(sent segment) {
	delay := local.outbound.pickDelay()
	sent.arrivalTime = virtual.GetElapsed() + delay
	if local.inFlight = append(local.inFlight, sent); len(local.inFlight) == 1 {
		virtual.Schedule(delay, local.deliverSegments)
	}
}

func (local *connection) deliverSegments() {
	for now := virtual.GetElapsed(); len(local.inFlight) > 0; {
		next := local.inFlight[0]
		if now < next.arrivalTime {
			virtual.Schedule(next.arrivalTime-now, local.deliverSegments)
			return
		}
		if local.outbound.isBlocked() {
			if now-next.arrivalTime > userTimeout && !local.outbound.hasProxy() {
				local.abort(syscall.ETIMEDOUT)
			}
			virtual.Schedule(retransmissionTimeout, local.deliverSegments)
			return
		}
		local.inFlight = local.inFlight[1:]
		local.peer.receive(next)
	}
}

func (local *connection) receive(arrived segment) {
	if local.readError == nil {
		local.received.Write(arrived.data)
		local.readError = arrived.endError
		wait.Notify(local.wakeup)
	}
}

// end closes this end with err, and tells the peer with peerError after the segments in flight.
func (local *connection) end(err, peerError error) {
	if local.writeError == nil {
		local.readError, local.writeError = err, err
		local.received.Reset()
		wait.Notify(local.wakeup)
		local.send(segment{endError: peerError})
		source := local.outbound.from
		source.connections = slices.DeleteFunc(source.connections, func(other *connection) bool { return other == local })
	}
}

// abort ends the connection with err and drops the segments in flight. The peer sees a reset once the route works.
func (local *connection) abort(err error) {
	local.end(err, syscall.ECONNRESET)
	if last := len(local.inFlight) - 1; last >= 0 {
		local.inFlight = []segment{{endError: syscall.ECONNRESET, arrivalTime: local.inFlight[last].arrivalTime}}
	}
}

func (local *connection) Read(buffer []byte) (int, error) {
	for local.received.Len() == 0 {
		if local.readError != nil {
			return 0, local.readError
		}
		var timeout <-chan time.Time
		if deadline := local.readDeadline; !deadline.IsZero() {
			if !time.Now().Before(deadline) {
				return 0, os.ErrDeadlineExceeded
			}
			timeout = time.After(time.Until(deadline))
		}
		select {
		case <-local.wakeup:
		case <-timeout:
		}
	}
	return local.received.Read(buffer)
}

func (local *connection) Write(data []byte) (int, error) {
	if local.writeError != nil || local.readError == syscall.ECONNRESET { //nolint:errorlint // It is never wrapped.
		return 0, cmp.Or(local.writeError, local.readError)
	}
	for _, marker := range serviceMarkers {
		if local.outbound.service == "" && bytes.Contains(data, []byte(marker)) {
			local.outbound.service = marker
		}
	}
	virtual.AddToTraceHash(uint64(crc32.ChecksumIEEE(data)))
	local.send(segment{data: bytes.Clone(data)})
	return len(data), nil
}

// TryWrite lets package transport write inline. One in partialWriteRatio calls finds the socket's buffer too small.
func (local *connection) TryWrite(data []byte) (int, error) {
	if rand.IntN(partialWriteRatio) > 0 {
		return local.Write(data)
	}
	if size := rand.IntN(len(data)); size > 0 {
		return local.Write(data[:size])
	}
	return 0, nil
}

func (local *connection) Close() error {
	local.end(net.ErrClosed, io.EOF)
	return nil
}

func (local *connection) LocalAddr() net.Addr { return local.outbound.from }

func (local *connection) RemoteAddr() net.Addr { return local.outbound.to }

func (local *connection) SetDeadline(deadline time.Time) error {
	return local.SetReadDeadline(deadline)
}

func (local *connection) SetReadDeadline(deadline time.Time) error {
	local.readDeadline = deadline
	wait.Notify(local.wakeup)
	return nil
}

func (*connection) SetWriteDeadline(time.Time) error { return nil }
