package namespace_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
)

// TestCostIsIndependentOfFileSize counts the rows that entries read and write.
func TestCostIsIndependentOfFileSize(t *testing.T) {
	const extentCount = 40_000
	half := uint64(extentCount)
	unlink := wrapTransaction(&metapb.Transaction{Entries: []*metapb.EntryStep{{Directory: root, Name: []byte("name"), ExpectedInode: 10}}})
	for name, operation := range map[string]*metapb.NamespaceOperation{
		"truncate to zero": namespacetest.WrapWrite(&metapb.Write{Inode: 10, TruncateSize: new(uint64), Appends: newInlineExtent(0, "x")}),
		"truncate to half": namespacetest.WrapWrite(&metapb.Write{Inode: 10, TruncateSize: &half, Appends: newInlineExtent(0, "x")}),
		"overwrite": namespacetest.WrapWrite(&metapb.Write{Inode: 10, Extents: []*metapb.Extent{
			{Offset: 1, Length: extentCount, Chunk: &metapb.ChunkReference{Session: uint64(writer), Counter: 1, Inode: 10, Size: extentCount}},
		}}),
		"unlink": unlink,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.ChecksObserver = false
			_, err := f.UploadChunk(t.Context(), writer, 1, 10, make([]byte, extentCount))
			require.NoError(t, err)
			f.requireErrno(0, f.write(writer, newCreate(10, "name", "x")))
			for position := range uint64(extentCount) {
				f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, Extents: newInlineExtent(2*position, "x")}))
			}

			f.requireErrno(0, f.apply(writer, nil, operation))
			require.Less(t, f.LastRowCount, 200)
			f.execute(&metapb.NamespaceCommand{Completions: f.listQueue(metapb.Queue_QUEUE_ORPHANS)})
			require.Less(t, f.LastRowCount, 200)
			f.RequireConsistent()
			for f.GetQueueLength(metapb.Queue_QUEUE_ERASED_RANGES) > 0 {
				f.execute(&metapb.NamespaceCommand{Completions: f.listQueue(metapb.Queue_QUEUE_ERASED_RANGES)})
				require.Less(t, f.LastRowCount, 5000)
			}
			expectedSizes := map[string]int{"truncate to zero": 1, "truncate to half": extentCount/2 + 1, "overwrite": extentCount * 3 / 2, "unlink": 0}
			require.EqualValues(t, expectedSizes[name], f.RequireConsistent().ByteCount)
		})
	}
}

// TestSaveAccessesFewRows guards the main job: a create with an unconfirmed chunk, while other uploads are pending.
func TestSaveAccessesFewRows(t *testing.T) {
	f := newFixture(t)
	for inode := range uint64(2) {
		save := f.newUpload(10+inode, inode, "data")
		save.Create = newCreate(0, fmt.Sprint(inode), "").Create
		f.requireErrno(0, f.write(writer, save))
	}
	saveRowCount := f.LastRowCount
	f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(11, f.sequence)))
	t.Logf("a save reads or writes %d rows, and its confirmation %d", saveRowCount, f.LastRowCount)
	require.LessOrEqual(t, saveRowCount+f.LastRowCount, 24)
}
