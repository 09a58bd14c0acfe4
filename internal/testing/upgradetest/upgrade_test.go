package upgradetest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/volume"
)

// east is the hub.
const east, west, europe = "east-node-0", "west-node-0", "europe-node-0"

var poller = poll.Poller{Interval: 200 * time.Millisecond, Timeout: time.Minute}

type session struct {
	ID               uint64                `json:"session"`
	Mount            string                `json:"mount"`
	SupportedVersion volume.ClusterVersion `json:"supported_cluster_version"`
}

// listSessions waits until the version of every session is known, which needs nodes of the new build.
func (cluster *mixedCluster) listSessions() (sessions []session) {
	poller.WaitUntil(cluster.t, "every session has a version", func() bool {
		sessions = nil
		cluster.decodeOutput(&sessions, "sessions")
		for _, listed := range sessions {
			if listed.SupportedVersion == 0 {
				return false
			}
		}
		return true
	})
	return sessions
}

// rebuildNode wipes a node, and requires that it installs Raft snapshots.
func (cluster *mixedCluster) rebuildNode(name, build string) {
	cluster.t.Helper()
	earlierLog := cluster.readLog(name)
	cluster.restartNode(devcluster.Wipe, name, build)
	require.Contains(cluster.t, strings.TrimPrefix(cluster.readLog(name), earlierLog), "installed snapshot")
}

func (cluster *mixedCluster) upgradeAndFinalize() {
	for _, name := range []string{west, europe, east} {
		cluster.restartNode(devcluster.Stop, name, cluster.newBuild)
	}
	cluster.Run("upgrade", "finalize")
}

func (cluster *mixedCluster) requireFinalizationError(expected string) {
	cluster.t.Helper()
	output, err := cluster.runBuild(cluster.newBuild, "upgrade", "finalize")
	require.Error(cluster.t, err, output)
	require.Contains(cluster.t, output, expected)
}

func TestRollingUpgradeAndRollbackFailNoCall(t *testing.T) {
	cluster := startMixedCluster(t)
	oldBuild, newBuild := cluster.oldBuild, cluster.newBuild
	requireLocksHeld, stopAndCheckLoad := cluster.holdLocks(), cluster.startLoad()
	rollNodes := func(build string, names ...string) {
		for _, name := range names {
			cluster.restartNode(devcluster.Stop, name, build)
			requireLocksHeld()
		}
	}

	// The first node of each direction is also rebuilt, from snapshots of the other build.
	rollNodes(newBuild, west)
	cluster.requireConsistency(newBuild, oldVersion)
	cluster.rebuildNode(west, newBuild)
	rollNodes(newBuild, east)
	cluster.requireFinalizationError("is not supported by the build of " + europe)
	cluster.requireConsistency(oldBuild, oldVersion)
	rollNodes(newBuild, europe)
	require.Contains(t, cluster.Run("status"), "finalization is pending")
	sessions := cluster.listSessions()
	require.Len(t, sessions, len(cluster.Mounts))
	for _, listed := range sessions {
		require.Equal(t, listed.Mount == newMountName, listed.SupportedVersion == newVersion, "%+v", listed)
	}

	rollNodes(oldBuild, europe)
	cluster.requireConsistency(newBuild, oldVersion)
	cluster.rebuildNode(europe, oldBuild)
	rollNodes(oldBuild, east, west)
	cluster.requireConsistency(oldBuild, oldVersion)

	rollNodes(newBuild, east, europe)
	cluster.Fault(devcluster.Stop, west)
	cluster.requireFinalizationError("the version of " + west + " is unknown")
	rollNodes(newBuild, west)
	require.Contains(t, cluster.Run("upgrade", "finalize"), fmt.Sprintf("Cluster version %d is active", newVersion))
	requireLocksHeld()

	cluster.setBuilds(west, oldBuild)
	cluster.Fault(devcluster.Stop, west)
	err := devcluster.Fault(t.Context(), cluster.Directory, devcluster.Start, west)
	require.ErrorContains(t, err, fmt.Sprintf("has format version %d", newVersion))
	rollNodes(newBuild, west)
	cluster.requireConsistency(oldBuild, newVersion)
	stopAndCheckLoad()
	requireLocksHeld()
	require.Equal(t, sessions, cluster.listSessions())
}

func TestMixedClusterKeepsEveryPromiseUnderFaults(t *testing.T) {
	cluster := startMixedCluster(t)
	cluster.restartNode(devcluster.Stop, west, cluster.newBuild)
	// Each restart by a fault changes the node's build.
	cluster.setBuilds(west, cluster.oldBuild, cluster.newBuild)
	cluster.setBuilds(east, cluster.newBuild, cluster.oldBuild)
	cluster.setBuilds(europe, cluster.newBuild, cluster.oldBuild)
	cluster.verifyUnderFaults(6*time.Second, "kill-node", "stop-node", "wipe", "partition-region", "handoff")
	cluster.requireConsistency(cluster.newBuild, oldVersion)
}

func TestOldMountsKeepEveryPromiseUnderFaultsAfterFinalization(t *testing.T) {
	cluster := startMixedCluster(t)
	cluster.upgradeAndFinalize()
	cluster.verifyUnderFaults(volume.SessionTerm*3/2, "partition-mount", "pause-mount", "kill-mount")
	cluster.requireConsistency(cluster.newBuild, newVersion)
}

// An empty disk has no format version, so nothing keeps the old build from starting on it.
func TestOldBuildOnAnEmptyDiskIsReportedAfterFinalization(t *testing.T) {
	cluster := startMixedCluster(t)
	requireLocksHeld := cluster.holdLocks()
	cluster.upgradeAndFinalize()
	cluster.setBuilds(west, cluster.oldBuild)
	cluster.Fault(devcluster.Wipe, west)
	cluster.Fault(devcluster.Start, west)
	poller.WaitUntil(t, "the old build meets the new version", func() bool {
		return strings.Contains(cluster.readLog(west), fmt.Sprintf("cluster version %d needs a newer build", newVersion))
	})
	// The node exits at a snapshot, and only stops the replica at a log entry.
	require.Regexp(t, "(?s)DEGRADED.*"+west+": (unreachable|its build does not support)", cluster.Run("status"))
	requireLocksHeld()
	require.Equal(t, newVersion, cluster.restartNode(devcluster.Stop, west, cluster.newBuild).ClusterVersion)
	requireLocksHeld()
	cluster.Run("node", "compare")
	cluster.Run("fsck")
}
