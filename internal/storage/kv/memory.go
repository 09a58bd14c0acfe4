package kv

import (
	"bytes"
	"sync"

	"github.com/tidwall/btree"
)

// Memory is a Writer in memory, for tests of state machines. Writes take
// effect at once. It is safe for concurrent use, and visit may write to it.
type Memory struct {
	mu    sync.Mutex
	pairs *btree.Map[string, []byte]
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{pairs: new(btree.Map[string, []byte])} }

// Clone returns an independent copy in constant time.
func (memory *Memory) Clone() *Memory {
	memory.mu.Lock()
	defer memory.mu.Unlock()
	return &Memory{pairs: memory.pairs.Copy()}
}

// Get implements Reader.
func (memory *Memory) Get(key []byte) ([]byte, bool) {
	memory.mu.Lock()
	defer memory.mu.Unlock()
	value, isFound := memory.pairs.Get(string(key))
	return bytes.Clone(value), isFound
}

// Scan implements Reader.
func (memory *Memory) Scan(start, end []byte, visit func(key, value []byte) bool) {
	memory.Clone().pairs.Ascend(string(start), func(key string, value []byte) bool {
		return (end == nil || key < string(end)) && visit([]byte(key), value)
	})
}

// Set implements Writer.
func (memory *Memory) Set(key, value []byte) {
	memory.mu.Lock()
	defer memory.mu.Unlock()
	memory.pairs.Set(string(key), append([]byte{}, value...))
}

// Delete implements Writer.
func (memory *Memory) Delete(key []byte) {
	memory.mu.Lock()
	defer memory.mu.Unlock()
	memory.pairs.Delete(string(key))
}
