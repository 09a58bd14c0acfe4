package health

import "time"

// Snapshots describes the snapshots of the volume.
type Snapshots struct {
	Count         int64 `json:"count"`
	ScheduleCount int64 `json:"schedules"`
	// NewestTime is zero without a snapshot.
	NewestTime time.Time `json:"newest_time,omitzero"`
	// RetainedBytes is the file data and metadata that only snapshots need. Each region stores that much.
	RetainedBytes int64 `json:"retained_bytes"`
}

// summarizeSnapshots returns nil unless the control leader has described the snapshots.
func summarizeSnapshots(nodes []Node) (snapshots *Snapshots) {
	// The nodes of one region have each shard once, unless one is unreachable.
	regionSizes, largestSize := map[string]int64{}, int64(0)
	for _, node := range nodes {
		values := node.Sections["snapshots"].Values
		regionSizes[node.Region] += values["retained_bytes"]
		largestSize = max(largestSize, regionSizes[node.Region])
		if count, isLeader := values["snapshots"]; isLeader {
			if snapshots = (&Snapshots{Count: count, ScheduleCount: values["schedules"]}); count > 0 {
				snapshots.NewestTime = time.Unix(values["newest_unix_time"], 0).UTC()
			}
		}
	}
	if snapshots != nil {
		snapshots.RetainedBytes = largestSize
	}
	return snapshots
}
