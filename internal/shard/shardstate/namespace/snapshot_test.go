package namespace_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/node/snapshotcut"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const fileInode = 10

func (f *fixture) executeSnapshotCommand(number uint64, kind any) (*metapb.SnapshotResult, error) {
	command := &metapb.SnapshotCommand{Id: newSnapshotID(number)}
	switch kind := kind.(type) {
	case *metapb.Freeze:
		command.Kind = &metapb.SnapshotCommand_Freeze{Freeze: kind}
	case *metapb.Seal:
		command.Kind = &metapb.SnapshotCommand_Seal{Seal: kind}
	case *metapb.DeletionStep:
		command.Kind = &metapb.SnapshotCommand_DeletionStep{DeletionStep: kind}
	}
	return f.ExecuteSnapshotCommand(context.Background(), 0, command)
}

func (f *fixture) requireSnapshotErrno(expected error, number uint64, kind any) {
	f.t.Helper()
	_, err := f.executeSnapshotCommand(number, kind)
	require.Equal(f.t, expected, err)
}

func (f *fixture) takeSnapshot(number uint64) {
	_, err := f.GetSnapshotShards().Cut(context.Background(), newSnapshotID(number), snapshotcut.Plan{})
	require.NoError(f.t, err)
}

func (f *fixture) readSnapshot(number uint64) string {
	return string(f.DescribeTree(newSnapshotID(number))[fileInode].Content)
}

// saveChunk replaces the content of fileInode by a confirmed chunk.
func (f *fixture) saveChunk(counter uint64, data string) *metapb.ChunkReference {
	write := f.newUpload(fileInode, counter, data)
	write.UnconfirmedChunks = nil
	f.requireErrno(0, f.write(writer, write))
	return write.Extents[0].Chunk
}

func (f *fixture) listGarbageCounters() (counters []uint64) {
	for _, item := range f.listQueue(metapb.Queue_QUEUE_GARBAGE) {
		counters = append(counters, item.Chunks[0].Counter)
	}
	return counters
}

func TestFreezeBlocksChangesUntilItEnds(t *testing.T) {
	for name, endFreeze := range map[string]func(*fixture){
		"seal":     func(f *fixture) { f.requireSnapshotErrno(nil, 1, &metapb.Seal{}) },
		"timeout":  func(f *fixture) { f.ExpireFreeze(0) },
		"deletion": func(f *fixture) { f.requireSnapshotErrno(nil, 1, &metapb.DeletionStep{}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireErrno(0, f.write(writer, newCreate(fileInode, "first", "text")))
			f.requireErrno(0, f.write(writer, f.newUpload(fileInode, 1, "data")))
			uploadSequence := f.sequence
			f.requireSnapshotErrno(nil, 1, &metapb.Freeze{})
			require.Nil(t, f.write(writer, newCreate(11, "second", "text")))
			f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(fileInode, uploadSequence)))
			f.requireSnapshotErrno(nil, 1, &metapb.Freeze{})

			endFreeze(f)
			f.requireErrno(0, f.write(writer, newCreate(11, "second", "text")))
			f.requireSnapshotErrno(syscall.ESTALE, 1, &metapb.Freeze{})
			if name == "seal" {
				f.requireSnapshotErrno(nil, 1, &metapb.Seal{})
				view, err := namespace.OpenSnapshot(f.GetStore(0), newSnapshotID(1))
				require.NoError(t, err)
				require.EqualValues(t, 1, namespace.GetEntryCount(view, volume.RootInode))
			} else {
				f.requireSnapshotErrno(syscall.ESTALE, 1, &metapb.Seal{})
			}
		})
	}
}

func TestLateCommandsCreateNoSnapshot(t *testing.T) {
	f := newFixture(t)
	f.requireSnapshotErrno(nil, 1, &metapb.DeletionStep{})
	f.requireSnapshotErrno(syscall.ESTALE, 1, &metapb.Freeze{})

	f.requireSnapshotErrno(nil, 2, &metapb.Freeze{})
	f.requireSnapshotErrno(nil, 3, &metapb.Freeze{})
	f.requireSnapshotErrno(syscall.ESTALE, 2, &metapb.Seal{})
	f.requireSnapshotErrno(nil, 2, &metapb.DeletionStep{})
	f.requireSnapshotErrno(nil, 3, &metapb.Seal{})
	f.requireSnapshotErrno(syscall.EINVAL, 0, &metapb.Freeze{})

	_, err := namespace.OpenSnapshot(f.GetStore(0), &metapb.SnapshotID{Number: 3, Nonce: 4})
	require.ErrorIs(t, err, namespace.ErrSnapshotAbsent, "another history had the same number")
}

func TestSnapshotHasATransactionExactlyIfEveryShardPreparedIt(t *testing.T) {
	f := newFixture(t)
	directory := uint64(volume.NewInodeID(1, 1, 1))
	id := &metapb.TransactionID{Session: uint64(writer), Number: 1}
	apply := func(shard volume.ShardID, operation *metapb.NamespaceOperation) {
		f.sequence++
		f.requireErrno(0, f.Apply(namespace.Context{Shard: shard, Session: writer, Sequence: f.sequence}, operation))
	}
	prepare := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: &metapb.Transaction{
		Id: id, NewInode: &metapb.Attributes{Inode: directory, Mode: syscall.S_IFDIR | 0o755},
		Entries: []*metapb.EntryStep{{Directory: root, Name: []byte("new"), Inode: directory, Type: syscall.S_IFDIR}},
	}}}
	commit := &metapb.NamespaceOperation{
		Kind: &metapb.NamespaceOperation_Resolution{Resolution: &metapb.Resolution{Id: id, IsCommitted: true}},
	}
	for index, operation := range []*metapb.NamespaceOperation{prepare, prepare, commit, commit} {
		apply(volume.ShardID(index%2), operation)
		f.takeSnapshot(uint64(index + 1))
	}
	for index, expectedCount := range []int{1, 2, 2, 2} {
		id := newSnapshotID(uint64(index + 1))
		require.Len(t, f.DescribeTree(id), expectedCount, "snapshot %d", id.Number)
		require.Empty(t, f.CheckSnapshot(id).Problems)
	}
}

func TestRollbackUndoesOnlyItsWriteInEverySnapshot(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(fileInode, "file", "initial")))
	f.takeSnapshot(1)
	first := f.requireErrno(0, f.write(writer, f.newUpload(fileInode, 1, "saved")))
	firstSequence := f.sequence
	f.requireErrno(0, f.apply(writer, first, namespacetest.WrapWrite(f.newUpload(fileInode, 2, "lost"))))
	f.takeSnapshot(2)
	f.takeSnapshot(3)
	f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(fileInode, firstSequence)))
	_, err := namespace.OpenSnapshot(f.GetStore(0), newSnapshotID(2))
	require.ErrorIs(t, err, namespace.ErrSnapshotNotReady)

	f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: f.listQueue(metapb.Queue_QUEUE_UPLOADS)[0]}}})
	f.saveChunk(3, "later")
	require.Equal(t, []string{"initial", "saved", "saved"}, []string{f.readSnapshot(1), f.readSnapshot(2), f.readSnapshot(3)})
	require.Equal(t, []uint64{2}, f.listGarbageCounters(), "no snapshot retains the chunk that was rolled back")
	f.RequireConsistent()
}

func TestChunkStaysExactlyWhileASnapshotReadsIt(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(fileInode, "file", "text")))
	f.saveChunk(1, "before every snapshot")
	f.requireErrno(0, f.write(writer, f.newUpload(fileInode, 2, "in snapshots 1 and 2")))
	uploadSequence := f.sequence
	f.takeSnapshot(1)
	f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(fileInode, uploadSequence)))
	f.takeSnapshot(2)
	f.saveChunk(3, "between snapshots")
	retained := f.saveChunk(4, "in snapshot 3")
	f.takeSnapshot(3)
	f.saveChunk(5, "live")
	require.Equal(t, []uint64{1, 3}, f.listGarbageCounters())
	require.Equal(t, []bool{true}, f.execute(&metapb.NamespaceCommand{Sweeps: []*metapb.ChunkReference{retained}}).IsReferenced)
	require.EqualValues(t, 2, f.RequireConsistent().RetainedChunkCount)

	var audited, visited []uint64
	for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
		var chunks []*metapb.ChunkReference
		for chunks, cursor = namespace.ListStoredChunks(f.GetStore(0), cursor, 1); len(chunks) > 0; chunks = chunks[1:] {
			audited = append(audited, chunks[0].Counter)
		}
	}
	namespace.VisitReferencedChunks(f.GetStore(0), func(chunk *metapb.ChunkReference) bool {
		visited = append(visited, chunk.Counter)
		return true
	})
	require.Equal(t, []uint64{5, 2, 4}, audited)
	require.Equal(t, audited, visited)

	f.DeleteSnapshot(newSnapshotID(2))
	require.Equal(t, []uint64{1, 3}, f.listGarbageCounters())
	require.Equal(t, "in snapshots 1 and 2", f.readSnapshot(1))
	f.DeleteSnapshot(newSnapshotID(1))
	require.Equal(t, []uint64{1, 3, 2}, f.listGarbageCounters())
	f.DeleteSnapshot(newSnapshotID(3))
	require.Equal(t, []uint64{1, 3, 2, 4}, f.listGarbageCounters())
	require.Equal(t, []bool{false}, f.execute(&metapb.NamespaceCommand{Sweeps: []*metapb.ChunkReference{retained}}).IsReferenced)
	require.Zero(t, namespace.GetRetainedSize(f.GetStore(0)))
}

func TestLateConfirmationFreesNoChunkThatASnapshotReadsElsewhere(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(fileInode, "file", "text")))
	shared := f.saveChunk(1, "headtail")
	f.requireErrno(0, f.write(writer, &metapb.Write{Inode: fileInode, Extents: newInlineExtent(4, "-")}))
	upload := f.newUpload(fileInode, 2, "end")
	upload.TruncateSize, upload.Extents[0].Offset = nil, 5
	f.requireErrno(0, f.write(writer, upload))
	uploadSequence := f.sequence
	f.takeSnapshot(1)

	replacement, err := f.UploadChunk(t.Context(), volume.GetRewriteSession(0), 1, fileInode, []byte("head"))
	require.NoError(t, err)
	sources := []*metapb.Extent{{Length: 4, Chunk: shared}}
	f.execute(&metapb.NamespaceCommand{Rewrite: &metapb.Rewrite{Inode: fileInode, Chunk: replacement, Sources: sources}})
	f.requireErrno(0, f.apply(writer, nil, namespacetest.WrapConfirmation(fileInode, uploadSequence)))
	require.False(t, namespace.IsChunkReferenced(f.GetStore(0), shared))
	require.Empty(t, f.listGarbageCounters())
	require.Equal(t, "head-end", f.readSnapshot(1))
}

func TestOverlappingDeletionsOfALargeHistoryLeaveNothing(t *testing.T) {
	const fileCount = 1500
	f := newFixture(t)
	f.ChecksObserver = false
	for index := range uint64(fileCount) {
		f.requireErrno(0, f.write(writer, newCreate(10+index, fmt.Sprint(index), "old")))
	}
	for number := range uint64(3) {
		f.takeSnapshot(number + 1)
	}
	for index := range uint64(fileCount) {
		unlink := &metapb.Transaction{
			Entries: []*metapb.EntryStep{{Directory: root, Name: fmt.Append(nil, index), ExpectedInode: 10 + index}},
		}
		f.requireErrno(0, f.apply(writer, nil, &metapb.NamespaceOperation{
			Kind: &metapb.NamespaceOperation_Transaction{Transaction: unlink},
		}))
	}
	require.Len(t, f.DescribeTree(newSnapshotID(2))[root].Entries, fileCount, "names that are prefixes of others keep their order")

	stepCount := 0
	for remaining := []uint64{3, 1, 2}; len(remaining) > 0; remaining, stepCount = remaining[1:], stepCount+1 {
		result, err := f.executeSnapshotCommand(remaining[0], &metapb.DeletionStep{})
		require.NoError(t, err)
		require.Less(t, f.LastRowCount, 8000, "the rows of one step")
		if !result.IsDeleted {
			remaining = append(remaining, remaining[0])
		}
		f.RequireConsistent()
	}
	require.Greater(t, stepCount, 3)
	requireNoHistory(t, f.GetStore(0))
}

func TestWriteCopiesARowOnceForEachSnapshot(t *testing.T) {
	f := newFixture(t)
	countRows := func(write *metapb.Write) int {
		f.requireErrno(0, f.write(writer, write))
		return f.LastRowCount
	}
	overwrite := &metapb.Write{Inode: fileInode, Extents: newInlineExtent(0, "next")}
	countRows(newCreate(fileInode, "file", "text"))
	baseCount := countRows(overwrite)
	f.takeSnapshot(1)
	require.Greater(t, countRows(overwrite), baseCount)
	size := namespace.GetRetainedSize(f.GetStore(0))
	require.LessOrEqual(t, countRows(overwrite), baseCount+1)
	require.Equal(t, size, namespace.GetRetainedSize(f.GetStore(0)))
	f.DeleteSnapshot(newSnapshotID(1))
	require.Equal(t, baseCount, countRows(overwrite), "a shard without snapshots pays nothing")
}

func TestCheckFindsDamageOfSnapshots(t *testing.T) {
	const tableHistory, tableRetained, tableChunks = kv.SnapshotBase + 1, kv.SnapshotBase + 3, kv.NamespaceBase + 9
	deleteTable := func(table byte) func(*fixture, *metapb.ChunkReference) {
		return func(f *fixture, _ *metapb.ChunkReference) {
			f.GetStore(0).Scan([]byte{table}, []byte{table + 1}, func(key, _ []byte) bool {
				f.GetStore(0).Delete(key)
				return true
			})
		}
	}
	for expected, damage := range map[string]func(*fixture, *metapb.ChunkReference){
		"the history lacks the version": deleteTable(tableHistory),
		"the number of history rows":    deleteTable(tableRetained),
		"which is not retained":         deleteTable(tableChunks),
		"which only snapshots need": func(f *fixture, chunk *metapb.ChunkReference) {
			require.NoError(t, f.DeleteChunks(t.Context(), []*metapb.ChunkReference{chunk}))
		},
	} {
		f := newFixture(t)
		f.requireErrno(0, f.write(writer, newCreate(fileInode, "file", "text")))
		chunk := f.saveChunk(1, "old")
		f.takeSnapshot(1)
		f.saveChunk(2, "new")
		damage(f, chunk)
		report, err := fsck.Check(t.Context(), f, fsck.Options{ShardCount: 2})
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(report.Problems), expected)
	}
}

func TestCheckOfASnapshotFindsHalfOfATransaction(t *testing.T) {
	f := newFixture(t)
	for shard := range volume.ShardID(2) {
		if shard == 1 {
			_, err := f.NewClient(0, 0).MakeDirectory(volume.RootInode, "new", 1)
			require.NoError(t, err)
			f.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_INTENTS)
		}
		for _, command := range []*metapb.SnapshotCommand{
			{Kind: &metapb.SnapshotCommand_Freeze{Freeze: &metapb.Freeze{}}}, {Kind: &metapb.SnapshotCommand_Seal{Seal: &metapb.Seal{}}},
		} {
			command.Id = newSnapshotID(1)
			_, err := f.ExecuteSnapshotCommand(t.Context(), shard, command)
			require.NoError(t, err)
		}
	}
	require.Contains(t, fmt.Sprint(f.CheckSnapshot(newSnapshotID(1)).Problems), "other shards have 0 entries for it")
}
