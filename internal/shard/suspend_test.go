package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/volume"
)

func TestSuspendedTimeCountsAgainstTheRegionLease(t *testing.T) {
	runSimulationAlone(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(europe)
		file := client.createFile(client.makeDirectory(root, "directory"), "a")
		require.Zero(t, client.execute(newGetInode(file)).duration, "the owner reads locally within its lease")
		client.attachment.Renew()
		sim.setIsolated(europe, true)
		sim.advanceTime(time.Millisecond)
		defer suspend.Inject(time.Second)()
		remaining := time.Duration(client.attachment.Renew().DurationNanoseconds)
		require.Positive(t, remaining)
		require.LessOrEqual(t, remaining, volume.LeaseTerm-time.Second)

		defer suspend.Inject(volume.LeaseTerm)()
		require.Zero(t, client.attachment.Renew().DurationNanoseconds)
		read := client.startRequest(newGetInode(file))
		sim.advanceTime(time.Second)
		require.Nil(t, read.response, "a region served a read past its lease")
		sim.setIsolated(europe, false)
		sim.awaitResponse(read)
	})
}
