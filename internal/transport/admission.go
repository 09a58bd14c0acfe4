package transport

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// senderStallTimeout is how long the sender of an admitted message may send nothing while other messages wait for memory.
const senderStallTimeout = time.Second

var errSenderStalled = fmt.Errorf("the peer sent nothing of a message for %s while others waited for its memory", senderStallTimeout)

// MessageAdmitter is an argument of RecvMsg that accounts for the memory of its message before a [Dedicated] stream allocates that.
type MessageAdmitter interface {
	// AdmitMessage may block, which holds up the sender. It returns how many of the first size bytes to decode. The others are discarded.
	AdmitMessage(size int) (admittedSize int)
	// IsMemoryContended reports whether other messages wait for the memory of this one. Another goroutine calls it, and only after AdmitMessage.
	IsMemoryContended() bool
}

// progressReader records that a read has returned.
type progressReader struct {
	io.Reader
	hasProgress atomic.Bool
}

func (reader *progressReader) Read(buffer []byte) (int, error) {
	defer reader.hasProgress.Store(true)
	return reader.Reader.Read(buffer)
}

// readAdmittedBody is readFrameBody for a MessageAdmitter. It closes the connection of a stopped or cut-off sender that holds up others.
func (connection *frameConnection) readAdmittedBody(admitter MessageAdmitter, size int) (*[]byte, error) {
	connection.isAwaitingAdmission.Store(true)
	admittedSize := admitter.AdmitMessage(size)
	connection.isAwaitingAdmission.Store(false)

	reader, isDone := &progressReader{Reader: connection}, new(atomic.Bool)
	var checkProgress func()
	checkProgress = func() {
		switch {
		case isDone.Load():
		case !reader.hasProgress.Swap(false) && admitter.IsMemoryContended():
			connection.cancel(errSenderStalled)
		default:
			time.AfterFunc(senderStallTimeout, checkProgress)
		}
	}
	timer := time.AfterFunc(senderStallTimeout, checkProgress)
	body, err := readFrameBody(reader, admittedSize)
	isDone.Store(true)
	timer.Stop()
	if err == nil && admittedSize < size {
		_, err = io.CopyN(io.Discard, connection, int64(size-admittedSize))
	}
	return body, err
}
