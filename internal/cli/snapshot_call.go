package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/controlpb"
)

const (
	defaultSnapshotTimeout = 30 * time.Second
	// snapshotHedgeDelay is how long one node has a request before the next one is asked too.
	snapshotHedgeDelay = time.Second
)

// snapshotCall is one run of a command that calls the Snapshots service.
type snapshotCall struct {
	ctx             context.Context
	command         *cobra.Command
	nodes           configuredNodes
	isJSON, isAdmin bool
}

// setSnapshotAction gives command the flags --json and --timeout, and action as its body.
func setSnapshotAction(global *globalOptions, command *cobra.Command, action func(call *snapshotCall, arguments []string) error) {
	call := &snapshotCall{command: command}
	command.Flags().BoolVar(&call.isJSON, "json", false, "print JSON")
	timeout := command.Flags().Duration("timeout", defaultSnapshotTimeout, "time to wait for the cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return usageError{fmt.Errorf("--timeout is %s: expected a positive duration", *timeout)}
		}
		endpoint, err := global.loadEndpoint()
		if err != nil {
			return err
		}
		call.nodes, call.isAdmin = newConfiguredNodes(endpoint), endpoint.Credentials.Identity().Role == pki.RoleAdmin
		defer call.nodes.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		call.ctx = ctx
		return action(call, arguments)
	}
}

// callSnapshots runs method on any node.
func callSnapshots[Request, Response any](
	call *snapshotCall, method func(controlpb.SnapshotsClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	return callAnyNode(call.nodes, snapshotHedgeDelay, func(connection grpc.ClientConnInterface) (Response, error) {
		response, err := method(controlpb.NewSnapshotsClient(connection), call.ctx, request)
		switch status.Code(err) {
		case codes.Unimplemented:
			err = status.Error(codes.FailedPrecondition,
				"the build of a node has no snapshots: upgrade every node, and run `kivo upgrade finalize`")
		case codes.AlreadyExists, codes.InvalidArgument:
			err = status.Error(codes.FailedPrecondition, status.Convert(err).Message()) // No other node would answer differently.
		}
		return response, err
	})
}

// printResult prints value with --json, and otherwise the formatted text.
func (call *snapshotCall) printResult(value any, format string, arguments ...any) error {
	if call.isJSON {
		return printJSON(call.command, value)
	}
	_, err := fmt.Fprintf(call.command.OutOrStdout(), format, arguments...)
	return err
}
