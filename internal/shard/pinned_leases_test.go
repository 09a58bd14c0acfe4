package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// watchingClient has open files. Like a mount, it acknowledges a recall only when it has pinned their next leases.
type watchingClient struct {
	*modelClient
	// sizes holds the size of each file whose first watch has finished.
	sizes map[uint64]uint64
	// recallCount counts the recalled keys of those files, and maxWatchDuration is the longest time until a lease.
	recallCount      int
	maxWatchDuration time.Duration
}

func (sim *simulation) connectWatcher(region volume.Region) *watchingClient {
	watcher := &watchingClient{modelClient: sim.connectClient(region), sizes: map[uint64]uint64{}}
	watcher.onInvalidation = func(invalidation *metapb.Invalidation, acknowledge func()) {
		pendingCount := 1
		finishWatch := func() {
			if pendingCount--; pendingCount == 0 {
				acknowledge()
			}
		}
		for _, encoded := range invalidation.Keys {
			if key := encoded.Decode(); key.Kind == volume.KindInode && uint64(key.Inode) != root {
				watcher.recallCount++
				pendingCount++
				watcher.startWatch(uint64(key.Inode), time.Now(), finishWatch)
			}
		}
		finishWatch()
	}
	return watcher
}

func (watcher *watchingClient) startWatch(inode uint64, startTime time.Time, onLeased func()) {
	request := &metapb.Request{Kind: &metapb.Request_GetInode{GetInode: &metapb.GetInode{Inode: inode, IsWatch: true, IsPinned: true}}}
	watcher.startWithCallback(request, func(response *metapb.Response) {
		if len(response.Inodes) == 0 || !response.Inodes[0].IsLeased {
			watcher.startWatch(inode, startTime, onLeased)
			return
		}
		watcher.sizes[inode] = max(watcher.sizes[inode], response.Inodes[0].Attributes.Size)
		watcher.maxWatchDuration = max(watcher.maxWatchDuration, time.Since(startTime))
		onLeased()
	})
}

func (watcher *watchingClient) openFiles(inodes ...uint64) {
	pendingCount := len(inodes)
	for _, inode := range inodes {
		watcher.startWatch(inode, time.Now(), func() { pendingCount-- })
	}
	watcher.simulation.waitUntil("every file is watched", func() bool { return pendingCount == 0 })
}

// startWithCallback calls onResponse in a step after the response.
func (client *modelClient) startWithCallback(request *metapb.Request, onResponse func(*metapb.Response)) {
	current := client.startRequest(request)
	client.simulation.update(func() {
		if current.onResponse = func() { onResponse(current.response) }; current.response != nil {
			client.simulation.scheduleLocked(0, current.onResponse)
		}
	})
}

// ownWriter stands for the watcher itself, whose writes wait for none of its acknowledgements.
const ownWriter = volume.Region(volume.RegionCount)

func (sim *simulation) checkWatchBesideWriters(watcherRegion volume.Region, writerRegions []volume.Region) {
	t := sim.t
	watcher, file := sim.connectWatcher(watcherRegion), sim.connectClient(east).createFile(root, "log")
	savedCount, isStopped := uint64(0), false
	var appendRepeatedly func(writer *modelClient)
	appendRepeatedly = func(writer *modelClient) {
		writer.startWithCallback(newAppend(file), func(response *metapb.Response) {
			savedCount++
			if size, isOpen := watcher.sizes[file]; isOpen && writer != watcher.modelClient {
				assert.GreaterOrEqual(t, size, response.Inodes[0].Attributes.Size, "the watcher's size after a save")
			}
			if !isStopped {
				appendRepeatedly(writer)
			}
		})
	}
	for _, region := range writerRegions {
		writer := watcher.modelClient
		if region != ownWriter {
			writer = sim.connectClient(region)
		}
		for range 8 {
			appendRepeatedly(writer)
			sim.advanceTime(stepInterval)
		}
	}
	watcher.openFiles(file)
	sim.advanceTime(volume.LeaseTerm)
	isStopped = true
	sim.advanceTime(time.Second)
	require.Equal(t, 1+savedCount, watcher.sizes[file])
	require.Less(t, watcher.maxWatchDuration, time.Second)
}

func TestOverlappingWritesNeitherStarveNorBypassPinnedWatch(t *testing.T) {
	for watcherRegion := range volume.AllRegions.All() {
		for _, writerRegions := range [][]volume.Region{{ownWriter}, {east}, {west}, {ownWriter, west}, {east, west, europe}} {
			for leader := range volume.AllRegions.All() {
				t.Run(fmt.Sprintf("watcher %d, writers %v, leader %d", watcherRegion, writerRegions, leader), func(t *testing.T) {
					runSimulation(t, func(_ *testing.T, sim *simulation) {
						if leader != east {
							sim.electLeader(leader)
						}
						sim.checkWatchBesideWriters(watcherRegion, writerRegions)
					})
				})
			}
		}
	}
}

func (client *modelClient) createFiles(directory uint64, count int) (inodes []uint64) {
	const batchSize = 256
	for len(inodes) < count {
		var requests []*metapb.Request
		for range min(batchSize, count-len(inodes)) {
			requests = append(requests, client.simulation.newCreate(directory, fmt.Sprint("file", len(inodes))))
			inodes = append(inodes, client.simulation.lastInode)
		}
		batch := newBatch(requests...)
		batch.IsUncached = true
		client.execute(batch)
	}
	return inodes
}

func TestHandoffRecallsFewPinnedKeys(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		creator := sim.connectClient(east)
		directory := creator.makeDirectory(root, "data")
		files, watcher := creator.createFiles(directory, 3000), sim.connectWatcher(east)
		watcher.openFiles(files...)
		sim.advanceTime(time.Second)
		sim.handOff(directory, europe)
		sim.advanceTime(time.Second)
		require.Less(t, watcher.recallCount, 1024)
		creator.execute(newAppend(files[0]))
		require.EqualValues(t, 2, watcher.sizes[files[0]])
	})
}

func TestRegionKeepsPinnedKeysBeyondItsLimit(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const fileCount, batchSize = lease.MaxRegionLeaseCount + 2000, 4000
		creator, watcher := sim.connectClient(east), sim.connectWatcher(west)
		files := creator.createFiles(creator.makeDirectory(root, "data"), fileCount)
		for start := 1; start < fileCount; start += batchSize {
			watcher.openFiles(files[start:min(start+batchSize, fileCount)]...)
		}
		sim.advanceTime(time.Second)
		require.Zero(t, watcher.recallCount)
		sim.connectClient(west).cacheInode(files[0])
		creator.execute(newAppend(files[1]))
		require.EqualValues(t, 2, watcher.sizes[files[1]])
	})
}
