package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/hedge"
	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// controlHedgeDelay is how long an attempt runs alone. It leaves time for several nodes within one session term.
	controlHedgeDelay = 1500 * time.Millisecond
	// controlAttemptTimeout is the longest round trip at which successive renewals keep a session alive.
	controlAttemptTimeout = volume.SessionTerm / 2
	// controlRetryInterval is the mean delay after every region has failed once.
	controlRetryInterval = 200 * time.Millisecond
)

// controlClient chooses the node for calls of the Control service. It stays
// with a node until a call fails there, and then moves to the next region.
type controlClient struct {
	router *Router
	// cursor modulo RegionCount is the offset from the client's region, and the
	// quotient selects a node within that region.
	cursor atomic.Uint64
}

func newControlClient(router *Router) *controlClient {
	client := &controlClient{router: router}
	client.cursor.Store(uint64(rand.Uint32()) * volume.RegionCount)
	return client
}

func (client *controlClient) connect(cursor uint64) (service controlpb.ControlClient, nodeName string, err error) {
	region := uint32((uint64(client.router.config.Region) + cursor) % volume.RegionCount)
	var nodes []*clusterpb.Node
	for _, node := range client.router.ClusterMap().GetNodes() {
		if node.GetRegion() == region && node.GetState() != clusterpb.NodeState_NODE_STATE_REMOVED {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil, "", status.Errorf(codes.Unavailable, "region %d has no nodes", region)
	}
	node := nodes[cursor/volume.RegionCount%uint64(len(nodes))]
	connection, err := client.router.config.Connect(node)
	return controlpb.NewControlClient(connection), node.GetName(), err
}

type controlMethod[Request, Response any] func(controlpb.ControlClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// callControl retries method, which must be idempotent, until it succeeds, is refused in every region, or
// ctx ends. sendTime is when the successful attempt started.
func callControl[Request, Response any](
	ctx context.Context, client *controlClient, method controlMethod[Request, Response], request Request,
) (response Response, sendTime time.Time, err error) {
	type reply struct {
		response Response
		sendTime time.Time
	}
	refusalCount := 0
	policy := hedge.Policy{
		Cursor: &client.cursor, Delay: controlHedgeDelay, AttemptTimeout: controlAttemptTimeout, GetRetryDelay: getControlRetryDelay,
		IsFinal: func(err error) bool {
			switch status.Code(err) {
			case codes.InvalidArgument, codes.FailedPrecondition, codes.PermissionDenied, codes.Unauthenticated:
				refusalCount++
			default:
				refusalCount = 0
			}
			return refusalCount == volume.RegionCount || errors.Is(err, ErrSessionEnded)
		},
	}
	result, err := hedge.Call(ctx, policy, func(ctx context.Context, cursor uint64) (reply, error) {
		result := reply{sendTime: suspend.Now()}
		service, nodeName, err := client.connect(cursor)
		if err == nil {
			result.response, err = method(service, ctx, request)
		}
		if status.Code(err) == codes.NotFound {
			return result, fmt.Errorf("%w: %s", ErrSessionEnded, status.Convert(err).Message())
		} else if err != nil {
			return result, fmt.Errorf("node %q: %w", nodeName, err)
		}
		return result, nil
	})
	return result.response, result.sendTime, err
}

// getControlRetryDelay returns the time between the failure of the attempt with this number and the next attempt.
func getControlRetryDelay(attemptNumber int) time.Duration {
	if attemptNumber%volume.RegionCount != 0 {
		return 0
	}
	return controlRetryInterval/2 + rand.N(controlRetryInterval)
}
