package chunk

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// Size class n holds buffers of 2^n + bufferSlack bytes, so that a chunk whose
// size is a power of two shares a class with its table, record header and padding.
const (
	bufferSlack    = 4 << 10
	minBufferClass = 12
	maxBufferClass = 22
)

// bufferPool differs from gRPC's pools in not zeroing buffers, which every user overwrites.
type bufferPool [maxBufferClass + 1]sync.Pool

var buffers bufferPool

func getBufferClass(size int) int {
	return max(bits.Len(uint(max(size-bufferSlack, 1)-1)), minBufferClass)
}

func (pool *bufferPool) Get(size int) *[]byte {
	class := getBufferClass(size)
	if class > maxBufferClass {
		return new(make([]byte, size))
	}
	if data, isPooled := pool[class].Get().(*[]byte); isPooled {
		*data = (*data)[:size]
		return data
	}
	return new(make([]byte, size, 1<<class+bufferSlack))
}

func (pool *bufferPool) Put(data *[]byte) {
	if class := getBufferClass(cap(*data)); class <= maxBufferClass {
		pool[class].Put(data)
	}
}

// AllocateBuffer returns size bytes of unspecified content, and the reference
// that keeps them valid. The last Free returns them to a pool.
func AllocateBuffer(size int) ([]byte, mem.Buffer) {
	data := buffers.Get(size)
	return *data, mem.NewBuffer(data, &buffers)
}
