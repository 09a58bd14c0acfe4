package datacache

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// fakeStore holds one chunk.
type fakeStore struct {
	data                   []byte
	reference              *metapb.ChunkReference
	requestCount, readSize atomic.Int64
	err                    error
}

func newCache(t *testing.T, capacity int64) (*Cache, *fakeStore) {
	store := &fakeStore{data: make([]byte, 3<<20+12345)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(store.data)
	store.reference = &metapb.ChunkReference{Session: 1, Counter: 1, Size: uint32(len(store.data))}
	cache := New(capacity, func(_ context.Context, _ *metapb.ChunkReference, offset, length uint32) ([]byte, error) {
		store.requestCount.Add(1)
		store.readSize.Add(int64(length))
		return bytes.Clone(store.data[offset:][:length]), store.err
	}, nil)
	t.Cleanup(cache.Close)
	return cache, store
}

func verifyRead(t *testing.T, cache *Cache, store *fakeStore, offset, length int) error {
	t.Helper()
	gather, buffer := cache.NewGather(), make([]byte, length)
	gather.Add(buffer, store.reference, uint32(offset))
	err := gather.Wait(t.Context())
	require.True(t, err != nil || bytes.Equal(store.data[offset:][:length], buffer), "offset %d, length %d", offset, length)
	return err
}

func TestRandomReadsReturnChunkData(t *testing.T) {
	for _, capacity := range []int64{512 << 10, 64 << 20} {
		cache, store := newCache(t, capacity)
		random := rand.New(rand.NewPCG(1, 2))
		for range 1000 {
			offset := random.IntN(len(store.data))
			length := min(1+random.IntN(1<<random.IntN(21)), len(store.data)-offset)
			if random.IntN(20) == 0 {
				cache.Prefetch(store.reference, uint32(offset), uint32(length))
			} else {
				require.NoError(t, verifyRead(t, cache, store, offset, length))
			}
			require.LessOrEqual(t, cache.Size(), capacity)
		}
		if capacity > int64(len(store.data)) {
			require.LessOrEqual(t, store.readSize.Load(), int64(len(store.data)), "a block was fetched twice")
		}
	}
}

func TestFetchSizeFollowsRead(t *testing.T) {
	cache, store := newCache(t, 64<<20)
	require.NoError(t, verifyRead(t, cache, store, 100, 4096))
	require.EqualValues(t, blockSize, store.readSize.Load())
	require.NoError(t, verifyRead(t, cache, store, maxSpanSize, maxSpanSize))
	require.EqualValues(t, 2, store.requestCount.Load())
}

func TestFailedFetchIsNotCached(t *testing.T) {
	cache, store := newCache(t, 64<<20)
	store.err = errors.New("store is down")
	require.ErrorIs(t, verifyRead(t, cache, store, 0, 10), store.err)
	store.err = nil
	require.NoError(t, verifyRead(t, cache, store, 0, 10))
}
