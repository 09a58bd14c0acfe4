package namespacetest

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

type chunkID struct{ session, counter uint64 }

// ChunkStore simulates the chunk stores of all regions. It implements maintenance.Chunks.
type ChunkStore struct {
	IsShortOfSpace atomic.Bool

	mu     sync.Mutex
	chunks map[chunkID][]byte
}

func newChunkStore() *ChunkStore { return &ChunkStore{chunks: map[chunkID][]byte{}} }

// UploadChunk stores data.
func (store *ChunkStore) UploadChunk(_ context.Context, session volume.SessionID, counter uint64, inode volume.InodeID, data []byte) (*metapb.ChunkReference, error) {
	store.mu.Lock()
	defer store.mu.Unlock()
	store.chunks[chunkID{uint64(session), counter}] = bytes.Clone(data)
	return &metapb.ChunkReference{Session: uint64(session), Counter: counter, Inode: uint64(inode), Size: uint32(len(data))}, nil
}

// UploadDeferrableChunk is UploadChunk, unless IsShortOfSpace is set.
func (store *ChunkStore) UploadDeferrableChunk(
	ctx context.Context, session volume.SessionID, counter uint64, inode volume.InodeID, data []byte,
) (*metapb.ChunkReference, error) {
	if store.IsShortOfSpace.Load() {
		return nil, chunk.ErrNoSpace
	}
	return store.UploadChunk(ctx, session, counter, inode, data)
}

// ReadChunk returns length bytes of chunk, starting at offset.
func (store *ChunkStore) ReadChunk(_ context.Context, chunk *metapb.ChunkReference, offset, length uint32) ([]byte, error) {
	store.mu.Lock()
	defer store.mu.Unlock()
	data, isFound := store.chunks[chunkID{chunk.Session, chunk.Counter}]
	if !isFound {
		return nil, fmt.Errorf("chunk %d of session %d is not stored", chunk.Counter, chunk.Session)
	}
	return data[offset:][:length], nil
}

// ResolveUpload reports whether chunk is stored.
func (store *ChunkStore) ResolveUpload(ctx context.Context, chunk *metapb.ChunkReference) (bool, error) {
	_, err := store.ReadChunk(ctx, chunk, 0, 0)
	return err == nil, nil
}

// DeleteChunks deletes chunks.
func (store *ChunkStore) DeleteChunks(_ context.Context, chunks []*metapb.ChunkReference) error {
	store.mu.Lock()
	defer store.mu.Unlock()
	for _, chunk := range chunks {
		delete(store.chunks, chunkID{chunk.Session, chunk.Counter})
	}
	return nil
}

// LocateChunks implements fsck.Source.
func (store *ChunkStore) LocateChunks(ctx context.Context, chunks []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	copies := make([]volume.RegionSet, len(chunks))
	for position, chunk := range chunks {
		if _, err := store.ReadChunk(ctx, chunk, 0, 0); err == nil {
			copies[position] = volume.AllRegions
		}
	}
	return copies, nil
}

// GetStoredSize returns the bytes of all stored chunks.
func (store *ChunkStore) GetStoredSize() (size int) {
	store.mu.Lock()
	defer store.mu.Unlock()
	for _, data := range store.chunks {
		size += len(data)
	}
	return size
}

// CountChunks returns the number of stored chunks.
func (store *ChunkStore) CountChunks() int {
	store.mu.Lock()
	defer store.mu.Unlock()
	return len(store.chunks)
}
