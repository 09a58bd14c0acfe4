package supervisor

import (
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// MaxRequestCount bounds the requests that a daemon has in progress. Further ones queue in the kernel.
const MaxRequestCount = 8192

type requestLayout struct {
	// count is the number of prefixes that the current daemon has used.
	count    atomic.Uint32
	prefixes [MaxRequestCount]RequestPrefix
}

// RequestPrefix receives the first bytes of a request directly from the kernel, so
// that no request is read without a record in shared memory. The kernel does not
// repeat a RELEASE, and no caller learns that a daemon died before serving it.
type RequestPrefix struct {
	Header fuse.InHeader
	// FileHandle is the first field of the body, which is the file handle in a RELEASE.
	FileHandle uint64
}

// GetBytes returns the memory of prefix.
func (prefix *RequestPrefix) GetBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(prefix)), unsafe.Sizeof(*prefix))
}

// Clear hides the request from the next daemon.
func (prefix *RequestPrefix) Clear() { atomic.StoreUint32(&prefix.Header.Opcode, 0) }

// GetRequestPrefixes returns the prefixes that have been used since ResetRequestPrefixes.
func (table *HandleTable) GetRequestPrefixes() []RequestPrefix {
	return table.layout.requests.prefixes[:table.layout.requests.count.Load()]
}

// AddRequestPrefix is AddSlot for request prefixes.
func (table *HandleTable) AddRequestPrefix() (int, bool) {
	return addIndex(&table.layout.requests.count, MaxRequestCount)
}

// ResetRequestPrefixes discards the prefixes of the previous daemon.
func (table *HandleTable) ResetRequestPrefixes() {
	clear(table.GetRequestPrefixes())
	table.layout.requests.count.Store(0)
}
