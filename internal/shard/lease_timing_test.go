package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

// The other regions time a lease from when they apply its renewal, which can be long before its holder does.
func TestRegionLeaseIsCountedFromTheSendTimeOfItsRenewal(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		isolated, survivor := sim.connectClient(europe), sim.connectClient(east)
		file := isolated.createFile(isolated.makeDirectory(root, "directory"), "a")
		require.Equal(t, europe, sim.getOwner(file))

		sim.nodes[europe].isApplyPaused = true
		sim.advanceTime(2 * volume.LeaseRenewalInterval)
		lastSendTime := time.Now()
		sim.setIsolated(europe, true)
		sim.advanceTime(volume.LeaseTerm / 2)
		// The commit of the renewal arrives late, and nothing leaves europe.
		sim.nodes[europe].isApplyPaused = false
		sim.setIsolated(europe, false)
		sim.nodes[europe].applyCommitted()
		sim.setIsolated(europe, true)

		remaining := time.Duration(isolated.attachment.Renew().GetDurationNanoseconds())
		require.Positive(t, remaining)
		require.LessOrEqual(t, remaining, volume.LeaseTerm-time.Since(lastSendTime))

		survivor.execute(newAppend(file))
		read := isolated.startRequest(newGetInode(file))
		sim.advanceTime(volume.LeaseTerm)
		require.Nil(t, read.response, "europe answered a read after another region had changed the file")
	})
}
