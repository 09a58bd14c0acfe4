package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	schedulePollInterval = time.Second
	// scheduleRetryInterval follows a failed attempt. It doubles with each further failed cut, up to maxRetryDoublingCount times.
	scheduleRetryInterval = 10 * time.Second
	maxRetryDoublingCount = 4
	// scheduledAttemptTimeout bounds the wait for one snapshot, so that the other schedules continue.
	scheduledAttemptTimeout = 30 * time.Second
	scheduledNameLayout     = "20060102T150405Z"
)

// isScheduleDue divides time into intervals from the Unix epoch. It tests for
// another interval and not a later one, so a clock that was once ahead stops no schedule.
func isScheduleDue(schedule *controlpb.SnapshotSchedule, now time.Time) bool {
	interval := int64(schedule.GetInterval())
	return interval > 0 && now.UnixNano()/interval != schedule.LastUnixNanoseconds/interval
}

// findDueSchedules returns the names of the schedules whose current interval has no snapshot.
func (coordinator *snapshotCoordinator) findDueSchedules() (names []string) {
	for _, schedule := range coordinator.getTable().GetSchedules() {
		if isScheduleDue(schedule, time.Now()) {
			names = append(names, schedule.Name)
		}
	}
	return names
}

// runSchedules creates the snapshots of schedules until leadership ends. Apply deletes the old ones.
func (coordinator *snapshotCoordinator) runSchedules() {
	leader, logger := coordinator.leader, coordinator.leader.replica.service.config.Logger
	for delay := schedulePollInterval; wait.Sleep(leader.ctx, delay) == nil; {
		delay = schedulePollInterval
		var failure *string
		// A new leader may not have applied its predecessor's last snapshot yet.
		if len(coordinator.findDueSchedules()) > 0 && leader.confirmLeadership(leader.ctx) == nil {
			for _, name := range coordinator.findDueSchedules() {
				if err := coordinator.createScheduledSnapshot(name); err != nil && leader.ctx.Err() == nil {
					message := status.Convert(err).Message()
					logger.Warn("a scheduled snapshot failed, and is retried", "schedule", name, "error", message)
					failure = new(fmt.Sprintf("the snapshot of schedule %q failed: %s", name, message))
					delay = scheduleRetryInterval << min(max(coordinator.failedCutCount.Load(), 1)-1, maxRetryDoublingCount)
				}
			}
		}
		coordinator.scheduleFailure.Store(failure)
	}
}

func (coordinator *snapshotCoordinator) createScheduledSnapshot(schedule string) error {
	ctx, cancel := context.WithTimeout(coordinator.leader.ctx, scheduledAttemptTimeout)
	defer cancel()
	name := schedule + "-" + time.Now().UTC().Format(scheduledNameLayout)
	_, err := coordinator.attemptSnapshot(ctx, &controlpb.CreateSnapshotRequest{Name: name, Nonce: max(rand.Uint64(), 1)}, schedule)
	return err
}

// DescribeSnapshots adds the snapshots and schedules to section, if this node leads the control log and the volume supports them.
func (service *Service) DescribeSnapshots(section *statuspb.Section) {
	leader, err := service.getLeader()
	if err != nil || !service.GetClusterVersion().HasSnapshots() {
		return
	}
	table := leader.snapshots.getTable()
	var readyCount int64
	var newest *controlpb.SnapshotRecord
	for _, record := range table.GetSnapshots() {
		if record.IsReady() {
			readyCount, newest = readyCount+1, record
		}
	}
	section.Values["snapshots"], section.Values["schedules"] = readyCount, int64(len(table.GetSchedules()))
	if newest != nil {
		section.Values["newest_unix_time"] = newest.GetTime().Unix()
	}
	if len(table.GetSchedules()) == 0 {
		section.Warnings = append(section.Warnings, "no schedule takes snapshots; see `kivo snapshot schedule set --help`")
	}
	if failure := leader.snapshots.scheduleFailure.Load(); failure != nil {
		section.Warnings = append(section.Warnings, *failure)
	}
}
