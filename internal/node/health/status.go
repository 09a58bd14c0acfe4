package health

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/volume"
)

// Status is the output of `kivo status --json`.
type Status struct {
	ClusterID string `json:"cluster_id"`
	// ClusterVersion is the lowest version of any log, or 0 if no node knows one.
	ClusterVersion volume.ClusterVersion `json:"cluster_version"`
	// IsFinalizationPending means that every node supports a higher version than any log has.
	IsFinalizationPending bool `json:"finalization_pending"`
	// IsHealthy means that there are no problems: everything has three current copies.
	IsHealthy             bool     `json:"healthy"`
	MapVersion            uint64   `json:"map_version"`
	Hub                   string   `json:"hub"`
	RepairBacklogBytes    uint64   `json:"repair_backlog_bytes"`
	RepairEstimateSeconds float64  `json:"repair_estimate_seconds"`
	Problems              []string `json:"problems"`
	Warnings              []string `json:"warnings"`
	Regions               []Region `json:"regions"`
	Nodes                 []Node   `json:"nodes"`
	// Snapshots is nil if the control leader did not answer, or the cluster version has none.
	Snapshots *Snapshots `json:"snapshots,omitempty"`
}

// Region is the state of one region.
type Region struct {
	Name               string `json:"name"`
	NodeCount          int    `json:"nodes"`
	ReachableNodeCount int    `json:"reachable_nodes"`
	// IsLossSurvivable means that the other two regions have a current copy of everything.
	IsLossSurvivable bool `json:"loss_survivable"`
	// RoundTripMilliseconds has an entry for each other region that a direct link reaches.
	RoundTripMilliseconds map[string]float64 `json:"round_trip_ms"`
}

// Node is the state of one node.
type Node struct {
	ID            volume.NodeID      `json:"id"`
	Name          string             `json:"name"`
	Region        string             `json:"region"`
	Address       string             `json:"address"`
	State         string             `json:"state"`
	IsReachable   bool               `json:"reachable"`
	Version       string             `json:"version,omitempty"`
	UptimeSeconds int64              `json:"uptime_seconds,omitempty"`
	Sections      map[string]Section `json:"sections,omitempty"`
	// SupportedVersion is the latest cluster version of the node's build, and ActiveVersion the one that it has adopted.
	SupportedVersion volume.ClusterVersion `json:"supported_cluster_version,omitempty"`
	ActiveVersion    volume.ClusterVersion `json:"active_cluster_version,omitempty"`
}

// Section is the state of one subsystem of a node.
type Section struct {
	Summary string           `json:"summary"`
	Values  map[string]int64 `json:"values,omitempty"`
}

func newStatus(clusterID string, clusterMap *clusterpb.ClusterMap, results map[volume.NodeID]*result) *Status {
	cluster := &Status{ClusterID: clusterID, Problems: []string{}, Warnings: []string{}}
	// clusterMap may come from an earlier poll of a node that has since discarded its history.
	for _, outcome := range results {
		if !outcome.isExcluded {
			cluster.MapVersion = max(cluster.MapVersion, outcome.report.GetClusterMap().GetVersion())
		}
	}
	cluster.MapVersion = cmp.Or(cluster.MapVersion, clusterMap.GetVersion())
	for _, name := range clusterMap.GetRegions() {
		cluster.Regions = append(cluster.Regions, Region{Name: name, IsLossSurvivable: true, RoundTripMilliseconds: map[string]float64{}})
	}
	for _, member := range clusterMap.GetNodes() {
		if clustermap.IsRemoved(member) {
			continue
		}
		region, outcome := &cluster.Regions[member.GetRegion()], results[volume.NodeID(member.GetId())]
		node := Node{
			ID: volume.NodeID(member.GetId()), Name: member.GetName(), Region: region.Name, Address: member.GetAddress(),
			State: strings.ToLower(strings.TrimPrefix(member.GetState().String(), "NODE_STATE_")),
		}
		region.NodeCount++
		isUsed := clustermap.CountMemberships(clustermap.GetPlacements(clusterMap), node.ID) > 0
		otherRegions := volume.AllRegions.Without(volume.Region(member.GetRegion()))
		switch {
		case outcome.err != nil:
			message := fmt.Sprintf("%s: unreachable: %s", node.Name, status.Convert(outcome.err).Message())
			cluster.addProblems([]string{message}, otherRegions, isUsed)
		case outcome.isExcluded:
			cluster.addProblems([]string{node.Name + ": has another history than the quorum of the control log"}, otherRegions, isUsed)
			cluster.addReport(&node, region, outcome.report, isUsed)
		default:
			cluster.addReport(&node, region, outcome.report, isUsed || member.GetState() != clusterpb.NodeState_NODE_STATE_OUT)
		}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	cluster.addVersionMessages(getHighestVersion(results))
	cluster.Snapshots = summarizeSnapshots(cluster.Nodes)
	cluster.IsHealthy = len(cluster.Problems) == 0
	return cluster
}

// addProblems records the problems of a node, and the regions that they make critical.
// They are only warnings for a failed node that has been replaced, since nothing depends on it.
func (cluster *Status) addProblems(problems []string, criticalRegions volume.RegionSet, isNeeded bool) {
	if !isNeeded {
		cluster.Warnings = append(cluster.Warnings, problems...)
		return
	}
	cluster.Problems = append(cluster.Problems, problems...)
	for region := range criticalRegions.All() {
		cluster.Regions[region].IsLossSurvivable = false
	}
}

func (cluster *Status) addReport(node *Node, region *Region, report *statuspb.Report, isNeeded bool) {
	var problems []string
	var criticalRegions volume.RegionSet
	region.ReachableNodeCount++
	node.IsReachable, node.Sections = true, map[string]Section{}
	node.setVersions(report)
	node.UptimeSeconds = report.GetUptimeNanoseconds() / int64(time.Second)
	if version := report.GetClusterMap().GetVersion(); version < cluster.MapVersion {
		problems = append(problems, fmt.Sprintf("%s: has cluster map version %d of %d", node.Name, version, cluster.MapVersion))
	}
	if hub := int(report.GetHub()); cluster.Hub == "" && hub < len(cluster.Regions) {
		cluster.Hub = cluster.Regions[hub].Name
	}
	for index, nanoseconds := range report.GetRegionRoundTrips() {
		if nanoseconds > 0 && index < len(cluster.Regions) && cluster.Regions[index].Name != region.Name {
			region.RoundTripMilliseconds[cluster.Regions[index].Name] = float64(time.Duration(nanoseconds).Microseconds()) / 1000
		}
	}
	for _, section := range report.GetSections() {
		node.Sections[section.GetName()] = Section{section.GetSummary(), section.GetValues()}
		for _, problem := range section.GetProblems() {
			problems = append(problems, node.Name+": "+problem)
		}
		for _, warning := range section.GetWarnings() {
			cluster.Warnings = append(cluster.Warnings, node.Name+": "+warning)
		}
		cluster.ClusterVersion = cluster.ClusterVersion.GetLower(volume.ClusterVersion(section.GetClusterVersion()))
		criticalRegions |= volume.RegionSet(section.GetCriticalRegions())
		cluster.RepairBacklogBytes += section.GetRepairBacklogBytes()
		// Nodes repair in parallel, so the slowest one decides.
		cluster.RepairEstimateSeconds = max(cluster.RepairEstimateSeconds, time.Duration(section.GetRepairEstimateNanoseconds()).Seconds())
	}
	cluster.addProblems(problems, criticalRegions, isNeeded)
}
