package shard_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// startAppends starts count appends whose responses carry no facts for the checker to compare.
func (client *modelClient) startAppends(inode uint64, count int) (calls []*call) {
	for range count {
		calls = append(calls, client.startRequest(newBatch(newAppend(inode))))
	}
	return calls
}

// awaitIndexes returns the log index at which each operation applied.
func (sim *simulation) awaitIndexes(calls []*call) (indexes []uint64) {
	for _, current := range calls {
		require.Equal(sim.t, metapb.Status_STATUS_OK, sim.awaitResponse(current).Status)
		indexes = append(indexes, current.response.Result.Index)
	}
	return indexes
}

func isExpiry(entry *metapb.LogEntry) bool { return entry.GetExpire() != nil }

func TestBurstIsQueuedInOrderAndDelaysNoOtherClient(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const burstCount = 8000
		bulk, other := sim.connectClient(west), sim.connectClient(west)
		file := bulk.createFile(root, "a")
		entryCount := sim.countEntries(isOperation)
		burst := bulk.startAppends(file, burstCount)
		single := other.startAppends(file, 1)[0]
		require.Equal(t, metapb.Status_STATUS_OK, sim.awaitResponse(single).Status)

		indexes := sim.awaitIndexes(burst)
		require.True(t, slices.IsSorted(indexes))
		require.Less(t, single.response.Result.Index, indexes[burstCount/2])
		require.Equal(t, entryCount+burstCount+1, sim.countEntries(isOperation), "no operation is proposed twice")
	})
}

// overloadSlowReplicas offers 3,200 entries per second from region for 8 s, of which the slow replicas apply 1,000.
func (sim *simulation) overloadSlowReplicas(region volume.Region, slowRegions ...volume.Region) (completedCount int) {
	writer := sim.connectClient(region)
	file := writer.createFile(root, "a")
	for _, slowRegion := range slowRegions {
		sim.update(func() { sim.nodes[slowRegion].maxBatchCount = 5 })
	}
	var calls []*call
	for range 8 * time.Second / stepInterval {
		calls = append(calls, writer.startAppends(file, 16)...)
		sim.runStep()
	}
	return len(slices.DeleteFunc(calls, func(current *call) bool { return current.response.GetResult() == nil }))
}

func TestSlowReplicasKeepTheirLeasesUnderOverload(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		require.Greater(t, sim.overloadSlowReplicas(west, east, europe), 7000, "goodput holds")
		require.Zero(t, sim.countEntries(isExpiry))
	})
}

func TestOnlySlowReplicaReleasesItsLeaseUnderOverload(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		require.Greater(t, sim.overloadSlowReplicas(west, europe), 20_000, "the shard is not bound by the slow replica")
		require.Zero(t, sim.countEntries(func(entry *metapb.LogEntry) bool {
			return isExpiry(entry) && (entry.Region != uint32(europe) || entry.GetExpire().Region != uint32(europe))
		}), "a lease ran out")
	})
}

func TestRestartedReplicaJoinsOnlyOnceItHasCaughtUp(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer := sim.connectClient(west)
		file := writer.createFile(root, "a")
		sim.setIsolated(europe, true)
		sim.waitUntil("europe has expired", func() bool { return sim.countEntries(isExpiry) > 0 })
		sim.awaitIndexes(writer.startAppends(file, 5000))
		sim.update(func() { sim.nodes[europe].maxBatchCount = 5 })
		sim.restartNode(europe)
		sim.setIsolated(europe, false)
		sim.advanceTime(8 * time.Second)
		state, _ := sim.loadState()
		require.True(t, state.Regions.Get(europe).IsActive)
		require.EqualValues(t, 2, state.Regions.Get(europe).Generation, "europe joined, expired and joined again")
	})
}

func TestRequestsDoNotWaitForABusyReplica(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(east)
		file := client.createFile(root, "a")
		var calls []*call
		require.NoError(t, sim.nodes[east].replica.View(func(kv.Reader) { calls = client.startAppends(file, 100) }))
		calls = append(calls, client.startAppends(file, 100)...)
		require.True(t, slices.IsSorted(sim.awaitIndexes(calls)))
	})
}

func TestAcknowledgementReachesABusyReplica(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		reader, writer := sim.connectSlowClient(east), sim.connectClient(west)
		file := writer.createFile(root, "a")
		reader.cacheInode(file)
		write := writer.startRequest(newAppend(file))
		sim.advanceTime(slowAcknowledgement / 4)
		require.Nil(t, write.response)

		// The invalidation has the last ID of the reader's stream.
		sim.update(func() { reader.retained = nil })
		require.NoError(t, sim.nodes[east].replica.View(func(kv.Reader) { reader.attachment.Acknowledge([]uint64{reader.lastID}) }))
		sim.awaitResponse(write)
		require.Less(t, write.duration, maxUndelayedDuration)
	})
}

func TestQueuedLookupsYieldToOtherCallsWithoutStarving(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const callCount, callsPerLookup = 80, 8
		client := sim.connectClient(east)
		file := client.createFile(root, "a")
		var answered []*call
		startCalls := func(newRequest func() *metapb.Request) {
			for range callCount {
				started := client.startRequest(newRequest())
				started.onResponse = func() { answered = append(answered, started) }
			}
		}
		require.NoError(t, sim.nodes[east].replica.View(func(kv.Reader) {
			startCalls(func() *metapb.Request { return newLookup(root, "a") })
			startCalls(func() *metapb.Request { return newGetInode(file) })
		}))
		sim.waitUntil("all calls are answered", func() bool { return len(answered) == 2*callCount })
		earlyLookups := slices.DeleteFunc(answered[:callCount], func(current *call) bool { return current.request.GetLookup() == nil })
		require.InDelta(t, callCount/(callsPerLookup+1), len(earlyLookups), 1)
	})
}

func TestLocksWaitWhileTheirClientsWritesAwaitAdmission(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const lockCount, waitingCount = 40, 80
		directory, file, busy, idle := sim.delegateDirectory(t)
		var files []uint64
		for index := range lockCount + 1 {
			files = append(files, busy.createFile(directory, strconv.Itoa(index)))
		}
		sim.advanceTime(4 * oneWayDelay)
		sim.nodes[west].isApplyPaused = true
		writes := busy.startAppends(file, maxWindowEntryCount+waitingCount)
		var locks []*call
		for _, locked := range files[:lockCount] {
			locks = append(locks, busy.startRequest(newLockLeaseRequest(locked)))
		}
		require.NotZero(t, idle.execute(newLockLeaseRequest(files[lockCount])).response.WriteLease.LockEnrollment)
		sim.advanceTime(4 * oneWayDelay)
		require.Zero(t, countAnswered(locks))

		sim.update(func() { sim.nodes[west].isApplyPaused, sim.nodes[west].maxBatchCount = false, waitingCount/2 })
		sim.runStep()
		require.InDelta(t, waitingCount/2/8, countAnswered(locks), 1, "one lock follows 8 admitted writes")
		sim.awaitIndexes(writes)
		for _, lock := range locks {
			require.NotZero(t, sim.awaitResponse(lock).WriteLease.LockEnrollment)
		}
	})
}

func TestLocksAreNotHeldLongerInABacklog(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const clientCount, updateCount, stepsPerUpdate = 20, 300, 2
		directory, _, _, _ := sim.delegateDirectory(t)
		files := map[*modelClient][]uint64{}
		for range clientCount {
			client := sim.connectClient(west)
			require.NotZero(t, client.enroll(directory))
			var creates []*metapb.Request
			for range updateCount + 1 {
				creates = append(creates, sim.newCreate(directory, fmt.Sprint(sim.lastInode)))
				files[client] = append(files[client], sim.lastInode)
			}
			client.execute(newBatch(creates...))
		}
		// The replicas apply 1,000 entries per second, and are offered 2,000 updates.
		for _, member := range sim.nodes {
			sim.update(func() { member.maxBatchCount = 5 })
		}
		var holdTimes []time.Duration
		startUpdate := func(client *modelClient, locked uint64) {
			lock := client.startRequest(newLockLeaseRequest(locked))
			startWrite := func() {
				write := client.startAppends(files[client][updateCount], 1)[0]
				write.onResponse = func() {
					holdTimes = append(holdTimes, write.duration)
					client.attachment.Acknowledge([]uint64{lock.response.WriteLease.Id})
				}
			}
			if synctest.Wait(); lock.response != nil {
				startWrite()
			} else {
				lock.onResponse = startWrite
			}
		}
		for index := range updateCount {
			for _, client := range sim.clients[len(sim.clients)-clientCount:] {
				startUpdate(client, files[client][index])
			}
			sim.advanceTime(stepsPerUpdate * stepInterval)
		}
		sim.waitUntil("all updates have ended", func() bool { return len(holdTimes) == clientCount*updateCount })
		require.Less(t, slices.Max(holdTimes), 1500*time.Millisecond, "the backlog reaches 3 s of virtual time")
	})
}
