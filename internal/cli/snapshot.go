package cli

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

func init() { register(groupOperate, newSnapshotCommand) }

func newSnapshotCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Create, list, compare, schedule and delete snapshots of the volume",
		Long: `A snapshot is the whole volume at one instant. Read it with 'kivo mount --snapshots', and bring
files back with 'kivo restore'. Creating, deleting and scheduling need an admin certificate.`,
		Example: "  kivo snapshot create before-upgrade\n  kivo snapshot schedule set hourly --every 1h --keep 48\n  kivo snapshot list",
	}
	command.AddCommand(newSnapshotCreateCommand(global), newSnapshotListCommand(global), newSnapshotDeleteCommand(global),
		newSnapshotDiffCommand(global), newScheduleCommand(global))
	return command
}

// snapshotSummary is a snapshot in JSON.
type snapshotSummary struct {
	Name       string    `json:"name"`
	State      string    `json:"state"`
	Time       time.Time `json:"time"`
	Schedule   string    `json:"schedule,omitempty"`
	InodeCount uint64    `json:"inodes"`
	Bytes      uint64    `json:"bytes"`
	// RetainedBytes is absent if it is unknown.
	RetainedBytes *uint64 `json:"retained_bytes,omitempty"`
}

func summarizeSnapshot(record *controlpb.SnapshotRecord) snapshotSummary {
	return snapshotSummary{
		Name: record.Name, State: record.GetStateName(), Time: record.GetTime().UTC().Truncate(time.Second), Schedule: record.Schedule,
		InodeCount: record.InodeCount, Bytes: record.ByteCount, RetainedBytes: record.RetainedSize,
	}
}

// checkSnapshotNames is a cobra.PositionalArgs.
func checkSnapshotNames(_ *cobra.Command, names []string) error {
	for _, name := range names {
		if err := volume.CheckSnapshotName(name); err != nil {
			return err
		}
	}
	return nil
}

func newSnapshotCreateCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Take a snapshot",
		Long: `Take a snapshot, and return when it can be read. It holds every save that was acknowledged
before the command. Changes pause for about two commits. Every shard must have a quorum.`,
		Example: "  kivo snapshot create before-upgrade",
		Args:    cobra.MatchAll(cobra.ExactArgs(1), checkSnapshotNames),
	}
	setAdminAction(global, command, func(call *adminCall, arguments []string) error {
		request := &controlpb.CreateSnapshotRequest{Name: arguments[0], Nonce: max(rand.Uint64(), 1)}
		record, err := callSnapshots(call, controlpb.SnapshotsClient.CreateSnapshot, request)
		if err != nil {
			return err
		}
		return call.printResult(summarizeSnapshot(record), "Created snapshot %s: %d inodes, %s.\n",
			record.Name, record.InodeCount, humanize.IBytes(record.ByteCount))
	})
	return command
}

func newSnapshotListCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the snapshots, oldest first",
		Long: `List the snapshots, oldest first. RETAINED is the space in each region that a snapshot needs, and neither
a later one nor the volume. Deleting the oldest snapshot frees that much. Only an admin certificate sees it.`,
		Example: "  kivo snapshot list",
		Args:    cobra.NoArgs,
	}
	setAdminAction(global, command, func(call *adminCall, _ []string) error {
		list, err := callSnapshots(call, controlpb.SnapshotsClient.ListSnapshots,
			&controlpb.ListSnapshotsRequest{IncludesRetainedSizes: call.isAdmin})
		if err != nil {
			return err
		}
		summaries := []snapshotSummary{}
		for _, record := range list.GetSnapshots() {
			if record.State != controlpb.SnapshotState_SNAPSHOT_STATE_DELETING {
				summaries = append(summaries, summarizeSnapshot(record))
			}
		}
		if call.isJSON {
			return printJSON(command, summaries)
		}
		table := newTable(command.OutOrStdout())
		fmt.Fprintln(table, "NAME\tTIME\tSTATE\tINODES\tSIZE\tRETAINED")
		for _, summary := range summaries {
			retained := "-"
			if summary.RetainedBytes != nil {
				retained = humanize.IBytes(*summary.RetainedBytes)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\n", summary.Name, summary.Time.Format(time.RFC3339), summary.State,
				summary.InodeCount, humanize.IBytes(summary.Bytes), retained)
		}
		return table.Flush()
	})
	return command
}

func newSnapshotDeleteCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a snapshot",
		Long:    "Delete a snapshot. Its name is free at once, and its space is freed in the background.",
		Example: "  kivo snapshot delete before-upgrade",
		Args:    cobra.MatchAll(cobra.ExactArgs(1), checkSnapshotNames),
	}
	setAdminAction(global, command, func(call *adminCall, arguments []string) error {
		list, err := callSnapshots(call, controlpb.SnapshotsClient.ListSnapshots, &controlpb.ListSnapshotsRequest{})
		if err != nil {
			return err
		}
		record := list.FindByName(arguments[0])
		if record == nil {
			return fmt.Errorf("snapshot %q does not exist", arguments[0])
		}
		if _, err := callSnapshots(call, controlpb.SnapshotsClient.DeleteSnapshot, record.Id); err != nil {
			return err
		}
		return call.printResult(map[string]string{"deleted_snapshot": record.Name}, "Deleted snapshot %s.\n", record.Name)
	})
	return command
}
