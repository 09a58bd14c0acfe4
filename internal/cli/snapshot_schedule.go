package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

func newScheduleCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "schedule",
		Short:   "Take snapshots at intervals, and delete the old ones",
		Example: "  kivo snapshot schedule set hourly --every 1h --keep 48\n  kivo snapshot schedule list",
	}
	command.AddCommand(newScheduleSetCommand(global), newScheduleListCommand(global), newScheduleDeleteCommand(global))
	return command
}

// scheduleSummary is a schedule in JSON.
type scheduleSummary struct {
	Name            string    `json:"name"`
	IntervalSeconds uint64    `json:"interval_seconds"`
	KeepCount       uint32    `json:"keep"`
	LastTime        time.Time `json:"last_time,omitzero"`
}

func summarizeSchedule(schedule *controlpb.SnapshotSchedule) scheduleSummary {
	summary := scheduleSummary{Name: schedule.Name, IntervalSeconds: schedule.IntervalSeconds, KeepCount: schedule.KeepCount}
	if schedule.LastUnixNanoseconds != 0 {
		summary.LastTime = time.Unix(0, schedule.LastUnixNanoseconds).UTC().Truncate(time.Second)
	}
	return summary
}

func checkScheduleName(_ *cobra.Command, names []string) error {
	return volume.CheckScheduleName(names[0])
}

func newScheduleSetCommand(global *globalOptions) *cobra.Command {
	var interval time.Duration
	var keepCount int
	command := &cobra.Command{
		Use:   "set NAME --every INTERVAL --keep COUNT",
		Short: "Add or change a schedule",
		Long: `Add or change a schedule. The cluster takes a snapshot named NAME-TIME now, and then at each
multiple of the interval in UTC. After each one, it deletes those of the schedule beyond the newest COUNT.`,
		Example: "  kivo snapshot schedule set hourly --every 1h --keep 48\n  kivo snapshot schedule set daily --every 24h --keep 30",
		Args: cobra.MatchAll(cobra.ExactArgs(1), checkScheduleName, func(*cobra.Command, []string) error {
			if interval < volume.MinScheduleInterval || interval > volume.MaxScheduleInterval || interval%time.Second != 0 {
				return fmt.Errorf("--every is %v: expected whole seconds from %v to %v", interval, volume.MinScheduleInterval,
					volume.MaxScheduleInterval)
			}
			if keepCount < 1 || keepCount > volume.MaxScheduledSnapshotCount {
				return fmt.Errorf("--keep is %d: expected 1 to %d", keepCount, volume.MaxScheduledSnapshotCount)
			}
			return nil
		}),
	}
	command.Flags().DurationVar(&interval, "every", 0, "`interval` between two snapshots, such as 15m or 24h")
	command.Flags().IntVar(&keepCount, "keep", 0, "`count` of snapshots to keep")
	setAdminAction(global, command, func(call *adminCall, arguments []string) error {
		schedule := &controlpb.SnapshotSchedule{
			Name: arguments[0], IntervalSeconds: uint64(interval / time.Second), KeepCount: uint32(keepCount),
		}
		if _, err := callSnapshots(call, controlpb.SnapshotsClient.SetSchedule, schedule); err != nil {
			return err
		}
		return call.printResult(summarizeSchedule(schedule), "Schedule %s takes a snapshot every %v, and keeps %d.\n", schedule.Name,
			interval, keepCount)
	})
	return command
}

func newScheduleListCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the schedules", Example: "  kivo snapshot schedule list", Args: cobra.NoArgs}
	setAdminAction(global, command, func(call *adminCall, _ []string) error {
		list, err := callSnapshots(call, controlpb.SnapshotsClient.ListSnapshots, &controlpb.ListSnapshotsRequest{})
		if err != nil {
			return err
		}
		summaries := []scheduleSummary{}
		for _, schedule := range list.GetSchedules() {
			summaries = append(summaries, summarizeSchedule(schedule))
		}
		if call.isJSON {
			return printJSON(command, summaries)
		}
		table := newTable(command.OutOrStdout())
		fmt.Fprintln(table, "NAME\tEVERY\tKEEP\tLAST SNAPSHOT")
		for index, summary := range summaries {
			lastTime := "-"
			if !summary.LastTime.IsZero() {
				lastTime = summary.LastTime.Format(time.RFC3339)
			}
			fmt.Fprintf(table, "%s\t%v\t%d\t%s\n", summary.Name, list.Schedules[index].GetInterval(), summary.KeepCount, lastTime)
		}
		return table.Flush()
	})
	return command
}

func newScheduleDeleteCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a schedule, and keep its snapshots",
		Example: "  kivo snapshot schedule delete hourly",
		Args:    cobra.MatchAll(cobra.ExactArgs(1), checkScheduleName),
	}
	setAdminAction(global, command, func(call *adminCall, arguments []string) error {
		name := arguments[0]
		list, err := callSnapshots(call, controlpb.SnapshotsClient.ListSnapshots, &controlpb.ListSnapshotsRequest{})
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(list.GetSchedules(), func(schedule *controlpb.SnapshotSchedule) bool { return schedule.Name == name }) {
			return fmt.Errorf("schedule %q does not exist", name)
		}
		if _, err := callSnapshots(call, controlpb.SnapshotsClient.SetSchedule, &controlpb.SnapshotSchedule{Name: name}); err != nil {
			return err
		}
		return call.printResult(map[string]string{"deleted_schedule": name}, "Deleted schedule %s. Its snapshots stay.\n", name)
	})
	return command
}
