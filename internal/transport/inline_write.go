package transport

import "context"

// tryWriter is a socket that can write without waiting for its peer.
type tryWriter interface {
	// TryWrite writes the prefix of data that fits in the socket's buffer.
	TryWrite(data []byte) (int, error)
}

// inlineWriter lets a goroutine that must not block send one message of a dedicated stream.
type inlineWriter interface {
	// beginInlineWrite reports whether the stream's next SendMsg is certain not to block. If so, endInlineWrite must follow.
	// The caller must be the only one that sends messages until then.
	beginInlineWrite() bool
	endInlineWrite()
}

type inlineWriterKey struct{}

// getInlineWriter returns nil unless streamCtx is the context of a dedicated stream on a tryWriter.
func getInlineWriter(streamCtx context.Context) inlineWriter {
	writer, _ := streamCtx.Value(inlineWriterKey{}).(inlineWriter)
	return writer
}

func (connection *frameConnection) beginInlineWrite() bool {
	select {
	case connection.writeLock <- struct{}{}:
		connection.isWriteInline = true
		return true
	default:
		return false
	}
}

func (connection *frameConnection) endInlineWrite() {
	if connection.isWriteInline {
		connection.isWriteInline = false
		<-connection.writeLock
	}
}

// writeInline takes over writeLock from beginInlineWrite. If the socket's buffer is too small for frame,
// a new goroutine writes the remainder and holds the lock meanwhile, so later frames keep their order and wait.
func (connection *frameConnection) writeInline(frame []byte) error {
	connection.isWriteInline = false
	connection.hasWritten.Store(true)
	batcher := connection.batching.batcher
	batcher.beginBatch(len(frame))
	_, err := connection.batching.Conn.Write(frame)
	isFlushed := false
	if err == nil {
		isFlushed, err = batcher.flush(batcher.Conn.(tryWriter).TryWrite)
	}
	if err != nil || isFlushed {
		<-connection.writeLock
		return err
	}
	go func() {
		if _, err := batcher.flush(batcher.Conn.Write); err != nil {
			connection.cancel(err)
		}
		<-connection.writeLock
	}()
	return nil
}
