package transport

import (
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// maxRecordPayload is the most that one TLS record carries.
const maxRecordPayload = 16 << 10

// recordBatcher is below crypto/tls, which would write each record to the socket by
// itself. With a batchingConnection above TLS, it turns one Write into one system call.
type recordBatcher struct {
	net.Conn
	// mu is held only to use pending. TLS itself serializes calls of Write.
	mu      sync.Mutex
	pending *[]byte // nil outside a batch.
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

// flush ends the batch. Records that TLS adds meanwhile, such as alerts, keep their order.
func (batcher *recordBatcher) flush() error {
	for sentSize := 0; ; {
		batcher.mu.Lock()
		unsent := (*batcher.pending)[sentSize:]
		if len(unsent) == 0 {
			bufferPool.Put(batcher.pending)
			batcher.pending = nil
			batcher.mu.Unlock()
			return nil
		}
		batcher.mu.Unlock()
		if _, err := batcher.Conn.Write(unsent); err != nil {
			return err
		}
		sentSize += len(unsent)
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
	pending := bufferPool.Get(len(data) + len(data)/32)
	*pending = (*pending)[:0]
	connection.batcher.mu.Lock()
	connection.batcher.pending = pending
	connection.batcher.mu.Unlock()
	writtenSize, err := connection.Conn.Write(data)
	if err == nil {
		err = connection.batcher.flush()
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
