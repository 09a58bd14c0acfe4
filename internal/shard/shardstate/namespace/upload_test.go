package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
)

func TestConfirmationDecidesNoEarlierWrite(t *testing.T) {
	for isFirstStored, expected := range map[bool]string{false: "old", true: "second"} {
		f := newFixture(t)
		f.requireErrno(0, f.write(writer, newCreate(10, "name", "old")))
		first := f.requireErrno(0, f.write(writer, f.newUpload(10, 1, "first")))
		f.requireErrno(0, f.apply(writer, first, namespacetest.WrapWrite(f.newUpload(10, 2, "second"))))
		f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(10, f.sequence)))

		uploads := f.listQueue(metapb.Queue_QUEUE_UPLOADS)
		require.Len(t, uploads, 1)
		require.Equal(t, first.PendingSequence, uploads[0].Sequence)
		f.RequireConsistent()
		f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: uploads[0], IsConfirmed: isFirstStored}}})
		require.False(t, namespace.HasBlockedKeys(f.GetStore(0)))
		require.Equal(t, expected, string(f.describe(10).Content))
		f.RequireConsistent()
	}
}

func TestWriteDoesNotPassUploadOutsideItsChain(t *testing.T) {
	f := newFixture(t)
	earlier := f.requireErrno(0, f.write(writer, newCreate(10, "name", "old")))
	f.requireErrno(0, f.apply(writer, earlier, namespacetest.WrapWrite(f.newUpload(10, 1, "abandoned"))))
	later := namespacetest.WrapWrite(&metapb.Write{Inode: 10, Extents: newInlineExtent(0, "N")})
	require.Nil(t, f.apply(writer, earlier, later))

	f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: f.listQueue(metapb.Queue_QUEUE_UPLOADS)[0]}}})
	f.requireErrno(0, f.apply(writer, earlier, later))
	require.Equal(t, "Nld", string(f.describe(10).Content))
}
