package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// getDiskValidationProblem explains why a node has not validated its disk.
func getDiskValidationProblem(status *raftgroup.Status, clusterMap *clusterpb.ClusterMap) string {
	if len(status.ConflictingNodes) > 0 {
		return fmt.Sprintf("the disk is empty or older than what %s saw, and waits until the other two regions agree and can rebuild it; "+
			"if more than one region has lost its disks, restore a backup to a new cluster",
			strings.Join(clustermap.GetNodeNames(clusterMap, status.ConflictingNodes), ", "))
	}
	if len(status.AwaitedNodes) == 0 {
		return "waiting for peers to validate the disk: a new cluster needs all initial nodes and `kivo bootstrap`, an existing one a node of another region, and an empty disk both other replicas of its shards"
	}
	reason := "no reachable node was in contact with this one until it stopped, so its disk may be an old copy"
	if status.IsCopied {
		reason = "the data directory is a copy, which every node of the other regions must confirm"
	}
	return fmt.Sprintf("waiting for %s: %s; start what it waits for, or see `kivo node trust-disk --help`",
		strings.Join(clustermap.GetNodeNames(clusterMap, status.AwaitedNodes), ", "), reason)
}

// groupFindings lists the groups to which each message applies.
type groupFindings map[string][]string

func (findings groupFindings) add(message string, group raftgroup.GroupID) {
	findings[message] = append(findings[message], group.String())
}

func (findings groupFindings) format() (lines []string) {
	const maxListedCount = 4
	for _, message := range slices.Sorted(maps.Keys(findings)) {
		groups := findings[message]
		if len(groups) > maxListedCount {
			groups = append(groups[:maxListedCount:maxListedCount], fmt.Sprintf("%d more", len(groups)-maxListedCount))
		}
		lines = append(lines, message+": "+strings.Join(groups, ", "))
	}
	return lines
}

func newRaftSection(self volume.NodeID, status *raftgroup.Status, clusterMap *clusterpb.ClusterMap) *statuspb.Section {
	section := &statuspb.Section{Values: map[string]int64{"disk_generation": int64(status.DiskGeneration)}}
	if !status.IsDiskValidated {
		section.Summary, section.Problems = "disk not validated", []string{getDiskValidationProblem(status, clusterMap)}
		section.CriticalRegions = getRegionsOtherThan(clusterMap, self)
		return section
	}
	problems, warnings := groupFindings{}, groupFindings{}
	leaderCount := 0
	for _, group := range status.Groups {
		prefix := strings.ReplaceAll(group.ID.String(), "-", "_")
		section.Values[prefix+"_leader"] = int64(group.Leader)
		section.Values[prefix+"_term"] = int64(group.Term)
		section.Values[prefix+"_applied_index"] = int64(group.AppliedIndex)
		section.Values[prefix+"_compared_index"] = int64(group.Comparison.Index)
		section.Values[prefix+"_lag"] = int64(group.CommitIndex - min(group.AppliedIndex, group.CommitIndex))
		section.Values[prefix+"_voter_count"] = int64(len(group.Voters))
		section.Values[prefix+"_learner_count"] = int64(len(group.Learners))
		if group.Leader == self {
			leaderCount++
		}
		if !clustermap.IsAssigned(raftgroup.GetPlacement(clusterMap, group.ID), self) {
			warnings.add("moving to or from this node", group.ID)
			continue
		}
		if problem := getReplicaProblem(group); problem != "" {
			problems.add(problem, group.ID)
			section.CriticalRegions |= getRegionsOtherThan(clusterMap, self)
		}
		for _, follower := range group.Followers {
			if !follower.IsCaughtUp && slices.Contains(group.Voters, follower.Node) {
				problems.add("replica on "+clustermap.GetNode(clusterMap, follower.Node).GetName()+" is unreachable or behind", group.ID)
				section.CriticalRegions |= getRegionsOtherThan(clusterMap, follower.Node)
			}
		}
	}
	section.Summary = fmt.Sprintf("%d replicas, %d leaders", len(status.Groups), leaderCount)
	section.Problems, section.Warnings = problems.format(), warnings.format()
	return section
}

func getReplicaProblem(group raftgroup.GroupStatus) string {
	switch {
	case group.Failure != nil:
		return fmt.Sprintf("stopped by a panic in apply at index %d, %q", group.Failure.Index, group.Failure.Reason)
	case group.AppliedIndex == 0:
		return "rebuilding from a snapshot"
	case group.Leader == 0:
		return "no leader"
	case !group.IsSettledVoter() || !group.IsCaughtUp:
		return "catching up"
	case group.Comparison.DistinctCount == volume.RegionCount:
		return "all three replicas have different checksums"
	}
	return ""
}

func getRegionsOtherThan(clusterMap *clusterpb.ClusterMap, node volume.NodeID) uint32 {
	return uint32(volume.AllRegions.Without(volume.Region(clustermap.GetNode(clusterMap, node).GetRegion())))
}
