package mount_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The loser of a claim holds the lock of the target's directory until the winner is released, which would wait for that timeout.
func TestTargetOfARenameGetsNoTimeout(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.makeDirectories(t, "cur")
		writeFile(t, cluster.east+"/job", nil)
		countLookups := func(path string) int {
			getStatus(t, cluster.west+"/cur")
			initialCount := cluster.countRequests(t, "lookup")
			require.False(t, isPresent(path))
			return cluster.countRequests(t, "lookup") - initialCount
		}
		probeCount := 0
		waitUntil(t, "the first lookup of an absent name gets a timeout", func() bool {
			probeCount++
			probe := fmt.Sprint(cluster.west, "/cur/probe-", probeCount)
			return !isPresent(probe) && countLookups(probe) == 0
		})
		// The kernel refuses this call after its lookups, so that no RENAME ends the timeout.
		require.ErrorIs(t, unix.Rename(cluster.west+"/job/", cluster.west+"/cur/job"), unix.ENOTDIR)
		require.NotZero(t, countLookups(cluster.west+"/cur/job"))
	})
}
