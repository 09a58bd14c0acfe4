package controlpb

import (
	"strings"
	"time"
)

// FindByName returns the snapshot with name that is not being deleted, or nil.
func (list *SnapshotList) FindByName(name string) *SnapshotRecord {
	for _, record := range list.GetSnapshots() {
		if record.Name == name && record.State != SnapshotState_SNAPSHOT_STATE_DELETING {
			return record
		}
	}
	return nil
}

// IsReady reports whether the snapshot can be read.
func (record *SnapshotRecord) IsReady() bool {
	return record.GetState() == SnapshotState_SNAPSHOT_STATE_READY
}

// GetStateName returns the state in lower case, for users.
func (record *SnapshotRecord) GetStateName() string {
	return strings.ToLower(strings.TrimPrefix(record.GetState().String(), "SNAPSHOT_STATE_"))
}

// GetTime returns the time of the snapshot's cut.
func (record *SnapshotRecord) GetTime() time.Time { return time.Unix(0, record.GetUnixNanoseconds()) }

// GetInterval returns the time between two snapshots of the schedule.
func (schedule *SnapshotSchedule) GetInterval() time.Duration {
	return time.Duration(schedule.GetIntervalSeconds()) * time.Second
}
