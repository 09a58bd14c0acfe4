package namespace_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

// newSparseFixture returns inode 10 with the content "0123456789", which is the start of a large chunk.
func newSparseFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "file", "old")))
	upload := f.newUpload(10, 1, strings.Repeat("0123456789", 10_000))
	upload.UnconfirmedChunks = nil
	f.requireErrno(0, f.write(writer, upload))
	require.Empty(t, f.listQueue(metapb.Queue_QUEUE_REWRITES))
	f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, TruncateSize: new(uint64(10))}))
	require.Len(t, f.listQueue(metapb.Queue_QUEUE_REWRITES), 1)
	return f
}

func (f *fixture) findSparseChunks() []*namespace.SparseChunk {
	return namespace.FindSparseChunks(f.GetStore(0), 10, namespace.Partition{}, math.MaxInt).Chunks
}

// planRewrite uploads the live bytes of the only sparse chunk of inode 10.
func (f *fixture) planRewrite() *metapb.NamespaceCommand {
	chunks := f.findSparseChunks()
	require.Len(f.t, chunks, 1)
	var data []byte
	for _, extent := range chunks[0].Extents {
		part, err := f.ReadChunk(f.t.Context(), extent.Chunk, extent.ChunkOffset, extent.Length)
		require.NoError(f.t, err)
		data = append(data, part...)
	}
	f.sequence++
	chunk, err := f.UploadChunk(f.t.Context(), volume.GetRewriteSession(0), f.sequence, 10, data)
	require.NoError(f.t, err)
	return &metapb.NamespaceCommand{Rewrite: &metapb.Rewrite{Inode: 10, Chunk: chunk, Sources: chunks[0].Extents}}
}

func (f *fixture) requireContent(expected string) {
	f.t.Helper()
	require.Equal(f.t, expected, string(f.describe(10).Content))
	f.RequireConsistent()
}

func TestRewriteChangesNoAttributeButTheVersion(t *testing.T) {
	f := newSparseFixture(t)
	before, _ := namespace.GetAttributes(f.GetStore(0), 10)
	command := f.planRewrite()
	f.execute(command)
	f.execute(command)
	after, _ := namespace.GetAttributes(f.GetStore(0), 10)
	require.Greater(t, after.Version, before.Version)
	after.Version = before.Version
	require.Equal(t, before.String(), after.String())
	require.False(t, namespace.IsChunkReferenced(f.GetStore(0), command.Rewrite.Sources[0].Chunk))
	f.requireContent("0123456789")
}

func TestRewriteKeepsWritesThatOvertookIt(t *testing.T) {
	f := newSparseFixture(t)
	command := f.planRewrite()
	f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, TruncateSize: new(uint64(8)), Extents: newInlineExtent(3, "ab")}))
	f.execute(command)
	require.False(t, namespace.IsChunkReferenced(f.GetStore(0), command.Rewrite.Sources[0].Chunk))
	f.requireContent("012ab567")
}

func TestNeedlessRewriteIsGarbageAtOnce(t *testing.T) {
	f := newSparseFixture(t)
	first, second := f.planRewrite(), f.planRewrite()
	f.execute(first)
	f.execute(second)
	isSecond := func(item *metapb.QueueItem) bool { return item.Chunks[0].String() == second.Rewrite.Chunk.String() }
	require.True(t, slices.ContainsFunc(f.listQueue(metapb.Queue_QUEUE_GARBAGE), isSecond))
	f.requireContent("0123456789")
}

func TestRewriteBesideAnUnconfirmedUpload(t *testing.T) {
	for isConfirmed, expected := range map[bool]string{true: "0123-56X89", false: "0123-56789"} {
		f := newSparseFixture(t)
		f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, Extents: newInlineExtent(4, "-")}))
		command, upload := f.planRewrite(), f.newUpload(10, 2, "X")
		upload.TruncateSize, upload.Extents[0].Offset = nil, 7
		f.requireErrno(0, f.write(writer, upload))
		f.execute(command)
		require.True(t, namespace.IsChunkReferenced(f.GetStore(0), command.Rewrite.Chunk), "the upload did not touch the first extent")
		require.True(t, namespace.IsChunkReferenced(f.GetStore(0), command.Rewrite.Sources[1].Chunk), "the upload split the second extent")
		f.RequireConsistent()

		f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: f.listQueue(metapb.Queue_QUEUE_UPLOADS)[0], IsConfirmed: isConfirmed}}})
		f.requireContent(expected)
	}
}

func TestRollbackQueuesTheChunksThatItRestores(t *testing.T) {
	f := newSparseFixture(t)
	f.requireErrno(0, f.write(writer, f.newUpload(10, 2, "new")))
	require.Empty(t, f.findSparseChunks())
	f.completeQueue(metapb.Queue_QUEUE_REWRITES)
	f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: f.listQueue(metapb.Queue_QUEUE_UPLOADS)[0]}}})
	require.Len(t, f.listQueue(metapb.Queue_QUEUE_REWRITES), 1)
}

func TestReplacingWholeChunksQueuesNoRewrite(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "file", "old")))
	for counter := range uint64(3) {
		f.requireErrno(0, f.write(writer, f.newUpload(10, 1+counter, strings.Repeat("x", 100_000))))
		f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(10, f.sequence)))
	}
	require.Empty(t, f.listQueue(metapb.Queue_QUEUE_REWRITES))
}

func TestPartitionsFindEachSparseChunkOnce(t *testing.T) {
	const chunkCount, maxExtentCount = 20, 3
	f := newFixture(t)
	write := newCreate(10, "file", "old")
	for counter := range uint64(chunkCount) {
		write.Appends = append(write.Appends, &metapb.Extent{Length: 1, Chunk: f.newUpload(10, counter, "sparse").UnconfirmedChunks[0]})
	}
	f.requireErrno(0, f.write(writer, write))
	foundCount := 0
	for partitions := []namespace.Partition{{}}; len(partitions) > 0; partitions = partitions[1:] {
		scan := namespace.FindSparseChunks(f.GetStore(0), 10, partitions[0], maxExtentCount)
		require.LessOrEqual(t, len(scan.Chunks), maxExtentCount)
		if foundCount += len(scan.Chunks); scan.IsOverLimit {
			halves := partitions[0].Split()
			partitions = append(partitions, halves[:]...)
		}
	}
	require.Equal(t, chunkCount, foundCount)
}
