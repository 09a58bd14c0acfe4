// Package chunk defines what chunk stores and their clients share: identity,
// checksums, placement and the wire codec.
package chunk

import (
	"errors"
	"fmt"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Errors that cross the network; see ToStatus.
var (
	// ErrNotFound means that a store has no copy of the chunk.
	ErrNotFound = errors.New("chunk not found")
	// ErrCorrupt means that data does not match its checksum.
	ErrCorrupt = errors.New("chunk is corrupt")
	// ErrNoSpace means that a store has reached its capacity.
	ErrNoSpace = errors.New("chunk store is full")
	// ErrAwaitingCollection is an ErrNoSpace while deleted files still occupy space.
	ErrAwaitingCollection = fmt.Errorf("%w until deleted files have been collected", ErrNoSpace)
	// ErrRefused means that recovery or collection has given up on the upload.
	ErrRefused = errors.New("chunk upload was refused")
	// ErrUnauthorized means that the token does not belong to the chunk's session, or that the session has ended.
	ErrUnauthorized = errors.New("chunk request is not authorized")
	// ErrInvalid means that a request is malformed or exceeds a limit.
	ErrInvalid = errors.New("invalid chunk request")
	// ErrUnavailable means that the outcome is unknown and that a retry may succeed.
	ErrUnavailable = errors.New("chunk store is unavailable")
)

// MaxBatchCount is the largest number of references in one request.
const MaxBatchCount = 4096

// SizeClass groups transfers by size. Each class has its own connections,
// memory and segment writers, so a save never queues behind much larger ones.
type SizeClass uint8

// The size classes. Bulk is mostly the full chunks of large files.
const (
	Small SizeClass = iota
	Medium
	Bulk
	SizeClassCount
)

// The largest sizes of the classes, in bytes.
const (
	MaxSmallSize  = 256 << 10
	MaxMediumSize = 2 << 20
)

// GetSizeClass returns the class of a transfer of size bytes.
func GetSizeClass(size int) SizeClass {
	switch {
	case size <= MaxSmallSize:
		return Small
	case size <= MaxMediumSize:
		return Medium
	default:
		return Bulk
	}
}

// GetMemoryWeight returns the bytes that a transfer of size bytes counts as. The minimum covers its fixed overhead.
func GetMemoryWeight(size int) int { return max(size, 8<<10) }

// MaxWeight is the weight that a node reports while it is neither overloaded nor short of space.
const MaxWeight = 32

// GroupID identifies a placement group.
type GroupID uint32

// ID identifies a chunk.
type ID struct {
	Group   GroupID
	Session volume.SessionID
	Counter uint64
}

func (id ID) String() string { return fmt.Sprintf("%d/%d-%d", id.Group, id.Session, id.Counter) }

// Reference is a validated metapb.ChunkReference.
type Reference struct {
	ID
	Inode    volume.InodeID
	Size     int
	Checksum uint64
}

// ParseReference converts message, or returns ErrInvalid if its size is out of range.
func ParseReference(message *metapb.ChunkReference) (Reference, error) {
	if size := message.GetSize(); size == 0 || size > volume.MaxChunkSize {
		return Reference{}, fmt.Errorf("%w: size is %d, expected 1 to %d", ErrInvalid, size, volume.MaxChunkSize)
	}
	return Reference{
		ID:       ID{Group: GroupID(message.PlacementGroup), Session: volume.SessionID(message.Session), Counter: message.Counter},
		Inode:    volume.InodeID(message.Inode),
		Size:     int(message.Size),
		Checksum: message.Checksum,
	}, nil
}

// ParseReferences converts at most MaxBatchCount messages.
func ParseReferences(messages []*metapb.ChunkReference) ([]Reference, error) {
	if len(messages) > MaxBatchCount {
		return nil, fmt.Errorf("%w: %d references exceed the limit of %d", ErrInvalid, len(messages), MaxBatchCount)
	}
	references := make([]Reference, len(messages))
	for index, message := range messages {
		var err error
		if references[index], err = ParseReference(message); err != nil {
			return nil, err
		}
	}
	return references, nil
}

// ToMessage is the inverse of ParseReference.
func (reference Reference) ToMessage() *metapb.ChunkReference {
	return &metapb.ChunkReference{
		Session:        uint64(reference.Session),
		Counter:        reference.Counter,
		PlacementGroup: uint32(reference.Group),
		Size:           uint32(reference.Size),
		Checksum:       reference.Checksum,
		Inode:          uint64(reference.Inode),
	}
}
