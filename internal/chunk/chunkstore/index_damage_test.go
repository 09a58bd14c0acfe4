package chunkstore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk/chunktest"
)

// A node cannot start without the metadata, so Open must find damage to any of its blocks.
func TestOpenRebuildsIndexWithDamagedMetadata(t *testing.T) {
	const valueCount, valueSize, step = 64, 512, 997
	original := vfs.NewCrashableMem()
	store := openStore(t, original)
	putChunk(t, store, 1, 1000)
	random := rand.NewChaCha8([32]byte{})
	for key := range uint64(valueCount) {
		value := make([]byte, valueSize)
		_, _ = random.Read(value)
		require.NoError(t, store.SetMetadata(MetadataWrite{key, value}))
	}
	require.NoError(t, errors.Join(store.index.Flush(), store.Close()))

	for offset := int64(0); offset < valueCount*valueSize; offset += step {
		disk := chunktest.CloneDisk(original, 100, 0)
		chunktest.FlipBytes(t, disk, disk.PathJoin(testDirectory, indexName), ".sst", offset, 1<<30)
		store := openStore(t, disk)
		_, err := store.ListMetadata()
		require.NoError(t, errors.Join(err, store.Close()), "byte %d was flipped", offset)
	}
}
