package namespace_test

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

// requireShardConsistent checks shard 0 alone: a client that sends a transaction to
// only some participants can leave the shards at odds, but none broken by itself.
func (f *fixture) requireShardConsistent(cause any) {
	f.t.Helper()
	require.NoError(f.t, namespace.CheckShard(f.GetStore(0), 0, func(findings *fsckpb.Findings) error {
		require.Empty(f.t, findings.Problems, "after %v", cause)
		return nil
	}))
}

// newPlausibleOperation returns a well-formed operation on a few inodes and names, which often applies.
func (f *fixture) newPlausibleOperation(random *rand.Rand) *metapb.NamespaceOperation {
	inode := 10 + random.Uint64N(5)
	newStep := func() (*metapb.EntryStep, *metapb.DirectoryEntry) {
		step := &metapb.EntryStep{Directory: []uint64{root, root, 10 + random.Uint64N(5)}[random.IntN(3)], Name: []byte{byte('a' + random.IntN(3))}}
		entry, _ := namespace.Lookup(f.GetStore(0), volume.InodeID(step.Directory), string(step.Name))
		step.ExpectedInode = entry.GetInode()
		return step, entry
	}
	first, moved := newStep()
	transaction := &metapb.Transaction{Id: &metapb.TransactionID{Session: uint64(writer), Number: f.sequence}, Entries: []*metapb.EntryStep{first}}
	switch random.IntN(8) {
	case 0:
		return namespacetest.WrapWrite(newCreate(inode, string(first.Name), "data"))
	case 1:
		return namespacetest.WrapWrite(f.newUpload(inode, f.sequence, "chunk"))
	case 2:
		return namespacetest.WrapConfirmation(inode, f.sequence)
	case 3:
		first.Inode, first.Type = inode, syscall.S_IFDIR
		transaction.NewInode = &metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR}
	case 4, 5:
		second, _ := newStep()
		second.Inode, second.Type, second.ReplacesAnyLocalFile = moved.GetInode(), moved.GetType(), random.IntN(3) == 0
		transaction.Entries = append(transaction.Entries, second)
	}
	if random.IntN(3) == 0 {
		transaction.ParentChecks = []*metapb.ParentCheck{{Directory: uint64(volume.NewInodeID(1, 0, 1))}}
	}
	return wrapTransaction(transaction)
}

// newPlausibleCommand processes one random queue.
func (f *fixture) newPlausibleCommand(random *rand.Rand) *metapb.NamespaceCommand {
	command := &metapb.NamespaceCommand{Completions: f.listQueue(metapb.Queue(random.IntN(len(metapb.Queue_name))))}
	for _, item := range command.Completions {
		command.Resolutions = append(command.Resolutions, &metapb.Resolution{Id: item.Transaction, IsCommitted: random.IntN(3) > 0})
		command.UploadDecisions = append(command.UploadDecisions, &metapb.UploadDecision{Upload: item, IsConfirmed: random.IntN(2) == 0})
	}
	return command
}

func TestMalformedOperationsKeepShardConsistent(t *testing.T) {
	numbers := []uint64{
		0, 1, 2, 10, 11, 12, 13, 14, uint64(writer), uint64(volume.NewInodeID(1, 0, 1)), volume.MaxInlineSize, volume.MaxFileSize, ^uint64(0),
		syscall.S_IFDIR, syscall.S_IFREG, syscall.S_IFLNK,
	}
	successCount := 0
	for seed := range uint64(150) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		for range 150 {
			operation, command := f.newPlausibleOperation(random), f.newPlausibleCommand(random)
			for range random.IntN(3) {
				namespacetest.MutateMessage(random, operation, numbers)
				namespacetest.MutateMessage(random, command, numbers)
			}
			namespace.PredictKeys(0, operation)
			predecessor := []*metapb.NamespaceResult{nil, {}}[random.IntN(2)]
			if result := f.apply(writer, predecessor, operation); result != nil && result.Errno == 0 {
				successCount++
			}
			f.requireShardConsistent(operation)
			f.execute(command)
			f.requireShardConsistent(command)
		}
	}
	t.Logf("%d operations succeeded", successCount)
	require.Greater(t, successCount, 2000)
}

func FuzzApply(fuzzer *testing.F) {
	for _, operation := range []*metapb.NamespaceOperation{
		namespacetest.WrapWrite(newCreate(11, "b", "data")), namespacetest.WrapConfirmation(10, 2), wrapTransaction(newRemoteMkdir(writer, 1, "c")),
	} {
		encoded, err := operation.MarshalVT()
		require.NoError(fuzzer, err)
		fuzzer.Add(encoded, []byte{})
	}
	fuzzer.Fuzz(func(t *testing.T, encodedOperation, encodedCommand []byte) {
		operation, command := &metapb.NamespaceOperation{}, &metapb.NamespaceCommand{}
		if operation.UnmarshalVT(encodedOperation) != nil || command.UnmarshalVT(encodedCommand) != nil {
			return
		}
		f := newFixture(t)
		f.requireErrno(0, f.write(writer, newCreate(10, "a", "data")))
		namespace.PredictKeys(0, operation)
		f.apply(writer, nil, operation)
		f.execute(command)
		f.requireShardConsistent(operation)
	})
}

func TestOpposingMovesWithoutParentChecksFormNoCycle(t *testing.T) {
	f := newFixture(t)
	names := map[uint64][]byte{10: []byte("a"), 11: []byte("b")}
	for inode, name := range names {
		f.requireErrno(0, f.apply(writer, nil, wrapTransaction(&metapb.Transaction{
			Entries:  []*metapb.EntryStep{{Directory: root, Name: name, Inode: inode, Type: syscall.S_IFDIR}},
			NewInode: &metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR},
		})))
	}
	prepareMove := func(session volume.SessionID, inode, parent uint64) *metapb.NamespaceResult {
		return f.apply(session, nil, wrapTransaction(&metapb.Transaction{
			Id: &metapb.TransactionID{Session: uint64(session), Number: 1},
			Entries: []*metapb.EntryStep{
				{Directory: root, Name: names[inode], ExpectedInode: inode},
				{Directory: parent, Name: names[inode], Inode: inode, Type: syscall.S_IFDIR},
			},
			// A participant in another shard keeps the move undecided.
			ParentChecks: []*metapb.ParentCheck{{Directory: uint64(volume.NewInodeID(1, 0, 1))}},
		}))
	}
	f.requireErrno(0, prepareMove(writer, 10, 11))
	f.requireErrno(syscall.EAGAIN, prepareMove(other, 11, 10))
}
