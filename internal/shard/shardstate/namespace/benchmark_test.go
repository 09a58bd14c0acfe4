package namespace_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

type idleObserver struct{}

func (idleObserver) BeforeChange(volume.Key)        {}
func (idleObserver) AfterCreate(*metapb.Attributes) {}
func (idleObserver) AfterRemove(volume.InodeID)     {}

// BenchmarkSave applies a create with one chunk and its confirmation, from 100 sessions in turn, on a shard's cache over Pebble.
func BenchmarkSave(b *testing.B) {
	const sessionCount, flushInterval = 100, 4096
	options := &pebble.Options{DisableWAL: true, MemTableSize: 4 << 20, CacheSize: 256 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	defer database.Close()
	keyspace := kv.Keyspace{Prefix: []byte{1}}
	cache := kv.NewCache(keyspace.NewReader(database), 8<<20)
	for _, prefix := range namespace.GetResidentPrefixes() {
		cache.Retain(prefix)
	}
	namespace.Initialize(cache, 0)
	ctx := &namespace.Context{Time: time.Now(), Observer: idleObserver{}, IsFenced: func(volume.SessionID) bool { return false }}
	ctx.Presence = namespace.NewPresenceFilter()
	apply := func(operation *metapb.NamespaceOperation) {
		ctx.Index, ctx.Sequence = ctx.Index+1, ctx.Sequence+1
		if result, isBlocked := namespace.Apply(ctx, cache, operation); isBlocked || result.Errno != 0 {
			b.Fatalf("entry %d failed: %v", ctx.Index, result)
		}
	}
	b.ReportAllocs()
	for number := uint64(0); b.Loop(); number++ {
		// A session divides its numbers among all shards.
		session, counter := 1+number%sessionCount, 1+number/sessionCount*volume.DefaultShardCount
		inode := uint64(volume.NewInodeID(0, uint32(session), uint32(counter)))
		chunk := &metapb.ChunkReference{Session: session, Counter: counter, Inode: inode, Size: 10_000}
		ctx.Session = volume.SessionID(session)
		apply(namespacetest.WrapWrite(&metapb.Write{
			Inode: inode, Create: &metapb.Create{Directory: root, Name: strconv.AppendUint(nil, number*0x9e3779b97f4a7c15, 36)},
			Extents: []*metapb.Extent{{Length: chunk.Size, Chunk: chunk}}, UnconfirmedChunks: []*metapb.ChunkReference{chunk},
		}))
		apply(namespacetest.WrapConfirmation(inode, ctx.Sequence))
		if number%flushInterval == 0 {
			batch := database.NewIndexedBatch()
			cache.StartFlush().WriteTo(keyspace.NewWriter(batch))
			require.NoError(b, batch.Commit(pebble.NoSync))
		}
	}
}
