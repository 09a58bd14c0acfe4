package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/tools/netsim"
)

// pipe is one direction of a connection, with one reader at a time. Writes
// never block: crypto/tls holds a mutex while it writes, and a goroutine that
// waits for a mutex stops virtual time. Nothing bounds the queue but the writer.
type pipe struct {
	partitions *netsim.Partitions
	from, to   netsim.Host
	delay      time.Duration
	wakeup     chan struct{}

	mu             sync.Mutex
	segments       []segment
	readDeadline   time.Time
	isWriterClosed bool
	isReaderClosed bool
}

type segment struct {
	data        []byte // nil marks the end of the stream.
	arrivalTime time.Time
}

func (network *Network) newPipe(from, to netsim.Host) *pipe {
	delay := max(network.roundTrips.Get(from.Region, to.Region)/2, localDelay)
	return &pipe{partitions: network.Partitions, from: from, to: to, delay: delay, wakeup: make(chan struct{}, 1)}
}

// update calls change under the mutex and wakes the reader.
func (pipe *pipe) update(change func()) {
	pipe.mu.Lock()
	defer pipe.mu.Unlock()
	change()
	pipe.wakeReader()
}

func (pipe *pipe) wakeReader() {
	wait.Notify(pipe.wakeup)
}

func (pipe *pipe) write(data []byte) error {
	pipe.mu.Lock()
	defer pipe.mu.Unlock()
	if pipe.isWriterClosed {
		return net.ErrClosed
	}
	pipe.isWriterClosed = data == nil
	if !pipe.isReaderClosed {
		if len(pipe.segments) == 0 {
			pipe.wakeReader()
		}
		pipe.segments = append(pipe.segments, segment{bytes.Clone(data), time.Now().Add(pipe.delay + pipe.partitions.GetDelay(pipe.from, pipe.to))})
	}
	return nil
}

func (pipe *pipe) read(buffer []byte) (int, error) {
	for {
		isBlocked, changed := pipe.partitions.CheckPath(pipe.from, pipe.to)
		size, retryTime, err := pipe.poll(buffer, isBlocked)
		if size > 0 || err != nil || len(buffer) == 0 {
			return size, err
		}
		var timeout <-chan time.Time
		if !retryTime.IsZero() {
			timeout = time.After(time.Until(retryTime))
		}
		select {
		case <-timeout:
		case <-changed:
		case <-pipe.wakeup:
		}
	}
}

// poll reads data that has arrived. If there is none, it returns the next time at which the result can change, or zero.
func (pipe *pipe) poll(buffer []byte, isBlocked bool) (size int, retryTime time.Time, err error) {
	pipe.mu.Lock()
	defer pipe.mu.Unlock()
	now, deadline := time.Now(), pipe.readDeadline
	switch {
	case pipe.isReaderClosed:
		return 0, deadline, net.ErrClosed
	case !deadline.IsZero() && !now.Before(deadline):
		return 0, deadline, os.ErrDeadlineExceeded
	case isBlocked || len(pipe.segments) == 0:
		return 0, deadline, nil
	}
	head := &pipe.segments[0]
	switch {
	case now.Before(head.arrivalTime) && (deadline.IsZero() || head.arrivalTime.Before(deadline)):
		return 0, head.arrivalTime, nil
	case now.Before(head.arrivalTime):
		return 0, deadline, nil
	case head.data == nil:
		return 0, deadline, io.EOF
	}
	size = copy(buffer, head.data)
	if head.data = head.data[size:]; len(head.data) == 0 {
		*head, pipe.segments = segment{}, pipe.segments[1:]
	}
	return size, deadline, nil
}

type connection struct {
	host               *Host
	incoming, outgoing *pipe
}

func (connection *connection) Read(buffer []byte) (int, error) {
	return connection.incoming.read(buffer)
}

func (connection *connection) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if connection.host.isClosed.Load() {
		return 0, net.ErrClosed
	}
	if err := connection.outgoing.write(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (connection *connection) Close() error {
	network, incoming := connection.host.network, connection.incoming
	network.mu.Lock()
	delete(connection.host.connections, connection)
	network.mu.Unlock()
	incoming.update(func() { incoming.isReaderClosed, incoming.segments = true, nil })
	return connection.outgoing.write(nil)
}

func (connection *connection) LocalAddr() net.Addr { return address(connection.outgoing.from.Name) }

func (connection *connection) RemoteAddr() net.Addr { return address(connection.outgoing.to.Name) }

func (connection *connection) SetDeadline(deadline time.Time) error {
	return connection.SetReadDeadline(deadline)
}

func (connection *connection) SetReadDeadline(deadline time.Time) error {
	connection.incoming.update(func() { connection.incoming.readDeadline = deadline })
	return nil
}

func (*connection) SetWriteDeadline(time.Time) error { return nil }

// TryWrite lets package transport write inline.
func (connection *connection) TryWrite(data []byte) (int, error) { return connection.Write(data) }
