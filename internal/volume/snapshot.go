package volume

import (
	"fmt"
	"regexp"
	"time"
)

// Limits of snapshots.
const (
	// MaxSnapshotCount bounds the snapshots that are not being deleted.
	MaxSnapshotCount = 1024
	// MaxScheduledSnapshotCount bounds the sum of the schedules' keep counts, so that each has room for its next snapshot.
	MaxScheduledSnapshotCount = 1000
	MaxScheduleCount          = 16
	// MinScheduleInterval bounds the share of time for which schedules pause changes.
	MinScheduleInterval = 10 * time.Second
	MaxScheduleInterval = 366 * 24 * time.Hour
	// SnapshotListTerm is how long after its request a list of snapshots may resolve a name. No name is reused sooner after its deletion.
	SnapshotListTerm = 300 * time.Millisecond

	maxSnapshotNameSize = 128
	// maxScheduleNameSize leaves room for the time that the names of its snapshots end in.
	maxScheduleNameSize = 64
)

var snapshotNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+-]*$`)

// CheckSnapshotName accepts names that are safe as a file name, in a terminal and as an argument.
func CheckSnapshotName(name string) error { return checkName("snapshot", name, maxSnapshotNameSize) }

// CheckScheduleName is CheckSnapshotName for a schedule.
func CheckScheduleName(name string) error { return checkName("schedule", name, maxScheduleNameSize) }

func checkName(kind, name string, maxSize int) error {
	if len(name) > maxSize {
		return fmt.Errorf("the %s name has %d bytes, and the limit is %d", kind, len(name), maxSize)
	}
	if !snapshotNamePattern.MatchString(name) {
		return fmt.Errorf("the %s name %q is invalid: expected an ASCII letter or digit, followed by letters, digits and . _ : + -",
			kind, name)
	}
	return nil
}
