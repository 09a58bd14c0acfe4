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
	defaultAdminTimeout = 30 * time.Second
	// adminHedgeDelay is how long one node has a request before the next one is asked too.
	adminHedgeDelay = time.Second
)

// adminCall is one run of a command that calls a service of the control log.
type adminCall struct {
	ctx             context.Context
	command         *cobra.Command
	nodes           configuredNodes
	isJSON, isAdmin bool
}

// setAdminAction gives command the flags --json and --timeout, and action as its body.
func setAdminAction(global *globalOptions, command *cobra.Command, action func(call *adminCall, arguments []string) error) {
	call := &adminCall{command: command}
	command.Flags().BoolVar(&call.isJSON, "json", false, "print JSON")
	timeout := command.Flags().Duration("timeout", defaultAdminTimeout, "time to wait for the cluster")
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
	call *adminCall, method func(controlpb.SnapshotsClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	return callService(call, "snapshots", controlpb.NewSnapshotsClient, method, request)
}

// callService runs method on any node. features names what a node without the service lacks.
func callService[Client, Request, Response any](
	call *adminCall, features string, newClient func(grpc.ClientConnInterface) Client,
	method func(Client, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	return callAnyNode(call.nodes, adminHedgeDelay, func(connection grpc.ClientConnInterface) (Response, error) {
		response, err := method(newClient(connection), call.ctx, request)
		switch status.Code(err) {
		case codes.Unimplemented:
			err = status.Errorf(codes.FailedPrecondition,
				"the build of a node has no %s: upgrade every node, and run `kivo upgrade finalize`", features)
		case codes.AlreadyExists, codes.InvalidArgument:
			err = status.Error(codes.FailedPrecondition, status.Convert(err).Message()) // No other node would answer differently.
		}
		return response, err
	})
}

// printResult prints value with --json, and otherwise the formatted text.
func (call *adminCall) printResult(value any, format string, arguments ...any) error {
	if call.isJSON {
		return printJSON(call.command, value)
	}
	_, err := fmt.Fprintf(call.command.OutOrStdout(), format, arguments...)
	return err
}
