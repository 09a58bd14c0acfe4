package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/transport"
)

// callSessionAdmin runs call on a node that reaches the control log. It asks all
// configured nodes at once and takes the first to answer, so a silent node costs nothing.
func callSessionAdmin(ctx context.Context, global *globalOptions, timeout time.Duration, call func(context.Context, sessionAdmin) error) error {
	endpoint, err := global.loadEndpoint()
	if err != nil {
		return err
	}
	pool := transport.NewPool(endpoint, func() *clusterpb.ClusterMap { return nil })
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	type answer struct {
		admin sessionAdmin
		err   error
	}
	members := endpoint.Cluster.ListMembers()
	answers := make(chan answer, len(members))
	for _, member := range members {
		go func() {
			admin := sessionAdmin{controlpb.NewSessionAdminClient(pool.Get(member.ID, transport.ClassMetadata)), endpoint.Cluster.Regions}
			_, err := admin.ListSessions(ctx, &controlpb.ListSessionsRequest{})
			if err != nil {
				err = fmt.Errorf("%s: %s", member.Name, status.Convert(err).Message())
			}
			answers <- answer{admin, err}
		}()
	}
	var failures []error
	for range members {
		first := <-answers
		if first.err != nil {
			failures = append(failures, first.err)
			continue
		}
		if failure := status.Convert(call(ctx, first.admin)); failure.Code() != codes.OK {
			return errors.New(failure.Message())
		}
		return nil
	}
	return fmt.Errorf("no node reached the control log:\n%w", errors.Join(failures...))
}
