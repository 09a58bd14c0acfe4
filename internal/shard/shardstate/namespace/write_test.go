package namespace_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/volume"
)

const root = uint64(volume.RootInode)

// fixture applies operations to shard 0 one at a time, with no maintenance.
type fixture struct {
	*namespacetest.Volume
	t        *testing.T
	sequence uint64
	// version is that of apply. 0 selects the latest.
	version volume.ClusterVersion
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Volume: namespacetest.NewVolume(t, 2), t: t}
	f.ChecksObserver = true
	return f
}

// Sessions that no namespacetest.Client has.
const (
	writer volume.SessionID = 101
	other  volume.SessionID = 102
)

// apply returns nil if operation is blocked.
func (f *fixture) apply(session volume.SessionID, predecessor *metapb.NamespaceResult, operation *metapb.NamespaceOperation) *metapb.NamespaceResult {
	f.sequence++
	return f.Apply(namespace.Context{Version: f.version, Session: session, Sequence: f.sequence, Predecessor: predecessor}, operation)
}

func (f *fixture) write(session volume.SessionID, write *metapb.Write) *metapb.NamespaceResult {
	return f.apply(session, nil, namespacetest.WrapWrite(write))
}

func (f *fixture) requireErrno(expected syscall.Errno, result *metapb.NamespaceResult) *metapb.NamespaceResult {
	f.t.Helper()
	require.NotNil(f.t, result, "the operation is blocked")
	require.Equal(f.t, expected, syscall.Errno(result.Errno))
	return result
}

func (f *fixture) execute(command *metapb.NamespaceCommand) *metapb.NamespaceCommandResult {
	result, err := f.Execute(context.Background(), 0, command)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) listQueue(queue metapb.Queue) []*metapb.QueueItem {
	return namespace.ListQueue(f.GetStore(0), queue, 0, 1<<60, 1000)
}

func (f *fixture) describe(inode uint64) fsmodel.Description {
	f.t.Helper()
	description, err := namespacetest.FileSystem{Client: f.NewClient(0, 0)}.Describe(inode)
	require.NoError(f.t, err)
	return description
}

func newInlineExtent(offset uint64, data string) []*metapb.Extent {
	return []*metapb.Extent{{Offset: offset, Length: uint32(len(data)), InlineData: []byte(data)}}
}

func newCreate(inode uint64, name, content string) *metapb.Write {
	return &metapb.Write{Inode: inode, Create: &metapb.Create{Directory: root, Name: []byte(name), Mode: 0o644}, Extents: newInlineExtent(0, content)}
}

// newUpload returns a Write that replaces the content of inode by an unconfirmed chunk.
func (f *fixture) newUpload(inode, counter uint64, data string) *metapb.Write {
	chunk, err := f.UploadChunk(context.Background(), writer, counter, volume.InodeID(inode), []byte(data))
	require.NoError(f.t, err)
	return &metapb.Write{
		Inode: inode, TruncateSize: new(uint64), Extents: []*metapb.Extent{{Length: chunk.Size, Chunk: chunk}}, UnconfirmedChunks: []*metapb.ChunkReference{chunk},
	}
}

func TestOnlyUnreferencedChunksOfTheSessionAreAbandoned(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "file", "text")))
	saved, late := f.newUpload(10, 1, "saved"), f.newUpload(10, 2, "late")
	saved.UnconfirmedChunks, late.UnconfirmedChunks = nil, nil
	f.requireErrno(0, f.write(writer, saved))
	abandonment := &metapb.Write{Inode: 11, AbandonedChunks: []*metapb.ChunkReference{saved.Extents[0].Chunk, late.Extents[0].Chunk}}

	f.requireErrno(syscall.EINVAL, f.write(other, abandonment))
	require.Empty(t, f.listGarbageCounters())
	for range 2 {
		f.requireErrno(0, f.write(writer, abandonment))
		require.Equal(t, []uint64{2}, f.listGarbageCounters())
	}
	f.requireErrno(syscall.EIO, f.write(writer, late))
	require.Equal(t, "saved", string(f.describe(10).Content))
}

func TestCreateBindsToExistingFile(t *testing.T) {
	f := newFixture(t)
	first := newCreate(10, "name", "first")
	first.Create.Uid, first.Create.Gid, first.Create.Mode = 1000, 50, 0o664
	f.requireErrno(0, f.write(other, first))

	second := newCreate(11, "name", "2")
	second.Create.Uid = 1001
	f.requireErrno(syscall.EACCES, f.write(writer, second))
	second.Create.Groups = []uint32{50}
	bound := f.requireErrno(0, f.write(writer, second))
	require.EqualValues(t, 10, bound.Inode)
	chained := f.requireErrno(0, f.apply(writer, bound, namespacetest.WrapWrite(&metapb.Write{Inode: 11, Appends: newInlineExtent(0, "!")})))
	require.EqualValues(t, 5, chained.AppendOffset)
	require.Equal(t, "2irst!", string(f.describe(10).Content))

	second.Create.IsExclusive = true
	failed := f.requireErrno(syscall.EEXIST, f.write(writer, second))
	f.requireErrno(syscall.EEXIST, f.apply(writer, failed, namespacetest.WrapWrite(&metapb.Write{Inode: 10, TruncateSize: new(uint64)})))
	f.RequireConsistent()
}

func TestUnconfirmedUploadBlocksAllButChainedWrites(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "name", "old")))
	uploaded := f.requireErrno(0, f.write(writer, f.newUpload(10, 1, "new")))
	uploadSequence := f.sequence
	require.True(t, namespace.IsBlocked(f.GetStore(0), volume.InodeKey(10)))
	require.False(t, namespace.IsBlocked(f.GetStore(0), volume.NameKey(volume.RootInode, "name")))

	appendByte := namespacetest.WrapWrite(&metapb.Write{Inode: 10, Appends: newInlineExtent(0, "+")})
	unlink := &metapb.Transaction{Entries: []*metapb.EntryStep{{Directory: root, Name: []byte("name"), ReplacesAnyLocalFile: true}}}
	require.Nil(t, f.apply(other, uploaded, appendByte))
	require.Nil(t, f.apply(writer, nil, appendByte))
	require.Nil(t, f.apply(other, nil, wrapTransaction(unlink)))
	f.requireErrno(0, f.apply(writer, uploaded, appendByte))

	f.requireErrno(0, f.apply(other, nil, namespacetest.WrapConfirmation(10, uploadSequence)))
	require.True(t, namespace.HasBlockedKeys(f.GetStore(0)), "only the uploader can confirm")
	f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(10, uploadSequence)))
	require.False(t, namespace.HasBlockedKeys(f.GetStore(0)))
	require.Equal(t, "new+", string(f.describe(10).Content))
}

func TestFirstLoggedUploadOutcomeWins(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "name", "old")))
	first := f.requireErrno(0, f.write(writer, f.newUpload(10, 1, "first")))
	second := f.requireErrno(0, f.apply(writer, first, namespacetest.WrapWrite(f.newUpload(10, 2, "second"))))
	uploads := f.listQueue(metapb.Queue_QUEUE_UPLOADS)
	decide := func(upload *metapb.QueueItem, isConfirmed bool) {
		f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: upload, IsConfirmed: isConfirmed}}})
	}

	decide(uploads[1], true)
	require.Len(t, f.listQueue(metapb.Queue_QUEUE_UPLOADS), 2, "the second chunk says nothing about the first")
	decide(uploads[1], false)
	f.requireErrno(syscall.EIO, f.apply(writer, second, namespacetest.WrapWrite(&metapb.Write{Inode: 10, Appends: newInlineExtent(0, "+")})))
	f.requireErrno(syscall.EIO, f.apply(writer, nil, namespacetest.WrapConfirmation(10, uploads[1].Sequence)))
	f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(10, uploads[0].Sequence)))
	decide(uploads[0], false)
	require.Equal(t, "first", string(f.describe(10).Content))
	f.RequireConsistent()
}

func TestDeletableChunkCannotBeReferenced(t *testing.T) {
	// Only version 1 lets a session commit the chunks of another.
	checkDeletableChunks(t, volume.ClusterVersion1, other)
	checkDeletableChunks(t, volume.ClusterVersion2, writer)
}

func checkDeletableChunks(t *testing.T, version volume.ClusterVersion, committer volume.SessionID) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "name", "old")))
	commit := func(counter uint64) *metapb.NamespaceResult {
		write := f.newUpload(10, counter, "data")
		write.UnconfirmedChunks = nil
		f.sequence++
		return f.Apply(namespace.Context{Version: version, Session: committer, Sequence: f.sequence}, namespacetest.WrapWrite(write))
	}
	sweep := func(counter uint64) bool {
		return f.execute(&metapb.NamespaceCommand{Sweeps: []*metapb.ChunkReference{{Session: uint64(writer), Counter: counter}}}).IsReferenced[0]
	}
	f.requireErrno(0, commit(2))
	f.requireErrno(0, commit(3))
	f.requireErrno(syscall.EIO, commit(2))
	f.execute(&metapb.NamespaceCommand{Completions: f.listQueue(metapb.Queue_QUEUE_GARBAGE)})
	f.requireErrno(syscall.EIO, commit(2))

	require.True(t, sweep(3))
	require.False(t, sweep(5))
	f.requireErrno(syscall.EIO, commit(5))
	f.requireErrno(0, commit(6))
	f.Fence(writer)
	committer = other
	f.requireErrno(syscall.EIO, commit(7))
}

func TestLimitsAreEnforced(t *testing.T) {
	f := newFixture(t)
	f.ChecksObserver = false
	f.requireErrno(0, f.write(writer, newCreate(10, "name", "x")))
	f.requireErrno(syscall.ENAMETOOLONG, f.write(writer, newCreate(11, string(bytes.Repeat([]byte("n"), 256)), "x")))
	f.requireErrno(syscall.EINVAL, f.write(writer, newCreate(11, "a/b", "x")))
	f.requireErrno(syscall.EFBIG, f.write(writer, &metapb.Write{Inode: 10, Extents: newInlineExtent(^uint64(0), "xx")}))
	f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, Extents: newInlineExtent(volume.MaxFileSize-1, "x")}))
	f.requireErrno(syscall.EFBIG, f.write(writer, &metapb.Write{Inode: 10, Appends: newInlineExtent(0, "x")}))
	f.requireErrno(syscall.EISDIR, f.write(writer, &metapb.Write{Inode: root, TruncateSize: new(uint64)}))

	setXattr := func(name int, size int, flags uint32) *metapb.NamespaceResult {
		request := &metapb.SetXattr{Inode: 10, Xattr: &metapb.Xattr{Name: []byte{'u', byte(1 + name%200), byte(1 + name/200)}, Value: make([]byte, size)}, Flags: flags}
		return f.apply(writer, nil, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_SetXattr{SetXattr: request}})
	}
	f.requireErrno(syscall.E2BIG, setXattr(0, volume.MaxXattrValueSize+1, 0))
	f.requireErrno(syscall.ENODATA, setXattr(0, 1, 2))
	for name := range posix.MaxXattrCount {
		f.requireErrno(0, setXattr(name, 1, 1))
	}
	f.requireErrno(syscall.EEXIST, setXattr(0, 1, 1))
	f.requireErrno(syscall.ENOSPC, setXattr(posix.MaxXattrCount, 1, 0))
	f.RequireConsistent()
}

func TestMergeOfChangedBytesIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "name", "abcdef")))
	merge := func(counter uint64, data string) {
		chunk, err := f.UploadChunk(context.Background(), volume.GetMergeSession(0), counter, 10, []byte(data))
		require.NoError(t, err)
		digest := sha256.Sum256([]byte(data))
		f.execute(&metapb.NamespaceCommand{Merges: []*metapb.Merge{{Inode: 10, Offset: 1, Chunk: chunk, Digest: digest[:]}}})
	}
	f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, Extents: newInlineExtent(2, "C")}))
	merge(1, "bcde")
	require.Zero(t, f.RequireConsistent().ChunkCount)
	merge(2, "bCde")
	require.EqualValues(t, 1, f.RequireConsistent().ChunkCount)
	require.Equal(t, "abCdef", string(f.describe(10).Content))
}

func TestBackgroundChangeTimeNeverGoesBack(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "name", "x")))
	laterSeconds := time.Now().Add(namespace.MaxClockOffset - time.Second).Unix()
	for _, seconds := range []int64{laterSeconds, laterSeconds - 1} {
		f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, Attributes: &metapb.AttributeChange{ChangeTime: &metapb.Timestamp{Seconds: seconds}}}))
		attributes, _ := namespace.GetAttributes(f.GetStore(0), 10)
		require.Equal(t, laterSeconds, attributes.ChangeTime.Seconds)
	}
}
