// Package kv is the ordered key-value store that replicated state machines run on.
//
// No method returns an error. A state machine cannot skip or fail an entry, so
// an I/O error or corruption panics with an error that wraps ErrStorage.
package kv

import "errors"

// ErrStorage is wrapped by the panic value of a failed or corrupt read or write.
var ErrStorage = errors.New("state storage failure")

// Reader reads the state of one Raft group.
type Reader interface {
	// Get returns the value of key, which the caller may keep and must not modify.
	Get(key []byte) (value []byte, isFound bool)
	// Scan visits the keys in [start, end) in ascending order until visit
	// returns false. A nil end is unbounded. key and value are valid only during
	// the call of visit, and writes made by visit are not visited.
	Scan(start, end []byte, visit func(key, value []byte) bool)
}

// Writer is a batch that reads its own writes. It copies its arguments.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// The first byte of a key in a shard's state names the package that stores it.
// Each package uses the 16 values from its base.
const (
	NamespaceBase byte = 0x10
	LockBase      byte = 0x20
	OwnershipBase byte = 0x30
	LeaseBase     byte = 0x40
	ShardBase     byte = 0x50
	SnapshotBase  byte = 0x60
	TenantBase    byte = 0x70
)
