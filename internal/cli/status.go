package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/node/health"
)

// maxListedMessages bounds each list of problems and warnings in the text output.
const maxListedMessages = 20

func init() { register(groupInspect, newStatusCommand) }

func newStatusCommand(global *globalOptions) *cobra.Command {
	var (
		isJSON  bool
		timeout time.Duration
	)
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether the volume is healthy and what is being repaired",
		Long: `Show whether the volume is healthy and what is being repaired.
Healthy means that everything has three current copies. The exit status is 1 if no
node answers, or if --wait-healthy ends before the volume is healthy.`,
		Example: "  kivo status --config admin.yaml\n  kivo status --wait-healthy 5m\n  kivo status --json | jq .healthy",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout < 0 {
				return usageError{fmt.Errorf("--wait-healthy is %s: expected a positive duration", timeout)}
			}
			endpoint, err := global.loadEndpoint()
			if err != nil {
				return err
			}
			collector, err := health.NewCollector(endpoint)
			if err != nil {
				return err
			}
			defer collector.Close()
			status, err := collectStatus(command.Context(), collector, timeout)
			if isJSON {
				return errors.Join(printJSON(command, status), err)
			}
			return errors.Join(printStatus(command.OutOrStdout(), status), err)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().DurationVar(&timeout, "wait-healthy", 0, "wait up to this long for the volume to be healthy")
	return command
}

func collectStatus(ctx context.Context, collector *health.Collector, timeout time.Duration) (*health.Status, error) {
	if timeout > 0 {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		status, err := collector.WaitUntilHealthy(ctx)
		if err != nil {
			err = fmt.Errorf("the volume did not become healthy within %s", timeout)
		}
		return status, err
	}
	status := collector.GetStatus(ctx)
	if !slices.ContainsFunc(status.Nodes, func(node health.Node) bool { return node.IsReachable }) {
		return status, errors.New("no node answered")
	}
	return status, nil
}

func printStatus(output io.Writer, status *health.Status) error {
	table := newTable(output)
	if status.IsHealthy {
		fmt.Fprintf(table, "Cluster %s is HEALTHY: everything has three current copies.\n", status.ClusterID)
	} else {
		fmt.Fprintf(table, "Cluster %s is DEGRADED.\n", status.ClusterID)
	}
	if status.ClusterVersion > 0 {
		fmt.Fprintf(table, "Cluster version %d.\n", status.ClusterVersion)
	}
	if status.RepairBacklogBytes > 0 {
		estimate := "no estimate yet"
		if status.RepairEstimateSeconds > 0 {
			estimate = "about " + (time.Duration(status.RepairEstimateSeconds+1) * time.Second).String() + " left"
		}
		fmt.Fprintf(table, "Repairing %s, %s.\n", humanize.IBytes(status.RepairBacklogBytes), estimate)
	}
	if snapshots := status.Snapshots; snapshots != nil && snapshots.Count > 0 {
		fmt.Fprintf(table, "Snapshots: %d, the newest from %s. They retain %s in each region.\n",
			snapshots.Count, snapshots.NewestTime.Format(time.RFC3339), humanize.IBytes(uint64(snapshots.RetainedBytes)))
	}
	printStatusMessages(table, "Problems", status.Problems)
	printStatusMessages(table, "Warnings", status.Warnings)

	fmt.Fprintln(table, "\nREGION\tNODES UP\tLOSS SURVIVABLE\tROUND TRIPS")
	for _, region := range status.Regions {
		name, survivable := region.Name, "no"
		if name == status.Hub {
			name += " (hub)"
		}
		if region.IsLossSurvivable {
			survivable = "yes"
		}
		var roundTrips []string
		for _, other := range status.Regions {
			if milliseconds, isUp := region.RoundTripMilliseconds[other.Name]; isUp {
				roundTrips = append(roundTrips, fmt.Sprintf("%s %.1f ms", other.Name, milliseconds))
			}
		}
		fmt.Fprintf(table, "%s\t%d/%d\t%s\t%s\n", name, region.ReachableNodeCount, region.NodeCount, survivable, strings.Join(roundTrips, ", "))
	}

	fmt.Fprintln(table, "\nNODE\tADDRESS\tSTATE\tUPTIME\tSUBSYSTEMS")
	for _, node := range status.Nodes {
		if !node.IsReachable {
			fmt.Fprintf(table, "%s\t%s\t%s\t-\tunreachable\n", node.Name, node.Address, node.State)
		}
		columns := fmt.Sprintf("%s\t%s\t%s\t%s", node.Name, node.Address, node.State, time.Duration(node.UptimeSeconds)*time.Second)
		for _, name := range slices.Sorted(maps.Keys(node.Sections)) {
			fmt.Fprintf(table, "%s\t%s: %s\n", columns, name, node.Sections[name].Summary)
			columns = "\t\t\t"
		}
		if node.IsReachable {
			fmt.Fprintf(table, "%s\tversion: %s, supports cluster version %d\n", columns, node.Version, node.SupportedVersion)
		}
	}
	return table.Flush()
}

func printStatusMessages(output io.Writer, title string, messages []string) {
	if len(messages) > 0 {
		fmt.Fprintf(output, "\n%s:\n", title)
	}
	for _, message := range messages[:min(len(messages), maxListedMessages)] {
		fmt.Fprintf(output, "  %s\n", message)
	}
	if len(messages) > maxListedMessages {
		fmt.Fprintf(output, "  and %d more; --json lists all\n", len(messages)-maxListedMessages)
	}
}
