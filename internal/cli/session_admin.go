package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/controlpb"
)

// callSessionAdmin runs call on a node that reaches the control log. It asks all
// configured nodes at once and takes the first to answer, so a silent node costs nothing.
func callSessionAdmin(ctx context.Context, global *globalOptions, timeout time.Duration, call func(context.Context, sessionAdmin) error) error {
	endpoint, err := global.loadEndpoint()
	if err != nil {
		return err
	}
	nodes := newConfiguredNodes(endpoint)
	defer nodes.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	admin, err := callAnyNode(nodes, 0, func(connection grpc.ClientConnInterface) (sessionAdmin, error) {
		admin := sessionAdmin{controlpb.NewSessionAdminClient(connection), endpoint.Cluster.Regions}
		_, err := admin.ListSessions(ctx, &controlpb.ListSessionsRequest{})
		return admin, err
	})
	if err != nil {
		return fmt.Errorf("reach the control log: %w", err)
	}
	if err := call(ctx, admin); err != nil {
		return errors.New(status.Convert(err).Message())
	}
	return nil
}
