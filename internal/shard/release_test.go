package shard_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// In every test the checker also fails on a response that a usable cache contradicts.

const (
	// slowAcknowledgement is far above a round trip and below a lease term.
	slowAcknowledgement = time.Second
	// quietPeriod exceeds the time without writes after which a subtree is leased whole.
	quietPeriod = 4 * time.Second
	// maxUndelayedDuration allows a few round trips, and no wait for a slow client.
	maxUndelayedDuration = slowAcknowledgement / 2
)

func (sim *simulation) connectSlowClient(region volume.Region) *modelClient {
	client := sim.connectClient(region)
	client.acknowledgementDelay = slowAcknowledgement
	return client
}

func (sim *simulation) requireLease(region volume.Region, key volume.Key) {
	sim.t.Helper()
	state, _ := sim.loadState()
	require.True(sim.t, state.Leases.Get(key).Has(region), "region %d has no lease of %v", region, key)
}

// leaseSubtree has reader cache file under a lease of the subtree at top, and of nothing wider.
func (sim *simulation) leaseSubtree(writer, reader *modelClient, top, file uint64) {
	sim.t.Helper()
	sim.advanceTime(quietPeriod)
	writer.createFile(root, "c")
	sim.advanceTime(5 * oneWayDelay)
	reader.cacheInode(file)
	sim.requireLease(reader.region, volume.SubtreeKey(volume.InodeID(top)))
}

func TestWriteWaitsForEachKindOfHolder(t *testing.T) {
	// Each case makes reader a holder, and returns a change of what it holds.
	cases := map[string]func(sim *simulation, writer, reader *modelClient, directory, file uint64) *metapb.Request{
		"owner": func(sim *simulation, _, reader *modelClient, directory, file uint64) *metapb.Request {
			sim.handOff(directory, europe)
			reader.cacheInode(file)
			return newAppend(file)
		},
		"inode lease": func(sim *simulation, _, reader *modelClient, _, file uint64) *metapb.Request {
			reader.cacheInode(file)
			sim.requireLease(europe, volume.InodeKey(volume.InodeID(file)))
			return newAppend(file)
		},
		"lease of an absent name": func(sim *simulation, _, reader *modelClient, directory, _ uint64) *metapb.Request {
			reader.cacheName(directory, "b")
			sim.requireLease(europe, volume.NameKey(volume.InodeID(directory), "b"))
			return sim.newCreate(directory, "b")
		},
		"listing lease": func(sim *simulation, _, reader *modelClient, directory, _ uint64) *metapb.Request {
			reader.execute(newListing(directory, false))
			sim.requireLease(europe, volume.ListingKey(volume.InodeID(directory)))
			return sim.newCreate(directory, "b")
		},
		"subtree lease": func(sim *simulation, writer, reader *modelClient, directory, file uint64) *metapb.Request {
			sim.leaseSubtree(writer, reader, directory, file)
			return newAppend(file)
		},
	}
	for name, prepare := range cases {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				writer, reader := sim.connectClient(west), sim.connectSlowClient(europe)
				directory := writer.makeDirectory(root, "directory")
				file := writer.createFile(directory, "a")
				duration := writer.execute(prepare(sim, writer, reader, directory, file)).duration
				require.GreaterOrEqual(t, duration, slowAcknowledgement)
				require.Less(t, duration, slowAcknowledgement+maxUndelayedDuration, "the acknowledgement, not the lease, must end the wait")
			})
		})
	}
}

func TestReadOfUnreleasedChangeWaits(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, holder, reader := sim.connectClient(east), sim.connectSlowClient(europe), sim.connectClient(east)
		file := writer.createFile(root, "a")
		holder.cacheInode(file)
		writer.startRequest(newAppend(file))
		sim.advanceTime(5 * oneWayDelay)
		read := reader.execute(newGetInode(file))
		require.EqualValues(t, 2, read.response.Inodes[0].Attributes.Size)
		require.Greater(t, read.duration, maxUndelayedDuration)
	})
}

func TestLeaderConfirmsBeforeItApplies(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		owner, writer := sim.connectClient(east), sim.connectClient(west)
		file := owner.createFile(root, "a")
		sim.nodes[east].isApplyPaused = true
		leased := newAppend(file)
		leased.GetOperation().GetNamespace().GetWrite().Fence = &metapb.WriteFence{IsAppend: true}
		require.Less(t, writer.execute(leased).duration, 3*oneWayDelay)

		read := owner.startRequest(newGetInode(file))
		sim.advanceTime(maxUndelayedDuration)
		require.Nil(t, read.response, "the leader served a key that it had fenced")
		sim.nodes[east].isApplyPaused = false
		require.EqualValues(t, 2, sim.awaitResponse(read).Inodes[0].Attributes.Size)
	})
}

func TestDirectoryMoveIsNotConfirmedEarly(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		reader, writer := sim.connectClient(east), sim.connectClient(west)
		moved, target := reader.makeDirectory(root, "moved"), writer.makeDirectory(root, "target")
		file := reader.createFile(moved, "a")
		reader.cacheInode(file)
		sim.nodes[east].isApplyPaused = true
		writer.startRequest(newMove(root, target, "moved", moved, syscall.S_IFDIR))
		// The leader sets no read barrier on the keys of a batch.
		write := writer.startRequest(newBatch(newAppend(file)))
		sim.advanceTime(maxUndelayedDuration)
		require.Nil(t, write.response, "the previous owner still serves the file")
		sim.nodes[east].isApplyPaused = false
		sim.awaitResponse(write)
	})
}

func TestDirectoryMoveOutOfLeasedSubtreeRecallsItsContents(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, reader := sim.connectClient(east), sim.connectClient(europe)
		source := writer.makeDirectory(root, "source")
		moved := writer.makeDirectory(source, "moved")
		file := writer.createFile(moved, "a")
		sim.leaseSubtree(writer, reader, source, file)
		writer.execute(newMove(source, root, "moved", moved, syscall.S_IFDIR))
		require.False(t, reader.isCached(volume.InodeKey(volume.InodeID(file))))
	})
}

func TestListingWaitsForEveryUnreleasedName(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, slowReader, reader := sim.connectClient(east), sim.connectSlowClient(europe), sim.connectClient(europe)
		directory := writer.makeDirectory(root, "directory")
		slowReader.cacheName(directory, "a")
		reader.cacheName(directory, "b")
		writer.startRequest(sim.newCreate(directory, "a"))
		require.Less(t, writer.execute(sim.newCreate(directory, "b")).duration, maxUndelayedDuration)
		require.Greater(t, writer.execute(newListing(directory, false)).duration, maxUndelayedDuration)
	})
}

func TestOperationWaitsForNamesThatItOnlyObserves(t *testing.T) {
	newExclusiveCreate := func(sim *simulation, directory uint64) *metapb.Request {
		request := sim.newCreate(directory, "a")
		request.GetOperation().GetNamespace().GetWrite().Create.IsExclusive = true
		return request
	}
	cases := map[string]func(sim *simulation, directory uint64) *metapb.Request{
		"create that binds": func(sim *simulation, directory uint64) *metapb.Request { return sim.newCreate(directory, "a") },
		"exclusive create":  newExclusiveCreate,
		"batch": func(sim *simulation, directory uint64) *metapb.Request {
			return newBatch(newExclusiveCreate(sim, directory))
		},
		"rmdir": func(_ *simulation, directory uint64) *metapb.Request { return newUnlink(root, "directory", directory) },
	}
	for name, newRequest := range cases {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				first, second, reader := sim.connectClient(east), sim.connectClient(east), sim.connectSlowClient(europe)
				directory := first.makeDirectory(root, "directory")
				reader.cacheName(directory, "a")
				first.startRequest(sim.newCreate(directory, "a"))
				sim.awaitResponse(second.startRequest(newRequest(sim, directory)))
				require.False(t, reader.isCached(volume.NameKey(volume.InodeID(directory), "a")))
			})
		})
	}
}

func TestHandoffWaitsForClientsOfPreviousOwner(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		reader, writer := sim.connectSlowClient(east), sim.connectClient(west)
		directory := reader.makeDirectory(root, "directory")
		file := reader.createFile(directory, "a")
		sim.startHandoff(directory, west)
		sim.advanceTime(5 * oneWayDelay)
		require.Equal(t, west, sim.getOwner(file))
		require.Greater(t, writer.execute(newAppend(file)).duration, maxUndelayedDuration)
	})
}

func TestHandoffWaitsForRecallThatNoChangeCaused(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		creator, reader, writer := sim.connectClient(east), sim.connectSlowClient(east), sim.connectClient(west)
		directory := creator.makeDirectory(root, "directory")
		file := creator.createFile(directory, "a")
		reader.cacheInode(file)
		// The leader recalls the file when it appends the operation, which then fails.
		malformed := newAppend(file)
		malformed.GetOperation().GetNamespace().GetWrite().Appends[0].Length = 0
		require.EqualValues(t, syscall.EINVAL, sim.awaitResponse(writer.startRequest(malformed)).Result.Namespace.Errno)
		sim.startHandoff(directory, west)
		sim.advanceTime(5 * oneWayDelay)
		require.Greater(t, writer.execute(newAppend(file)).duration, maxUndelayedDuration)
	})
}

func TestSnapshotsConfirmNothingUntilTheirRecallsFinish(t *testing.T) {
	for name, snapshotCount := range map[string]int{"one snapshot": 1, "two snapshots": 2} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				writer, reader := sim.connectClient(east), sim.connectClient(europe)
				reader.acknowledgementDelay = never
				file := writer.createFile(root, "a")
				reader.cacheInode(file)
				write := writer.startRequest(newAppend(file))
				for range snapshotCount {
					sim.nodes[europe].isApplyPaused = true
					sim.advanceTime(2 * volume.LeaseRenewalInterval)
					sim.installSnapshot(europe)
					sim.nodes[europe].isApplyPaused = false
					sim.advanceTime(2 * volume.LeaseRenewalInterval)
				}
				sim.awaitResponse(write)
				require.False(t, reader.isCached(volume.InodeKey(volume.InodeID(file))))
			})
		})
	}
}

func TestUnresponsiveClientDelaysOnlyItsKeys(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, unresponsive, reader := sim.connectClient(west), sim.connectClient(europe), sim.connectClient(europe)
		unresponsive.acknowledgementDelay = never
		quietDirectory := writer.makeDirectory(root, "quiet")
		quietFile := writer.createFile(quietDirectory, "a")
		sim.leaseSubtree(writer, reader, quietDirectory, quietFile)
		heldFile, otherFile := writer.createFile(root, "a"), writer.createFile(root, "b")
		unresponsive.cacheInode(heldFile)
		reader.cacheInode(otherFile)

		delayed := writer.startRequest(newAppend(heldFile))
		require.Less(t, writer.execute(newAppend(otherFile)).duration, maxUndelayedDuration, "another file of the directory")
		require.Less(t, writer.execute(newAppend(quietFile)).duration, maxUndelayedDuration, "a file in another subtree")
		sim.awaitResponse(delayed)
		require.Greater(t, delayed.duration, slowAcknowledgement)
		require.LessOrEqual(t, delayed.duration, volume.LeaseTerm)
	})
}

func TestAbandonedStreamKeepsItsLeasesUnlessReturned(t *testing.T) {
	for name, isReturned := range map[string]bool{"abandoned": false, "returned": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				writer, reader := sim.connectClient(east), sim.connectClient(europe)
				file := writer.createFile(root, "a")
				reader.cacheInode(file)
				if isReturned {
					reader.cache = nil
					reader.attachment.Detach(true)
					synctest.Wait()
					reader.attachment = nil
				}
				reader.attachTo(west)
				require.Equal(t, isReturned, writer.execute(newAppend(file)).duration < maxUndelayedDuration)
			})
		})
	}
}
