package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
)

func init() { register(groupInspect, newTopCommand) }

type topReport struct {
	Subtrees []topSubtree `json:"subtrees"`
	// Clients is nil without --by client.
	Clients  []topClient  `json:"clients,omitzero"`
	Requests []topRequest `json:"slowest_requests"`
	// SilentNodes did not answer, so their shards and clients are missing.
	SilentNodes []string `json:"silent_nodes"`
}

type topSubtree struct {
	Path string `json:"path"`
	ownerReport
	totalRate float64
}

type topRequest struct {
	Milliseconds float64 `json:"milliseconds"`
	Kind         string  `json:"kind"`
	Path         string  `json:"path"`
	Session      uint64  `json:"session"`
	Node         string  `json:"node"`
	AgeSeconds   float64 `json:"age_seconds"`
	// AwaitedSession was slow to answer a recall meanwhile. AwaitedMount is set with --by client, unless that session has ended.
	AwaitedSession uint64 `json:"awaited_session,omitempty"`
	AwaitedMount   string `json:"awaited_mount,omitempty"`
}

func newTopCommand(global *globalOptions) *cobra.Command {
	var (
		isJSON   bool
		rowCount uint
		grouping string
	)
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest subtrees or clients, and the slowest requests",
		Long: `Show the subtrees with the most writes in the last 4 s, with their owners, and the slowest requests of the last minute.
With --by client, show the metadata requests and the chunk bytes per second that each client has reported for the last 2 s.
WAITED FOR is a client that was slow to return a lease in the request's shard, for most of the request's duration.`,
		Example: "  kivo top\n  kivo top --by client\n  watch kivo top --rows 5\n  kivo top --json | jq '.subtrees[0]'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if grouping != "subtree" && grouping != "client" {
				return usageError{fmt.Errorf("--by is %q: expected subtree or client", grouping)}
			}
			endpoint, err := global.loadEndpoint()
			if err != nil {
				return err
			}
			report, err := collectTop(command.Context(), endpoint)
			if err == nil && grouping == "client" {
				err = report.addClients(command.Context(), global)
			}
			if err != nil {
				return err
			}
			report.Subtrees = report.Subtrees[:min(uint(len(report.Subtrees)), rowCount)]
			report.Clients = report.Clients[:min(uint(len(report.Clients)), rowCount)]
			report.Requests = report.Requests[:min(uint(len(report.Requests)), rowCount)]
			if isJSON {
				return printJSON(command, report)
			}
			return printTop(command, report, endpoint.Cluster.Regions)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().StringVar(&grouping, "by", "subtree", "what the first table lists: subtree or client")
	command.Flags().UintVar(&rowCount, "rows", 10, "rows per table")
	return command
}

func collectTop(ctx context.Context, endpoint transport.Endpoint) (*topReport, error) {
	activities, silentNodes, err := callEachNode(ctx, endpoint, func(ctx context.Context, node grpc.ClientConnInterface) (*metapb.Activity, error) {
		return metapb.NewOwnershipClient(node).GetActivity(ctx, &metapb.GetActivityRequest{})
	})
	if err != nil {
		return nil, err
	}
	report := &topReport{Subtrees: []topSubtree{}, Requests: []topRequest{}, SilentNodes: silentNodes}
	var delays []*metapb.ClientDelay
	for _, activity := range activities {
		delays = append(delays, activity.result.GetClientDelays()...)
	}
	for _, activity := range activities {
		report.add(activity.nodeName, activity.result, delays, endpoint.Cluster.Regions)
	}
	slices.SortFunc(report.Subtrees, func(left, right topSubtree) int { return cmp.Compare(right.totalRate, left.totalRate) })
	slices.SortFunc(report.Requests, func(left, right topRequest) int { return cmp.Compare(right.Milliseconds, left.Milliseconds) })
	return report, nil
}

func (report *topReport) add(node string, activity *metapb.Activity, delays []*metapb.ClientDelay, regions []string) {
	for _, subtree := range activity.GetBusySubtrees() {
		row := topSubtree{Path: escapeText(subtree.Path), ownerReport: newOwnerReport(&metapb.Owner{Location: subtree.Location}, regions)}
		for _, rate := range row.WritesPerSecond {
			row.totalRate += rate
		}
		report.Subtrees = append(report.Subtrees, row)
	}
	for _, request := range activity.GetSlowRequests() {
		report.Requests = append(report.Requests, topRequest{
			Milliseconds: time.Duration(request.DurationNanoseconds).Round(100*time.Microsecond).Seconds() * 1000,
			Kind:         request.Kind, Path: escapeText(request.Path), Session: request.Session, Node: node,
			AgeSeconds:     time.Duration(request.AgeNanoseconds).Round(time.Second).Seconds(),
			AwaitedSession: findAwaitedSession(request, delays),
		})
	}
}

func printTop(command *cobra.Command, report *topReport, regions []string) error {
	table := newTable(command.OutOrStdout())
	if report.Clients != nil {
		printClients(table, report.Clients)
	} else {
		fmt.Fprintln(table, "WRITES/S\tOWNER\tBY REGION\tSUBTREE")
		for _, row := range report.Subtrees {
			fmt.Fprintf(table, "%.1f\t%s\t%s\t%s\n", row.totalRate, row.OwnerRegion, formatWriteRates(row.ownerReport, regions), row.Path)
		}
	}
	fmt.Fprintln(table, "\nDURATION\tAGO\tKIND\tSESSION\tNODE\tWAITED FOR\tPATH")
	for _, row := range report.Requests {
		fmt.Fprintf(table, "%.1f ms\t%.0f s\t%s\t%d\t%s\t%s\t%s\n",
			row.Milliseconds, row.AgeSeconds, row.Kind, row.Session, row.Node, row.formatAwaitedClient(), row.Path)
	}
	if len(report.SilentNodes) > 0 {
		fmt.Fprintf(table, "\nNo answer from %v.\n", report.SilentNodes)
	}
	return table.Flush()
}
