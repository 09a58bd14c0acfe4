package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
)

func TestReferencedChunksIncludeBothOutcomesOfAnUnconfirmedWrite(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "file", "old")))
	f.requireErrno(0, f.write(writer, f.newUpload(10, 1, "one")))
	f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(10, f.sequence)))
	f.requireErrno(0, f.write(writer, f.newUpload(10, 2, "two")))
	var counters []uint64
	namespace.VisitReferencedChunks(f.GetStore(0), func(chunk *metapb.ChunkReference) bool {
		counters = append(counters, chunk.Counter)
		return true
	})
	require.Equal(t, []uint64{2, 1}, counters)
}
