package health

import (
	"fmt"

	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/volume"
)

// getHighestVersion returns the highest cluster version that a node of the current history reports of a log, or 0.
func getHighestVersion(results map[volume.NodeID]*result) (highest volume.ClusterVersion) {
	for _, outcome := range results {
		if outcome.isExcluded {
			continue
		}
		// A node reports BaseClusterVersion until it learns the active version.
		if active := volume.ClusterVersion(outcome.report.GetActiveVersion()); active > volume.BaseClusterVersion {
			highest = max(highest, active)
		}
		for _, section := range outcome.report.GetSections() {
			highest = max(highest, volume.ClusterVersion(section.GetClusterVersion()))
		}
	}
	return highest
}

func (node *Node) setVersions(report *statuspb.Report) {
	node.Version = report.GetVersion()
	node.SupportedVersion = max(volume.ClusterVersion(report.GetSupportedVersion()), volume.BaseClusterVersion)
	node.ActiveVersion = max(volume.ClusterVersion(report.GetActiveVersion()), volume.BaseClusterVersion)
}

// addVersionMessages reports the nodes that lag behind logVersion, and an upgrade that is not finalized.
func (cluster *Status) addVersionMessages(logVersion volume.ClusterVersion) {
	var newest volume.ClusterVersion
	nodeCounts := map[volume.ClusterVersion]int{}
	for _, node := range cluster.Nodes {
		newest = max(newest, node.SupportedVersion)
		nodeCounts[node.SupportedVersion]++
		switch {
		case !node.IsReachable:
		case node.SupportedVersion < logVersion:
			cluster.Problems = append(cluster.Problems,
				fmt.Sprintf("%s: its build does not support cluster version %d; start it with a newer build", node.Name, logVersion))
		case node.ActiveVersion < logVersion && node.State != "out":
			cluster.Problems = append(cluster.Problems, fmt.Sprintf("%s: cluster version %d is not active yet", node.Name, logVersion))
		}
	}
	if logVersion < volume.BaseClusterVersion || newest <= logVersion {
		return
	}
	cluster.IsFinalizationPending = nodeCounts[newest] == len(cluster.Nodes)
	warning := fmt.Sprintf("an upgrade is in progress: %d of %d nodes are known to support cluster version %d",
		nodeCounts[newest], len(cluster.Nodes), newest)
	if cluster.IsFinalizationPending {
		warning = fmt.Sprintf("finalization is pending: every node supports cluster version %d; run `kivo upgrade finalize`", newest)
	}
	// The text output lists only the first warnings.
	cluster.Warnings = append([]string{warning}, cluster.Warnings...)
}
