package shard_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func TestIsolatedOwnerIsReplacedAndFailsBack(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		isolated, survivor := sim.connectClient(europe), sim.connectSlowClient(east)
		file := isolated.createFile(isolated.makeDirectory(root, "directory"), "a")
		require.Equal(t, europe, sim.getOwner(file))
		sim.setIsolated(europe, true)
		require.Zero(t, isolated.execute(newGetInode(file)).duration, "the owner reads locally within its lease")

		duration := survivor.execute(newAppend(file)).duration
		require.Greater(t, duration, volume.LeaseTerm-2*volume.LeaseRenewalInterval)
		require.Less(t, duration, volume.LeaseTerm+time.Second)
		require.Equal(t, east, sim.getOwner(file))
		require.Empty(t, isolated.getUsableFacts())
		require.True(t, isolated.attachment.Renew().IsStalled)
		read := isolated.startRequest(newGetInode(file))
		sim.advanceTime(volume.LeaseTerm)
		require.Nil(t, read.response, "a region served a read past its lease")

		sim.setIsolated(europe, false)
		require.EqualValues(t, 2, sim.awaitResponse(read).Inodes[0].Attributes.Size)
		survivor.cacheInode(file)
		sim.waitUntil("the subtree fails back", func() bool { return sim.getOwner(file) == europe })
		require.Greater(t, isolated.execute(newAppend(file)).duration, maxUndelayedDuration, "the acting owner's client still cached the file")
	})
}

func TestSubtreeOfAFailedRegionKeepsItsAssignedRegion(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(europe)
		file := client.createFile(client.makeDirectory(root, "directory"), "a")
		sim.setIsolated(europe, true)
		client.attachTo(east)
		for range 30 {
			for range 5 {
				client.execute(newAppend(file))
			}
			sim.nodes[east].replica.MigrateOwnership(t.Context(), east, nil)
		}
		require.Zero(t, sim.countEntries(func(entry *metapb.LogEntry) bool { return entry.GetCommand().GetSetRecord().GetRecord() != nil }))
		sim.setIsolated(europe, false)
		sim.waitUntil("the subtree fails back", func() bool { return sim.getOwner(file) == europe })
	})
}

func TestOwnerThatProposesButDoesNotApplyIsReplaced(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		stuck, survivor := sim.connectClient(europe), sim.connectClient(east)
		file := stuck.createFile(stuck.makeDirectory(root, "directory"), "a")
		require.Equal(t, europe, sim.getOwner(file))
		sim.nodes[europe].isApplyPaused = true
		require.Less(t, survivor.execute(newAppend(file)).duration, volume.LeaseTerm+time.Second)
		require.Equal(t, east, sim.getOwner(file))
	})
}

func TestRestartedReplicaWaitsForLeasesOfItsPredecessor(t *testing.T) {
	for name, writerRegion := range map[string]volume.Region{"local writer": europe, "remote writer": west} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				reader, writer := sim.connectClient(europe), sim.connectClient(writerRegion)
				file := reader.createFile(reader.makeDirectory(root, "directory"), "a")
				sim.restartNode(europe)
				require.True(t, reader.isCached(volume.InodeKey(volume.InodeID(file))))
				require.Greater(t, writer.execute(newAppend(file)).duration, 2*time.Second)
			})
		})
	}
}

func TestLeasesRunOutWhileRestartedReplicasApplyTheirLogs(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(europe)
		file := client.createFile(client.makeDirectory(root, "directory"), "a")
		for _, member := range sim.nodes {
			member.isApplyPaused = true
		}
		sim.advanceTime(2 * volume.LeaseRenewalInterval)
		for region := range volume.AllRegions.All() {
			sim.restartNode(region)
		}
		sim.advanceTime(volume.LeaseTerm + volume.LeaseMargin)
		for _, member := range sim.nodes {
			member.isApplyPaused = false
		}
		require.Less(t, client.execute(newAppend(file)).duration, time.Second)
		sim.advanceTime(time.Second)
		require.Equal(t, europe, sim.getOwner(file), "regions that start together fail back at once")
	})
}

func TestReleaseRegionLeaseEndsLeaseEarlyOnlyWithoutSubleases(t *testing.T) {
	for name, hasSublease := range map[string]bool{"no sublease": false, "sublease": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				reader, writer := sim.connectClient(europe), sim.connectClient(east)
				directory := writer.makeDirectory(root, "directory")
				file := writer.createFile(directory, "a")
				sim.handOff(directory, europe)
				if hasSublease {
					reader.cacheInode(file)
				}
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				startTime := time.Now()
				go sim.nodes[europe].replica.ReleaseRegionLease(ctx)
				sim.waitUntil("europe has resigned", func() bool { return sim.getOwner(file) != europe })
				require.Equal(t, hasSublease, time.Since(startTime) > maxUndelayedDuration)
				require.Empty(t, reader.getUsableFacts())
				require.Equal(t, metapb.Status_STATUS_UNAVAILABLE, sim.awaitResponse(reader.startRequest(newGetInode(file))).Status)
			})
		})
	}
}

func TestElectionExpiresNoRegion(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		for _, leader := range []volume.Region{west, europe, east} {
			sim.electLeader(leader)
			sim.advanceTime(2 * volume.LeaseTerm)
		}
		require.Zero(t, sim.countEntries(func(entry *metapb.LogEntry) bool { return entry.GetExpire() != nil }))
	})
}
