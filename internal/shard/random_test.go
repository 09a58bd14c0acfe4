package shard_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

var seedCount = flag.Uint64("seeds", 16, "number of random histories")

// randomHistory issues overlapping requests and faults on a few directories.
type randomHistory struct {
	*simulation
	random *rand.Rand
	// tops stay in the root. The remaining directories move between them.
	tops, directories []uint64
	calls             []*call
}

func pickRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func getDirectoryName(inode uint64) string { return fmt.Sprint("directory-", inode) }

func newRandomHistory(sim *simulation, seed uint64) *randomHistory {
	history := &randomHistory{simulation: sim, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range 2 * volume.RegionCount {
		sim.connectClient(volume.Region(index % volume.RegionCount))
	}
	for _, client := range sim.clients[:volume.RegionCount] {
		top := client.makeDirectory(root, getDirectoryName(sim.lastInode+1))
		history.tops = append(history.tops, top)
		history.directories = append(history.directories, top, client.makeDirectory(top, getDirectoryName(sim.lastInode+1)))
	}
	return history
}

func (history *randomHistory) newRead(directory uint64) *metapb.Request {
	name := pickRandom(history.random, fileNames)
	entry, _ := namespace.Lookup(history.getNewestNode().store, volume.InodeID(directory), name)
	switch choice := history.random.IntN(7); {
	case choice == 6:
		return history.newRevalidation(directory)
	case choice < 2:
		return newListing(directory, choice == 0)
	case choice == 2 && entry.Inode != 0:
		return newGetInode(entry.Inode)
	default:
		return newLookup(directory, name)
	}
}

func (history *randomHistory) newChange(directory uint64) *metapb.Request {
	store, name := history.getNewestNode().store, pickRandom(history.random, fileNames)
	entry, _ := namespace.Lookup(store, volume.InodeID(directory), name)
	switch choice := history.random.IntN(8); {
	case choice == 0 && !slices.Contains(history.tops, directory):
		parent, _ := namespace.GetParent(store, volume.InodeID(directory))
		return newMove(uint64(parent), pickRandom(history.random, history.tops), getDirectoryName(directory), directory, syscall.S_IFDIR)
	case choice == 1:
		return newBatch(history.newCreate(directory, name), history.newCreate(directory, pickRandom(history.random, fileNames)))
	case choice == 2 || entry.Inode == 0:
		request := history.newCreate(directory, name)
		request.GetOperation().GetNamespace().GetWrite().Create.IsExclusive = history.random.IntN(3) == 0
		return request
	case choice == 3:
		return newMove(directory, pickRandom(history.random, history.directories), name, entry.Inode, syscall.S_IFREG)
	case choice <= 5:
		return newUnlink(directory, name, entry.Inode)
	default:
		return newAppend(entry.Inode)
	}
}

// newRevalidation names facts that any client has seen, current or not.
func (history *randomHistory) newRevalidation(directory uint64) *metapb.Request {
	revalidate := &metapb.Revalidate{}
	for _, name := range fileNames {
		for _, seen := range history.getLastObservations(volume.NameKey(volume.InodeID(directory), name)) {
			revalidate.Names = append(revalidate.Names, &metapb.NameState{Directory: directory, Entry: &metapb.DirectoryEntry{Name: []byte(name), Inode: seen.value}})
			for _, inode := range history.getLastObservations(volume.InodeKey(volume.InodeID(seen.value))) {
				revalidate.Inodes = append(revalidate.Inodes, &metapb.InodeVersion{Inode: seen.value, Version: inode.value})
			}
		}
	}
	return &metapb.Request{Kind: &metapb.Request_Revalidate{Revalidate: revalidate}}
}

func (history *randomHistory) getLastObservations(key volume.Key) []observation {
	// A replica answers a revalidation on its own goroutine, which adds observations.
	synctest.Wait()
	observations := history.checker.observations[key]
	return observations[max(0, len(observations)-2):]
}

// startChange sends request. Some transactions become intents and some writes uploads, which a second operation completes.
func (history *randomHistory) startChange(client *modelClient, request *metapb.Request) {
	change, completion := request.GetOperation().GetNamespace(), &metapb.NamespaceOperation{}
	switch transaction, write := change.GetTransaction(), change.GetWrite(); {
	case history.random.IntN(3) > 0:
	case transaction != nil:
		completion = convertToIntent(transaction, uint64(client.session), client.lastSequence+1)
	case write != nil:
		completion = convertToUpload(write, uint64(client.session), client.lastSequence+1)
	}
	started := client.startRequest(request)
	history.calls = append(history.calls, started)
	started.onResponse = func() {
		if result := started.response.Result.GetNamespace(); completion.Kind != nil && result.GetErrno() == 0 {
			if confirm := completion.GetConfirmUpload(); confirm != nil {
				confirm.Inode = result.GetInode()
			}
			client.startRequest(newOperation(completion))
		}
	}
}

func (history *randomHistory) injectFault() {
	random, region := history.random, volume.Region(history.random.IntN(volume.RegionCount))
	member, client := history.nodes[region], pickRandom(random, history.clients)
	duration := pickRandom(random, []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second, 5 * time.Second})
	scheduleRecovery := func(run func()) { history.update(func() { history.scheduleLocked(duration, run) }) }
	switch choice := random.IntN(12); {
	case choice < 3:
		history.startHandoff(pickRandom(random, history.directories), region)
	case choice < 6:
		member.isApplyPaused = true
		scheduleRecovery(func() {
			if member.isApplyPaused = false; choice == 3 {
				history.installSnapshot(region)
			}
		})
	case choice < 8 && region != history.leader:
		history.setIsolated(region, true)
		scheduleRecovery(func() {
			history.setIsolated(region, false)
			member.replica.OnRoleChange(member.GetRole())
		})
	case choice == 8 && !member.isIsolated:
		history.electLeader(region)
	case choice == 9:
		history.restartNode(region)
	case choice == 10:
		client.attachTo(region)
	}
}

// runRound issues a burst of requests. Between bursts, subtrees become quiet enough to be leased whole.
func (history *randomHistory) runRound() {
	random := history.random
	for _, client := range history.clients {
		client.acknowledgementDelay = pickRandom(random, []time.Duration{0, 0, 0, 50 * time.Millisecond, 400 * time.Millisecond, never})
	}
	for range 30 {
		history.calls = append(history.calls, pickRandom(random, history.clients).startRequest(history.newRead(pickRandom(random, history.directories))))
		history.advanceTime(time.Duration(random.IntN(20)) * time.Millisecond)
	}
	directories := []uint64{pickRandom(random, history.directories), pickRandom(random, history.directories)}
	for range 40 {
		client, directory := pickRandom(random, history.clients), pickRandom(random, directories)
		switch choice := random.IntN(20); {
		case choice == 0:
			history.injectFault()
		case choice < 8:
			history.startChange(client, history.newChange(directory))
		default:
			history.calls = append(history.calls, client.startRequest(history.newRead(directory)))
		}
		history.advanceTime(time.Duration(random.IntN(60)) * time.Millisecond)
	}
	history.advanceTime(pickRandom(random, []time.Duration{0, time.Second, 4 * time.Second, 11 * time.Second}))
}

// requireAppendsAppliedOnce compares each file's size with the acknowledged appends, of one byte each.
func (history *randomHistory) requireAppendsAppliedOnce() {
	appendCounts := map[uint64]uint64{}
	for _, finished := range history.calls {
		change, result := finished.request.GetOperation().GetNamespace(), finished.response.Result.GetNamespace()
		results := result.GetResults()
		if change.GetWrite() != nil {
			results = append(results, result)
		}
		for _, written := range results {
			if written.Errno == 0 {
				appendCounts[written.Inode]++
			}
		}
	}
	require.NotEmpty(history.t, appendCounts)
	for inode, count := range appendCounts {
		attributes, _ := namespace.GetAttributes(history.getNewestNode().store, volume.InodeID(inode))
		require.Equal(history.t, count, attributes.GetSize(), "size of inode %d", inode)
	}
}

// requireQuietKeysBecomeCached checks that no combination of owners, leases and cool-downs keeps a region from caching.
func (history *randomHistory) requireQuietKeysBecomeCached() {
	for _, client := range history.clients {
		client.acknowledgementDelay = 0
	}
	history.advanceTime(2 * volume.LeaseTerm)
	for _, client := range history.clients {
		for _, directory := range history.directories {
			client.cacheName(directory, "a")
			client.cacheInode(directory)
		}
	}
}

func dumpStore(store kv.Reader) map[string]string {
	pairs := map[string]string{}
	store.Scan(nil, nil, func(key, value []byte) bool {
		pairs[string(key)] = string(value)
		return true
	})
	return pairs
}

// The checker runs on every response. The test adds that all requests finish, operations apply once and replicas agree.
func TestRandomHistoriesAreLinearizable(t *testing.T) {
	runRandomHistories(t, volume.RetentionAuto, func(*testing.T, *simulation) {})
}

func TestRandomHistoriesAreLinearizableWhileRetentionsChurn(t *testing.T) {
	runRandomHistories(t, volume.RetentionChurn, func(t *testing.T, sim *simulation) {
		require.Greater(t, sim.countEntries(func(entry *metapb.LogEntry) bool { return len(entry.GetRelinquish().GetKeptKeys()) > 0 }), 5)
	})
}

func runRandomHistories(t *testing.T, mode volume.RetentionMode, checkLog func(t *testing.T, sim *simulation)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSimulationInMode(t, mode, func(t *testing.T, sim *simulation) {
				history := newRandomHistory(sim, seed)
				for range 12 {
					history.runRound()
				}
				for _, pending := range history.calls {
					require.Equal(t, metapb.Status_STATUS_OK, sim.awaitResponse(pending).Status)
				}
				sim.waitUntil("the replicas are at one index", func() bool {
					return !slices.ContainsFunc(sim.nodes[:], func(member *node) bool { return member.appliedIndex != sim.nodes[east].appliedIndex })
				})
				for _, member := range sim.nodes {
					member.replica.Flush()
					require.Equal(t, dumpStore(sim.nodes[east].store), dumpStore(member.store), "state of region %d", member.region)
				}
				history.requireAppendsAppliedOnce()
				history.requireQuietKeysBecomeCached()
				require.Greater(t, sim.checker.leasedFactCount, 100)
				require.Greater(t, sim.checker.changeCount, 30)
				checkLog(t, sim)
			})
		})
	}
}
