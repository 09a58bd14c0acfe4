package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

func (f *fixture) completeQueue(queue metapb.Queue) {
	f.execute(&metapb.NamespaceCommand{Completions: f.listQueue(queue)})
}

func TestInodeNumberIsRefusedWhileItsExtentsAreErased(t *testing.T) {
	for _, version := range []volume.ClusterVersion{volume.ClusterVersion1, volume.ClusterVersion2} {
		f := newFixture(t)
		apply := func(operation *metapb.NamespaceOperation) {
			f.sequence++
			f.requireErrno(0, f.Apply(namespace.Context{Version: version, Session: writer, Sequence: f.sequence}, operation))
		}
		fragmented := newCreate(10, "name", "x")
		for index := range uint64(200) {
			fragmented.Extents = append(fragmented.Extents, newInlineExtent(10+index*10, "x")...)
		}
		apply(namespacetest.WrapWrite(fragmented))
		apply(namespacetest.WrapWrite(&metapb.Write{Inode: 10, TruncateSize: new(uint64)}))
		apply(wrapTransaction(&metapb.Transaction{Entries: []*metapb.EntryStep{{Directory: root, Name: []byte("name"), ExpectedInode: 10}}}))
		if version == volume.ClusterVersion1 {
			namespace.UpgradeToVersion2(f.GetStore(0))
		}
		f.completeQueue(metapb.Queue_QUEUE_ORPHANS)

		f.requireErrno(syscall.EINVAL, f.write(writer, newCreate(10, "reused", "data")))
		f.requireErrno(syscall.EINVAL, f.apply(writer, nil, wrapTransaction(&metapb.Transaction{
			Entries:  []*metapb.EntryStep{{Directory: root, Name: []byte("reused"), Inode: 10, Type: syscall.S_IFREG}},
			NewInode: &metapb.Attributes{Inode: 10, Mode: syscall.S_IFREG},
		})))
		f.requireErrno(0, f.write(writer, newCreate(11, "new", "data")))
		f.RequireConsistent()
		f.completeQueue(metapb.Queue_QUEUE_ERASED_RANGES)
		f.requireErrno(0, f.write(writer, newCreate(10, "reused", "data")))
		require.Equal(t, "data", string(f.describe(10).Content))
		f.RequireConsistent()
	}
}

func TestWriteMayNameOnlyNewChunksOfItsSession(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "first", "old")))
	f.requireErrno(0, f.write(writer, newCreate(11, "second", "old")))
	upload := f.newUpload(10, 1, "chunk")
	chunk := upload.UnconfirmedChunks[0]
	f.requireErrno(syscall.EIO, f.write(other, &metapb.Write{Inode: 11, Extents: upload.Extents}))
	f.requireErrno(syscall.EIO, f.write(other, &metapb.Write{Inode: 11, TruncateSize: new(uint64), UnconfirmedChunks: upload.UnconfirmedChunks}))

	altered := chunk.CloneVT()
	altered.PlacementGroup++
	f.requireErrno(syscall.EINVAL, f.write(writer, &metapb.Write{Inode: 10, Extents: upload.Extents, Appends: []*metapb.Extent{{Length: 1, Chunk: altered}}}))
	f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, Extents: upload.Extents, Appends: []*metapb.Extent{{Length: 1, Chunk: chunk}}}))
	f.requireErrno(syscall.EIO, f.write(writer, &metapb.Write{Inode: 11, Extents: upload.Extents}))
	f.RequireConsistent()
}
