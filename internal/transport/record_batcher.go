package transport

import (
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// maxRecordPayload is the most that one TLS record carries, and recordOverhead what it adds, in bytes.
const maxRecordPayload, recordOverhead = 16 << 10, 22

// recordBatcher is below crypto/tls, which would write each record to the socket by
// itself. With a batchingConnection above TLS, it turns one Write into one system call.
type recordBatcher struct {
	net.Conn
	// mu is held only to use pending. TLS itself serializes calls of Write.
	mu      sync.Mutex
	pending *[]byte // nil outside a batch.
	// sentSize is the part of pending that has been written. It belongs to the writer of the batch.
	sentSize int
}

func (batcher *recordBatcher) Write(record []byte) (int, error) {
	batcher.mu.Lock()
	if batcher.pending == nil {
		batcher.mu.Unlock()
		return batcher.Conn.Write(record)
	}
	defer batcher.mu.Unlock()
	*batcher.pending = append(*batcher.pending, record...)
	return len(record), nil
}

// beginBatch collects the records of plaintextSize bytes until flush.
func (batcher *recordBatcher) beginBatch(plaintextSize int) {
	pending := bufferPool.Get(plaintextSize + plaintextSize/32 + recordOverhead)
	*pending = (*pending)[:0]
	batcher.mu.Lock()
	defer batcher.mu.Unlock()
	batcher.pending, batcher.sentSize = pending, 0
}

// flush ends the batch, unless write accepts only a part. Records that TLS adds meanwhile, such as alerts, keep their order.
func (batcher *recordBatcher) flush(write func([]byte) (int, error)) (isFlushed bool, _ error) {
	for {
		batcher.mu.Lock()
		unsent := (*batcher.pending)[batcher.sentSize:]
		if len(unsent) == 0 {
			bufferPool.Put(batcher.pending)
			batcher.pending = nil
			batcher.mu.Unlock()
			return true, nil
		}
		batcher.mu.Unlock()
		size, err := write(unsent)
		if batcher.sentSize += size; err != nil || size < len(unsent) {
			return false, err
		}
	}
}

// batchingConnection allows one Write at a time, which is all that gRPC makes.
type batchingConnection struct {
	net.Conn
	batcher *recordBatcher
}

func (connection batchingConnection) Write(data []byte) (int, error) {
	if len(data) <= maxRecordPayload {
		return connection.Conn.Write(data)
	}
	connection.batcher.beginBatch(len(data))
	writtenSize, err := connection.Conn.Write(data)
	if err == nil {
		_, err = connection.batcher.flush(connection.batcher.Conn.Write)
	}
	return writtenSize, err
}

// batchRecords runs a TLS handshake on connection, and returns a connection that batches its records.
func batchRecords(
	connection net.Conn, handshake func(net.Conn) (net.Conn, credentials.AuthInfo, error),
) (net.Conn, credentials.AuthInfo, error) {
	batcher := &recordBatcher{Conn: connection}
	secured, info, err := handshake(batcher)
	if err != nil {
		return nil, nil, err
	}
	return batchingConnection{Conn: secured, batcher: batcher}, info, nil
}
