package shard_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/shard/shardstate/lock"
	"github.com/kivane/kivo/internal/volume"
)

func (client *modelClient) executeLock(operation *metapb.LockOperation) *metapb.LockResult {
	request := &metapb.Request{Kind: &metapb.Request_Operation{Operation: &metapb.Operation{Kind: &metapb.Operation_Lock{Lock: operation}}}}
	return client.execute(request).response.GetResult().GetLock()
}

// enroll takes a logged lock on a new file of directory, and returns the enrollment's index.
func (client *modelClient) enroll(directory uint64) uint64 {
	inode, request := client.createFile(directory, client.String()), &metapb.LockRequest{Id: 1, Range: lockrange.WholeFile(lockrange.Exclusive).Encode()}
	return client.executeLock(&metapb.LockOperation{Inode: inode, MayEnroll: true, Requests: []*metapb.LockRequest{request}}).GetEnrollmentIndex()
}

func newLockLeaseRequest(inode uint64) *metapb.Request {
	request := newWriteLeaseRequest(inode, "")
	request.GetAcquireWriteLease().LockKind = metapb.LockKind_LOCK_KIND_FLOCK.Enum()
	return request
}

// delegateDirectory returns a file in a directory that is delegated to west, and two enrolled clients.
func (sim *simulation) delegateDirectory(t *testing.T) (directory, file uint64, first, second *modelClient) {
	first, second = sim.connectClient(west), sim.connectClient(west)
	directory = first.makeDirectory(root, "delegated")
	sim.handOff(directory, west)
	require.NotZero(t, first.enroll(directory))
	require.NotZero(t, second.enroll(directory))
	return directory, first.createFile(directory, "file"), first, second
}

func TestWithdrawalKeepsTheWriteLeaseThatItsClientStillUses(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		_, file, holder, other := sim.delegateDirectory(t)
		held := holder.execute(newLockLeaseRequest(file)).response.WriteLease
		require.NotZero(t, held.LockEnrollment)
		holder.executeLock(&metapb.LockOperation{IsWithdrawal: true})

		acquired := other.startRequest(newWriteLeaseRequest(file, ""))
		sim.advanceTime(6 * oneWayDelay)
		require.Nil(t, acquired.response, "two sessions have the exclusive lease")
		holder.attachment.Acknowledge([]uint64{held.Id})
		require.NotZero(t, sim.awaitResponse(acquired).WriteLease.Id)
	})
}

func TestReplicaWithoutItsRegionLeaseGrantsNoLocks(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		_, file, holder, waiter := sim.delegateDirectory(t)
		held := holder.execute(newLockLeaseRequest(file)).response.WriteLease
		require.NotZero(t, held.LockEnrollment)
		waiting := waiter.startRequest(newLockLeaseRequest(file))
		sim.advanceTime(oneWayDelay)
		sim.setIsolated(west, true)
		// The holder may have claimed the lock through another replica by now.
		sim.advanceTime(2 * volume.LeaseTerm)
		holder.attachment.Acknowledge([]uint64{held.Id})
		require.Zero(t, sim.awaitResponse(waiting).WriteLease.LockEnrollment)
	})
}

// A client withdraws when its epoch changes. Until then the directory is frozen.
func TestSnapshotThatCoversTheOwnExpiryEndsEveryEpoch(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		directory, _, _, _ := sim.delegateDirectory(t)
		// This client has no sublease, whose recall would end its epoch too.
		idle := sim.connectClient(west)
		epoch := idle.attachment.Renew().Epoch
		sim.setIsolated(west, true)
		sim.waitUntil("the directory is frozen", func() bool {
			state, _ := sim.loadState()
			status, _ := state.Delegations.GetStatus(volume.InodeID(directory))
			return status == lock.Frozen
		})
		sim.installSnapshot(west)
		require.NotEqual(t, epoch, idle.attachment.Renew().Epoch)
	})
}

func TestMalformedLockRequestsAreRefused(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(east)
		file := client.createFile(root, "file")
		result := client.executeLock(&metapb.LockOperation{Inode: file, MayEnroll: true, Requests: []*metapb.LockRequest{{Id: 1}}})
		require.Contains(t, result.Error, "no mode")
		require.False(t, result.IsEnrolled)
		for _, kind := range []metapb.LockKind{metapb.LockKind_LOCK_KIND_MAPPING, 256} {
			request := newLockLeaseRequest(file)
			request.GetAcquireWriteLease().LockKind = &kind
			require.Nil(t, sim.awaitResponse(client.startRequest(request)).WriteLease, kind)
		}
	})
}

func TestIdleDelegationsShareTheirYields(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const directoryCount = 20
		parent, _, client, _ := sim.delegateDirectory(t)
		startTime := time.Now()
		for index := range directoryCount {
			require.NotZero(t, client.enroll(client.makeDirectory(parent, fmt.Sprint(index))))
		}
		// The replica searches for idle scopes once per second.
		maxEntryCount := int(time.Since(startTime)/time.Second) + 2
		require.Less(t, maxEntryCount, directoryCount/2)
		sim.advanceTime(time.Minute + 2*time.Second)
		state, _ := sim.loadState()
		require.Empty(t, maps.Collect(state.Delegations.All()))
		require.LessOrEqual(t, sim.countEntries(func(entry *metapb.LogEntry) bool { return entry.GetYieldLocks() != nil }), maxEntryCount)
	})
}
