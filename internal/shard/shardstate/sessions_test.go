package shardstate_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

func TestFencedSessionsMatchModel(t *testing.T) {
	const sessionCount = 40
	for seed := range uint64(50) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		initialSize, model := len(dumpStore(f.store)), map[uint64]bool{}
		for len(model) < sessionCount {
			session := 1 + random.Uint64N(sessionCount)
			f.apply(newFence(session))
			if model[session] = true; random.IntN(4) == 0 {
				f.reloadState()
			}
			for other := range uint64(sessionCount + 2) {
				require.Equal(t, model[other], f.state.IsFenced(volume.SessionID(other)), "seed %d, session %d", seed, other)
			}
		}
		require.Len(t, dumpStore(f.store), initialSize+2, "consecutive sessions take one key and one value")
	}
}

// Appends arrive duplicated and reordered, as after resends to several replicas.
func TestOperationsApplyExactlyOnceAndAfterTheirPredecessors(t *testing.T) {
	const file, session, operationCount = 500, 7, 60
	for seed := range uint64(50) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.apply(f.newAppend(file, &metapb.Create{Directory: root, Name: []byte("a")}))
		sizeWithoutSession := len(dumpStore(f.store))
		var sent []*metapb.LogEntry
		offsets, lowWatermark, storedLowWatermark := map[uint64]uint64{}, uint64(1), uint64(0)
		for len(offsets) < operationCount {
			if sequence := uint64(len(sent) + 1); sequence <= operationCount && random.IntN(4) == 0 {
				entry := f.newAppend(file, nil)
				operation := entry.GetOperation()
				operation.Session, operation.Sequence, operation.LowWatermark = session, sequence, lowWatermark
				if sequence > lowWatermark && random.IntN(2) == 0 {
					operation.Predecessor = sequence - 1
				}
				sent = append(sent, entry)
			}
			if len(sent) == 0 {
				continue
			}
			entry := pickRandom(random, sent)
			operation, outcome := entry.GetOperation(), f.apply(entry)
			switch offset := offsets[operation.Sequence]; {
			case operation.Sequence < storedLowWatermark:
				require.Equal(t, shardstate.Refused, outcome.Disposition)
			case offset != 0:
				require.Equal(t, shardstate.Replayed, outcome.Disposition)
				require.Equal(t, offset, outcome.Operation.Namespace.AppendOffset)
			case operation.Predecessor != 0 && offsets[operation.Predecessor] == 0:
				require.Equal(t, shardstate.Blocked, outcome.Disposition)
				storedLowWatermark = max(storedLowWatermark, operation.LowWatermark)
			default:
				require.Equal(t, shardstate.Applied, outcome.Disposition)
				offsets[operation.Sequence], storedLowWatermark = outcome.Operation.Namespace.AppendOffset, max(storedLowWatermark, operation.LowWatermark)
			}
			require.EqualValues(t, 1+len(offsets), f.getSize(file))
			// A client keeps the low watermark at or below every unanswered operation and its predecessor.
			for offsets[lowWatermark] != 0 && offsets[lowWatermark+1] != 0 {
				lowWatermark++
			}
			if random.IntN(20) == 0 {
				f.reloadState()
			}
		}
		f.apply(newFence(session))
		require.False(t, slices.ContainsFunc(sent, func(entry *metapb.LogEntry) bool { return f.apply(entry).Disposition != shardstate.Fenced }))
		require.Len(t, dumpStore(f.store), sizeWithoutSession+2, "only the fenced range remains of the session")
	}
}

func TestStoredResultsOfSessionAreBounded(t *testing.T) {
	f := newFixture(t)
	applyOperation := func(sequence, lowWatermark uint64) shardstate.Disposition {
		operation := metapb.NewOperation(&metapb.NamespaceOperation{})
		operation.Session, operation.Sequence, operation.LowWatermark = 7, sequence, lowWatermark
		return f.apply(wrapOperation(operation)).Disposition
	}
	sequence := uint64(2)
	for ; applyOperation(sequence, 1) == shardstate.Applied; sequence++ {
		require.Less(t, sequence, uint64(100_000))
	}
	require.Equal(t, shardstate.Blocked, applyOperation(sequence, 1))
	require.Equal(t, shardstate.Applied, applyOperation(1, 1), "the operation that holds the floor down")
	require.Equal(t, shardstate.Applied, applyOperation(sequence, sequence))
}

// A later copy of a blocked offer would take effect after its region has granted new write leases.
func TestResultLimitBlocksNoOfferOfAnIdleRight(t *testing.T) {
	const session, maxResultCount = 7, 64 << 10
	f := newFixture(t)
	newEntry := func(sequence uint64) *metapb.LogEntry {
		return wrapOperation(&metapb.Operation{Session: session, Sequence: sequence, Kind: &metapb.Operation_Lock{Lock: &metapb.LockOperation{Inode: root}}})
	}
	for sequence := range uint64(maxResultCount) {
		f.apply(newEntry(1 + sequence))
	}
	entry := newEntry(maxResultCount + 1)
	require.Equal(t, shardstate.Blocked, f.apply(entry).Disposition)
	entry.IsWriteRightIdle = true
	require.Equal(t, shardstate.Applied, f.apply(entry).Disposition)
}
