package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

var lockSeedCount = flag.Uint64("lock-seeds", 3, "the number of seeds of TestRandomLocalLocksUnderFaults")

const (
	lockFileCount = 8
	// Each file has one flock, and record locks on its first two bytes.
	slotsPerFile = 3
	// lockCallTimeout exceeds every fault of a round plus a session term.
	lockCallTimeout = time.Minute
)

// lockSlot is one unit of exclusion.
type lockSlot struct {
	inode client.Inode
	index int
}

// existingSlot names a slot of one of the files that a round begins with.
type existingSlot struct{ fileIndex, slotIndex int }

// lockHold is one successful lock.
type lockHold struct {
	description string
	isExclusive bool
	value       uint64
	// isUnlocked and isSaved are set if the unlock and the close of the guarded file succeeded.
	isUnlocked, isSaved bool
}

// lockRound is a workload in one new directory of west, and its oracle.
type lockRound struct {
	t         *testing.T
	directory string
	inodes    []client.Inode
	startTime time.Time
	faultTime atomic.Pointer[time.Time]
	// isUndisturbed is set until the fault, or the first lock of another region.
	isUndisturbed, isStopped atomic.Bool

	mu         sync.Mutex
	holders    map[lockSlot][]*lockHold
	lastWrites map[lockSlot]*lockHold
	lastValue  uint64
	// deferredChecks depend on the outcome of calls that have not returned yet.
	deferredChecks        []func()
	lockCount, localCount int
}

// lockingClient may get errors only while mayExpire is set.
type lockingClient struct {
	*testClient
	mayExpire atomic.Bool
}

func connectLockingClient(t *testing.T, cluster *testcluster.Cluster, region string) *lockingClient {
	host := cluster.NewClient(region)
	return &lockingClient{testClient: &testClient{t: t, host: host, Client: testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host))}}
}

// checkCall reports whether err is nil, and fails the test unless the end of the session explains it.
func (c *lockingClient) checkCall(call string, err error) bool {
	if err != nil && (!c.mayExpire.Load() || errors.Is(err, context.DeadlineExceeded)) {
		c.t.Errorf("%s: %s: %s failed: %v", time.Now().Format(time.StampMilli), c.host.Name, call, err)
	}
	return err == nil
}

func (round *lockRound) getGuardedPath(fileIndex, slotIndex int) string {
	return fmt.Sprintf("%s-data/%d-%d", round.directory, fileIndex, slotIndex)
}

func newLockRound(t *testing.T, creator *lockingClient, directory string) *lockRound {
	round := &lockRound{t: t, directory: directory, holders: map[lockSlot][]*lockHold{}, lastWrites: map[lockSlot]*lockHold{}}
	require.NoError(t, creator.Mkdir(t.Context(), directory, 0o755))
	require.NoError(t, creator.Mkdir(t.Context(), directory+"-data", 0o755))
	creator.save(directory+"/unlocked", nil)
	for fileIndex := range lockFileCount {
		path := fmt.Sprint(directory, "/", fileIndex)
		creator.save(path, nil)
		round.inodes = append(round.inodes, creator.stat(path).Inode)
		for slotIndex := range slotsPerFile {
			creator.save(round.getGuardedPath(fileIndex, slotIndex), nil)
		}
	}
	round.startTime = time.Now()
	round.isUndisturbed.Store(true)
	return round
}

// beginHold returns the last write that was unlocked before hold began, or nil.
func (round *lockRound) beginHold(slot lockSlot, hold *lockHold, lockTime time.Duration) *lockHold {
	round.mu.Lock()
	defer round.mu.Unlock()
	for _, earlier := range round.holders[slot] {
		if earlier.isExclusive || hold.isExclusive {
			round.deferredChecks = append(round.deferredChecks, func() {
				assert.False(round.t, earlier.isUnlocked && hold.isUnlocked, "%s overlaps %s", hold.description, earlier.description)
			})
		}
	}
	round.holders[slot] = append(round.holders[slot], hold)
	round.lastValue++
	hold.value = round.lastValue
	if round.isUndisturbed.Load() {
		if round.lockCount++; lockTime < westRoundTrip/2 {
			round.localCount++
		}
	}
	return round.lastWrites[slot]
}

func (round *lockRound) endHold(slot lockSlot, hold *lockHold, hasWritten bool) {
	round.mu.Lock()
	defer round.mu.Unlock()
	round.holders[slot] = slices.DeleteFunc(round.holders[slot], func(other *lockHold) bool { return other == hold })
	if hasWritten && (round.lastWrites[slot] == nil || round.lastWrites[slot].value < hold.value) {
		round.lastWrites[slot] = hold
	}
}

func (round *lockRound) checkValue(reader, writer *lockHold, value uint64) {
	round.mu.Lock()
	defer round.mu.Unlock()
	if writer != nil && value < writer.value {
		round.deferredChecks = append(round.deferredChecks, func() {
			assert.False(round.t, writer.isSaved, "%s read %d after %s wrote %d", reader.description, value, writer.description, writer.value)
		})
	}
}

// runHold locks handle, reads and changes the guarded file, and unlocks with that change still buffered.
func (round *lockRound) runHold(ctx context.Context, locker *lockingClient, random *rand.Rand, handle, guarded *client.Handle, slotIndex int) {
	lock := client.Lock{Owner: random.Uint64(), Mode: client.LockModeExclusive}
	if slotIndex > 0 {
		lock.Kind, lock.Start, lock.End = client.LockKindRecord, uint64(slotIndex-1), uint64(slotIndex-1)
	}
	if random.IntN(4) == 0 {
		lock.Mode = client.LockModeShared
	}
	isBlocking, startTime := random.IntN(4) > 0, time.Now()
	if err := handle.SetLock(ctx, lock, isBlocking); !isBlocking && errors.Is(err, syscall.EAGAIN) || !locker.checkCall("lock", err) {
		return
	}
	slot, hold := lockSlot{handle.Inode(), slotIndex}, &lockHold{isExclusive: lock.Mode == client.LockModeExclusive}
	hold.description = fmt.Sprintf("the lock of %s on %v at %s", locker.host.Name, slot, time.Now().Format(time.StampMilli))
	lastWrite := round.beginHold(slot, hold, time.Since(startTime))
	buffer, offset := make([]byte, 8), int64(8*slotIndex)
	if _, err := guarded.ReadAt(ctx, buffer, offset); errors.Is(err, io.EOF) || locker.checkCall("read", err) {
		round.checkValue(hold, lastWrite, binary.BigEndian.Uint64(buffer))
	}
	time.Sleep(time.Duration([]int{0, 0, 1, 5, 20, 100, 240, 600}[random.IntN(8)]) * time.Millisecond)
	if faultTime := round.faultTime.Load(); faultTime != nil && startTime.Before(*faultTime) {
		// The lock outlives a takeover.
		time.Sleep(time.Until(faultTime.Add(2 * volume.LeaseTerm)))
	}
	hasWritten := hold.isExclusive && locker.checkCall("write", guarded.WriteAt(ctx, binary.BigEndian.AppendUint64(nil, hold.value), offset))
	round.endHold(slot, hold, hasWritten)
	lock.Mode = client.LockModeUnlock
	hold.isUnlocked = locker.checkCall("unlock", handle.SetLock(ctx, lock, false))
	time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
	hold.isSaved = locker.checkCall("close", guarded.Flush(ctx))
}

// listHeldSlots returns the locked slots of existing files.
func (round *lockRound) listHeldSlots() (held []existingSlot) {
	round.mu.Lock()
	defer round.mu.Unlock()
	for fileIndex, inode := range round.inodes {
		for slotIndex := range slotsPerFile {
			if len(round.holders[lockSlot{inode, slotIndex}]) > 0 {
				held = append(held, existingSlot{fileIndex, slotIndex})
			}
		}
	}
	return held
}

// pickSlot returns a slot of an existing file. If prefersHeld is set, it is a locked one, if there is any.
func (round *lockRound) pickSlot(random *rand.Rand, prefersHeld bool) existingSlot {
	if held := round.listHeldSlots(); prefersHeld && len(held) > 0 {
		return held[random.IntN(len(held))]
	}
	return existingSlot{random.IntN(lockFileCount), random.IntN(slotsPerFile)}
}

func (round *lockRound) lockExistingFile(ctx context.Context, locker *lockingClient, random *rand.Rand, slot existingSlot) {
	guarded, err := locker.OpenFile(ctx, round.getGuardedPath(slot.fileIndex, slot.slotIndex), os.O_RDWR, 0)
	if !locker.checkCall("open", err) {
		return
	}
	defer guarded.Handle().Release()
	if handle, _, err := locker.Inodes().Open(ctx, round.inodes[slot.fileIndex], os.O_RDWR); locker.checkCall("open", err) {
		defer handle.Release()
		round.runHold(ctx, locker, random, handle, guarded.Handle(), slot.slotIndex)
	}
}

// lockNewFile uses a name that changes twice a second, so that clients race to create it. The file guards itself.
func (round *lockRound) lockNewFile(ctx context.Context, locker *lockingClient, random *rand.Rand) {
	number := int(time.Since(round.startTime) / (500 * time.Millisecond))
	path := fmt.Sprint(round.directory, "/new-", number)
	file, err := locker.OpenFile(ctx, path, os.O_RDWR|os.O_CREATE, 0o644)
	if !locker.checkCall("create", err) {
		return
	}
	defer file.Handle().Release()
	round.runHold(ctx, locker, random, file.Handle(), file.Handle(), number%2)
	if random.IntN(3) == 0 {
		if err := locker.Remove(ctx, path); !errors.Is(err, syscall.ENOENT) {
			locker.checkCall("unlink", err)
		}
	}
}

// moveLockFile renames a locked file out of the delegated directory, or back, and then locks it.
func (round *lockRound) moveLockFile(ctx context.Context, mover *lockingClient, random *rand.Rand) {
	slot := round.pickSlot(random, true)
	paths := []string{fmt.Sprint(round.directory, "/", slot.fileIndex), fmt.Sprint(round.directory, "-data/", slot.fileIndex)}
	sourceIndex := random.IntN(2)
	if err := mover.Rename(ctx, paths[sourceIndex], paths[1-sourceIndex]); !errors.Is(err, syscall.ENOENT) {
		mover.checkCall("rename", err)
	}
	round.lockExistingFile(ctx, mover, random, slot)
}

func (round *lockRound) runWorker(locker *lockingClient, random *rand.Rand, isInOwnerRegion bool) {
	for !round.isStopped.Load() {
		ctx, cancel := context.WithTimeout(round.t.Context(), lockCallTimeout)
		switch choice := random.IntN(10); {
		case choice < 3 && isInOwnerRegion:
			round.lockNewFile(ctx, locker, random)
		case choice == 3:
			round.moveLockFile(ctx, locker, random)
		default:
			round.lockExistingFile(ctx, locker, random, round.pickSlot(random, !isInOwnerRegion))
		}
		cancel()
		time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
	}
}

// assignRegion hands directory to the region with the index assignedRegion.
func assignRegion(t *testing.T, cluster *testcluster.Cluster, directory client.Inode, assignedRegion uint32) error {
	pool := transport.NewPool(cluster.Admin().Endpoint, func() *clusterpb.ClusterMap { return nil })
	defer pool.Close()
	node := cluster.Node("east")
	if node == nil {
		node = cluster.Node("west")
	}
	request := &metapb.SetOwnerRequest{Inode: uint64(directory), AssignedRegion: &assignedRegion}
	ctx, cancel := context.WithTimeout(t.Context(), volume.SessionTerm)
	defer cancel()
	_, err := metapb.NewOwnershipClient(pool.Get(node.ID, transport.ClassMetadata)).SetOwner(ctx, request, grpc.WaitForReady(true))
	return err
}

// injectLockFault applies one fault, calls probe during it, and returns when it has ended. victims are the clients of west.
func injectLockFault(cluster *testcluster.Cluster, random *rand.Rand, victims []*lockingClient, probe func()) {
	duration := []time.Duration{500 * time.Millisecond, 2 * time.Second, 5 * time.Second, 5 * time.Second, volume.SessionTerm + 3*time.Second}[random.IntN(5)]
	var probes sync.WaitGroup
	defer probes.Wait()
	switch choice := random.IntN(8); choice {
	case 0:
		cluster.Stop("west")
		defer cluster.Start("west")
	case 1, 2, 3:
		region := []string{"west", "west", "east", "europe"}[random.IntN(4)]
		cluster.Kill(region)
		defer cluster.Start(region)
	default:
		target := "west"
		if choice > 5 {
			victims = victims[random.IntN(len(victims)):][:1]
			target = victims[0].host.Name
		}
		for _, victim := range victims {
			victim.mayExpire.Store(duration > volume.SessionTerm)
		}
		cluster.Partition(target)
		defer cluster.Heal(target)
	}
	probes.Go(probe)
	time.Sleep(duration)
}

func runLockRounds(t *testing.T, cluster *testcluster.Cluster, seed uint64) {
	const roundCount, westClientCount, workersPerClient = 3, 3, 2
	random := rand.New(rand.NewPCG(seed, 0))
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
	var lockers []*lockingClient
	for range westClientCount {
		lockers = append(lockers, connectLockingClient(t, cluster, "west"))
	}
	remote, prober := connectLockingClient(t, cluster, "east"), connectLockingClient(t, cluster, "east")
	contenders := slices.Concat(lockers, []*lockingClient{remote, remote, remote})
	lockCount, localCount := 0, 0
	for roundIndex := range roundCount {
		round := newLockRound(t, lockers[0], fmt.Sprint("round-", roundIndex))
		var workers sync.WaitGroup
		for _, locker := range slices.Repeat(lockers, workersPerClient) {
			workerRandom := newRandom()
			workers.Go(func() { round.runWorker(locker, workerRandom, true) })
		}
		faultDelay := 4*time.Second + time.Duration(random.IntN(1000))*time.Millisecond
		if remoteRandom := newRandom(); random.IntN(3) == 0 {
			workers.Go(func() {
				time.Sleep(faultDelay + time.Duration(remoteRandom.IntN(2000)-1000)*time.Millisecond)
				round.isUndisturbed.Store(false)
				round.runWorker(remote, remoteRandom, false)
			})
		}
		if delay, assignedRegion := time.Duration(random.IntN(8000))*time.Millisecond, uint32(random.IntN(volume.RegionCount)); random.IntN(3) == 0 {
			directory := prober.stat(round.directory).Inode
			workers.Go(func() {
				time.Sleep(2*time.Second + delay)
				round.isUndisturbed.Store(false)
				_ = assignRegion(t, cluster, directory, assignedRegion) // It fails if that region is down.
			})
		}
		time.Sleep(faultDelay)
		round.isUndisturbed.Store(false)
		round.faultTime.Store(new(time.Now()))
		for _, slot := range round.listHeldSlots() {
			contender, contenderRandom := contenders[random.IntN(len(contenders))], newRandom()
			workers.Go(func() {
				time.Sleep(time.Millisecond)
				ctx, cancel := context.WithTimeout(t.Context(), lockCallTimeout)
				defer cancel()
				round.lockExistingFile(ctx, contender, contenderRandom, slot)
			})
		}
		injectLockFault(cluster, random, lockers, func() {
			startTime := time.Now()
			assert.NoError(t, prober.WriteFile(t.Context(), round.directory+"/unlocked", []byte("probe"), 0o644))
			assert.Less(t, time.Since(startTime), 5*time.Second, "the write of a file that no process has locked")
		})
		time.Sleep(4 * time.Second)
		round.isStopped.Store(true)
		workers.Wait()
		cluster.WaitUntilHealthy()
		for _, locker := range lockers {
			waitUntil(t, "the client has a session", func() bool { return locker.WriteFile(t.Context(), round.directory+"/unlocked", nil, 0o644) == nil })
			locker.mayExpire.Store(false)
		}
		for _, check := range round.deferredChecks {
			check()
		}
		lockCount, localCount = lockCount+round.lockCount, localCount+round.localCount
	}
	t.Logf("%d of %d locks before the faults took no round trip", localCount, lockCount)
	require.Greater(t, localCount, lockCount/4)
}

func TestRandomLocalLocksUnderFaults(t *testing.T) {
	for seed := range *lockSeedCount {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) { runLockRounds(t, cluster, seed) })
		})
	}
}
