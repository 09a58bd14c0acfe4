package commitqueue_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/commitqueue"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

const (
	testSession     volume.SessionID = 101
	testInode       uint64           = 10
	commitCount                      = 12
	maxStepCount                     = 100_000
	simulationCount                  = 1500
)

var errRefused = errors.New("refused")

// modelCommit writes its number at offset 0 and at the offset that equals its number, if it has data.
type modelCommit struct {
	commitqueue.Commit
	number            byte
	hasData, hasChunk bool
	// isDenied makes the shard reject the commit.
	isDenied bool
	// fenceCount is the number of recalls of pins before the shard stops rejecting the commit.
	fenceCount int
	chunk      *modelChunk
}

type modelChunk struct {
	reference *metapb.ChunkReference
	// isRefused is set once recovery has found no copy. Only a store that has lost its disk takes the chunk afterwards.
	isUploading, isStored, isRefused bool
}

// simulation runs a queue against the shard's own state machine. Requests, answers,
// uploads and recovery happen in random order and after random delays.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	shard  *namespacetest.Volume
	// version is the shard's. The queue must be safe without the checks of version 2.
	version volume.ClusterVersion
	queue   commitqueue.Queue[*modelCommit]
	now     time.Time
	// events report false if they are blocked and must run again.
	events     []func() bool
	sequence   uint64
	results    map[uint64]*metapb.NamespaceResult
	applyTimes map[uint64]time.Time
	chunks     []*modelChunk
	// irrevocableSequences holds the Writes that readers may have seen before their confirmation.
	irrevocableSequences map[uint64]bool

	addedCount, finishedCount byte
	// lossLimit is the number of the last commit that was queued at the latest loss.
	lossLimit byte
	expected  []byte
	// hasFences lets commits meet fences.
	hasFences bool
	// actionCounts is shared by all simulations.
	actionCounts map[commitqueue.ActionKind]int
}

func (s *simulation) schedule(event func()) {
	s.events = append(s.events, func() bool { event(); return true })
}

func (s *simulation) send(operation *metapb.NamespaceOperation, predecessor uint64, handleAnswer func(sequence uint64, err error)) uint64 {
	s.sequence++
	sequence := s.sequence
	s.events = append(s.events, func() bool {
		if predecessor != 0 && s.results[predecessor] == nil {
			return false
		}
		result := s.shard.Apply(namespace.Context{Version: s.version, Session: testSession, Sequence: sequence, Predecessor: s.results[predecessor]}, operation)
		if result != nil {
			s.results[sequence], s.applyTimes[sequence] = result, s.now
			s.schedule(func() { handleAnswer(sequence, result.GetError()) })
		}
		return result != nil
	})
	return sequence
}

func (s *simulation) startUpload(owner *modelCommit) {
	counter := uint64(len(s.chunks))
	chunk := &modelChunk{isUploading: true, reference: &metapb.ChunkReference{Session: uint64(testSession), Counter: counter, Inode: testInode, Size: 1}}
	s.chunks, owner.chunk = append(s.chunks, chunk), chunk
	owner.StartUpload(testUpload)
	s.schedule(func() {
		// A failed upload may still leave a copy.
		err := []error{nil, nil, nil, errNoSpace}[s.random.IntN(4)]
		if chunk.isRefused && s.random.IntN(3) > 0 {
			err = errRefused
		} else if chunk.isStored = err == nil || s.random.IntN(3) == 0; chunk.isStored {
			_, _ = s.shard.UploadChunk(s.t.Context(), testSession, counter, volume.InodeID(testInode), []byte{owner.number})
		}
		s.schedule(func() {
			if chunk.isUploading = false; owner.chunk == chunk && owner.State() != commitqueue.Finished {
				owner.EndUpload(testUpload, err)
				s.schedule(owner.MarkAnswerLate)
			}
		})
	})
}

func (s *simulation) addCommit() {
	s.addedCount++
	added := &modelCommit{number: s.addedCount, isDenied: s.random.IntN(8) == 0}
	added.IsBuffered, added.IsSingleUse = s.random.IntN(5) > 0, s.random.IntN(8) == 0
	if s.hasFences && added.IsBuffered {
		added.fenceCount = max(0, s.random.IntN(6)-3)
	}
	s.queue.Append(added)
	added.hasData = added.IsBuffered || s.random.IntN(2) == 0
	if added.hasChunk = added.hasData && s.random.IntN(2) == 0; added.hasChunk {
		s.startUpload(added)
	}
	added.Seal()
	if s.random.IntN(4) > 0 {
		s.queue.Await()
	}
}

func (owner *modelCommit) encode() *metapb.NamespaceOperation {
	write := &metapb.Write{Inode: testInode, Attributes: &metapb.AttributeChange{}}
	if owner.isDenied || owner.fenceCount > 0 {
		write.Attributes.RequiredOwner = new(uint32(1))
	}
	for _, offset := range []uint64{0, uint64(owner.number)} {
		if owner.hasChunk {
			write.Extents = append(write.Extents, &metapb.Extent{Offset: offset, Length: 1, Chunk: owner.chunk.reference})
		} else if owner.hasData {
			write.Extents = append(write.Extents, &metapb.Extent{Offset: offset, Length: 1, InlineData: []byte{owner.number}})
		}
	}
	if owner.hasChunk && owner.chunk.isUploading {
		write.UnconfirmedChunks = []*metapb.ChunkReference{owner.chunk.reference}
	}
	return namespacetest.WrapWrite(write)
}

// recoverUpload decides one unconfirmed Write that is old enough. It reports whether the shard has any.
func (s *simulation) recoverUpload() bool {
	items := namespace.ListQueue(s.shard.GetStore(0), metapb.Queue_QUEUE_UPLOADS, 0, 1<<60, commitCount)
	if len(items) == 0 {
		return false
	}
	if item := items[s.random.IntN(len(items))]; s.now.Sub(s.applyTimes[item.Sequence]) >= volume.RecoveryAge {
		chunk := s.chunks[item.Chunks[0].Counter]
		chunk.isRefused = !chunk.isStored
		require.False(s.t, chunk.isRefused && s.irrevocableSequences[item.Sequence], "recovery rolls back an irrevocable Write")
		command := &metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: item, IsConfirmed: chunk.isStored}}}
		s.schedule(func() { _, _ = s.shard.Execute(s.t.Context(), 0, command) })
	}
	return true
}

func (s *simulation) performAction(action commitqueue.Action[*modelCommit]) {
	owner := action.Commit
	s.actionCounts[action.Kind]++
	switch action.Kind {
	case commitqueue.Submit:
		owner.EndSubmit(s.send(owner.encode(), action.Predecessor, func(sequence uint64, err error) {
			if owner.IsAwaitingAnswer(sequence) {
				if err != nil && owner.fenceCount > 0 {
					owner.MarkFenced()
				}
				s.queue.Answer(owner, err)
			}
		}), nil)
	case commitqueue.AwaitRecovery:
		s.send(namespacetest.WrapWrite(&metapb.Write{Inode: testInode}), 0, func(_ uint64, err error) { owner.EndRecovery(err) })
	case commitqueue.Confirm:
		s.send(namespacetest.WrapConfirmation(testInode, owner.Sequence()), 0, func(_ uint64, err error) {
			owner.EndConfirmation(errors.Is(err, syscall.EIO), err)
		})
	case commitqueue.ConfirmIrrevocably:
		sequence := owner.Sequence()
		s.irrevocableSequences[sequence] = true
		s.send(namespacetest.WrapConfirmation(testInode, sequence), action.Predecessor, func(_ uint64, err error) {
			require.Equal(s.t, s.results[sequence].GetError(), err, "outcome of the irrevocable confirmation of commit %d", owner.number)
		})
	case commitqueue.RecallPins:
		owner.fenceCount--
		s.schedule(owner.EndPinRecall)
	case commitqueue.Repeat:
		require.False(s.t, owner.IsSingleUse, "commit %d was exposed to a rollback", owner.number)
		if owner.hasChunk {
			s.startUpload(owner)
		}
	default:
		s.checkOutcome(owner, action.Err)
	}
}

func (s *simulation) checkOutcome(finished *modelCommit, err error) {
	s.finishedCount++
	require.Equal(s.t, s.finishedCount, finished.number, "commits finish in order")
	isBehindLoss := finished.IsBuffered && finished.number <= s.lossLimit
	switch {
	case err == nil:
		require.False(s.t, isBehindLoss, "commit %d succeeded behind a loss", finished.number)
		if finished.hasData {
			s.expected[0], s.expected[finished.number] = finished.number, finished.number
		}
	case !isBehindLoss:
		hasOwnCause := finished.isDenied || finished.hasChunk && errors.Is(err, errNoSpace)
		require.True(s.t, hasOwnCause, "commit %d failed with another commit's error: %v", finished.number, err)
	}
	if err != nil && finished.IsBuffered {
		s.lossLimit = s.addedCount
	}
}

func (s *simulation) run() {
	s.expected = make([]byte, commitCount+1)
	create := &metapb.Write{Inode: testInode, Create: &metapb.Create{Directory: uint64(volume.RootInode), Name: []byte("file")}, TruncateSize: new(uint64(len(s.expected)))}
	require.NoError(s.t, s.shard.Apply(namespace.Context{Session: testSession}, namespacetest.WrapWrite(create)).GetError())
	maxDelay := []time.Duration{10 * time.Millisecond, 200 * time.Millisecond, time.Second}[s.random.IntN(3)]
	for stepCount := 0; s.recoverUpload() || s.finishedCount < commitCount || len(s.events) > 0; stepCount++ {
		require.Less(s.t, stepCount, maxStepCount, "the queue makes no progress")
		s.now = s.now.Add(time.Duration(s.random.Int64N(int64(maxDelay))))
		if s.addedCount < commitCount && s.random.IntN(4) == 0 {
			s.addCommit()
		} else if len(s.events) > 0 {
			if index := s.random.IntN(len(s.events)); s.events[index]() {
				s.events = slices.Delete(s.events, index, index+1)
			}
		}
		for action := s.queue.Next(s.now); action.Kind != commitqueue.None; action = s.queue.Next(s.now) {
			s.performAction(action)
		}
	}
	description, err := namespacetest.FileSystem{Client: s.shard.NewClient(0, 0)}.Describe(testInode)
	require.NoError(s.t, err)
	require.Equal(s.t, s.expected, description.Content, "the file holds exactly the commits that succeeded, in order")
}

func TestFileHoldsExactlyTheCommitsThatSucceeded(t *testing.T) { runSimulations(t, false) }

func TestFenceThatIsRemovedFailsNoCommit(t *testing.T) {
	require.Greater(t, runSimulations(t, true)[commitqueue.RecallPins], simulationCount)
}

// runSimulations returns the number of actions of each kind.
func runSimulations(t *testing.T, hasFences bool) map[commitqueue.ActionKind]int {
	actionCounts := map[commitqueue.ActionKind]int{}
	for seed := range uint64(simulationCount) {
		isPassed := t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &simulation{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), shard: namespacetest.NewVolume(t, 1), version: volume.ClusterVersion(1 + seed%2),
				results: map[uint64]*metapb.NamespaceResult{}, applyTimes: map[uint64]time.Time{}, actionCounts: actionCounts,
				irrevocableSequences: map[uint64]bool{}, hasFences: hasFences,
			}
			s.run()
		})
		require.True(t, isPassed)
	}
	for _, kind := range []commitqueue.ActionKind{commitqueue.AwaitRecovery, commitqueue.Confirm, commitqueue.ConfirmIrrevocably, commitqueue.Repeat} {
		require.Greater(t, actionCounts[kind], simulationCount/10, "actions of kind %d", kind)
	}
	return actionCounts
}
