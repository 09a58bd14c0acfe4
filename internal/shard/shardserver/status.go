package shardserver

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/volume"
)

// CheckReady returns an error unless every shard that the cluster map assigns to this node holds its region lease here.
func (host *Host) CheckReady() error {
	missing := slices.DeleteFunc(host.getAssignedShards(), func(id volume.ShardID) bool {
		replica := host.GetReplica(id)
		return replica != nil && replica.HasLease()
	})
	if len(missing) > 0 {
		return fmt.Errorf("no region lease for shards %v", missing)
	}
	return nil
}

func (host *Host) getAssignedShards() (assigned []volume.ShardID) {
	clusterMap := host.ClusterMap.Get()
	for id := range volume.ShardID(len(clusterMap.Shards)) {
		if clustermap.GetShardNode(clusterMap, id, host.Region) == host.Node {
			assigned = append(assigned, id)
		}
	}
	return assigned
}

// getReports returns the reports of the assigned replicas, and the assigned shards that have no region lease.
func (host *Host) getReports() (reports []shard.Report, missing []volume.ShardID) {
	for _, id := range host.getAssignedShards() {
		var report shard.Report
		if replica := host.GetReplica(id); replica != nil {
			// A replica without state has the zero report, which holds no lease.
			report, _ = replica.GetReport()
		}
		if reports = append(reports, report); !report.HasLease {
			missing = append(missing, id)
		}
	}
	return reports, missing
}

// GetStatus returns the node's section on leases and ownership. describeSession names a client.
func (host *Host) GetStatus(ctx context.Context, describeSession func(volume.SessionID) string) *statuspb.Section {
	const pathTimeout = time.Second
	ctx, cancel := context.WithTimeout(ctx, pathTimeout)
	defer cancel()
	reports, missing := host.getReports()
	section := &statuspb.Section{Values: map[string]int64{}}
	if len(missing) > 0 {
		section.Problems = append(section.Problems, fmt.Sprintf("no region lease for shards %v", missing))
	}
	awayCount := 0
	for _, report := range reports {
		if report.HasLease { // Any other replica may not have applied its log yet.
			section.ClusterVersion = uint32(report.Version.GetLower(volume.ClusterVersion(section.ClusterVersion)))
		}
		section.Values["ownership_records"] += int64(report.RecordCount)
		section.Values["region_leases"] += int64(report.RegionLeaseCount)
		section.Values["client_leases"] += int64(report.SubleaseCount)
		if report.AwayRegions.Has(host.Region) {
			awayCount++
		}
		for _, recall := range report.SlowRecalls {
			state := "has not acknowledged"
			if recall.IsTimedOut {
				state = "never acknowledged"
			}
			section.Warnings = append(section.Warnings, fmt.Sprintf("%s %s the recall of %q, sent %s ago", describeSession(recall.Session), state,
				path.Join(host.getPathUntilDone(ctx, recall.Key.Inode), recall.Key.Name), time.Since(recall.StartTime).Round(100*time.Millisecond)))
		}
	}
	if awayCount > 0 {
		section.Warnings = append(section.Warnings, fmt.Sprintf("another region owns this region's subtrees in %d shards", awayCount))
	}
	section.Summary = fmt.Sprintf("%d of %d region leases, %d ownership records, %d client leases",
		len(reports)-len(missing), len(reports), section.Values["ownership_records"], section.Values["client_leases"])
	return section
}

// getPathUntilDone is getPath, except that it returns when ctx ends although a local replica is busy.
func (host *Host) getPathUntilDone(ctx context.Context, inode volume.InodeID) string {
	found := make(chan string, 1)
	if ctx.Err() == nil {
		go func() { found <- host.GetPath(ctx, inode) }()
	}
	select {
	case inodePath := <-found:
		return inodePath
	case <-ctx.Done():
		return describeInode(inode)
	}
}
