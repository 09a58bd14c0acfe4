package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

// slowApplyLag is too short for the region lease to expire.
const slowApplyLag = 700 * time.Millisecond

func (sim *simulation) isRegionActive(region volume.Region) bool {
	state, _ := sim.loadState()
	return state.Regions.Get(region).IsActive
}

// startLoad makes east append to a file of its own ten times a second, because replicas exchange no reports on an idle shard.
func (sim *simulation) startLoad() {
	client := sim.connectClient(east)
	file := client.createFile(client.makeDirectory(root, "load"), "a")
	var appendPeriodically func()
	appendPeriodically = func() {
		client.startRequest(newAppend(file))
		sim.update(func() { sim.scheduleLocked(100*time.Millisecond, appendPeriodically) })
	}
	appendPeriodically()
}

func TestSlowReplicaHoldsNobodyAndReturns(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		sim.startLoad()
		own, other := sim.connectClient(europe), sim.connectClient(east)
		file := own.createFile(own.makeDirectory(root, "directory"), "a")
		own.cacheInode(file)
		sim.nodes[europe].applyLag = slowApplyLag
		sim.waitUntil("the slow replica has released its lease", func() bool { return !sim.isRegionActive(europe) })
		require.Nil(t, own.attachment.Renew(), "its clients must use another region")
		require.Empty(t, own.getUsableFacts())
		sim.advanceTime(10 * time.Second)
		require.False(t, sim.isRegionActive(europe), "it returned while it was still slow")
		require.Less(t, other.execute(newAppend(file)).duration, maxUndelayedDuration)
		sim.nodes[europe].applyLag = 0
		sim.advanceTime(time.Second)
		sim.nodes[europe].applyLag = time.Minute
		sim.advanceTime(10 * time.Second)
		require.Nil(t, own.attachment.Renew(), "it relied on a lag that it had measured before it fell behind again")

		sim.nodes[europe].applyLag = 0
		sim.waitUntil("the subtree fails back", func() bool { return sim.getOwner(file) == europe })
		require.EqualValues(t, 2, own.execute(newGetInode(file)).response.Inodes[0].Attributes.Size)
	})
}

func TestTwoSlowReplicasKeepServing(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		sim.startLoad()
		clients := []*modelClient{sim.connectClient(west), sim.connectClient(europe)}
		sim.nodes[west].applyLag, sim.nodes[europe].applyLag = slowApplyLag, slowApplyLag
		for range 100 {
			sim.advanceTime(100 * time.Millisecond)
			for _, client := range clients {
				require.NotNil(t, client.attachment.Renew())
			}
		}
	})
}

func TestSlowReplicaServesWhenNoOtherDoes(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		sim.startLoad()
		client := sim.connectClient(europe)
		sim.nodes[europe].applyLag = slowApplyLag
		sim.waitUntil("the slow replica stops serving", func() bool { return client.attachment.Renew() == nil })
		sim.nodes[east].isApplyPaused, sim.nodes[west].isApplyPaused = true, true
		sim.waitUntil("it serves again", func() bool { return client.attachment.Renew() != nil })
	})
}
