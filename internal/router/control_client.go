package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/wait"
)

const (
	// controlAttemptTimeout leaves room for several nodes within one session term.
	controlAttemptTimeout = 1500 * time.Millisecond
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

// callControl retries method until it succeeds, is refused in every region, or ctx
// ends. sendTime is when the successful attempt started.
func callControl[Request, Response any](
	ctx context.Context, client *controlClient, method controlMethod[Request, Response], request Request,
) (response Response, sendTime time.Time, err error) {
	var lastError error
	refusalCount := 0
	for attempt := 1; ; attempt++ {
		cursor := client.cursor.Load()
		sendTime = time.Now()
		var service controlpb.ControlClient
		var nodeName string
		if service, nodeName, err = client.connect(cursor); err == nil {
			attemptContext, cancel := context.WithTimeout(ctx, controlAttemptTimeout)
			response, err = method(service, attemptContext, request)
			cancel()
		}
		switch status.Code(err) {
		case codes.OK:
			return response, sendTime, nil
		case codes.NotFound:
			return response, sendTime, fmt.Errorf("%w: %s", ErrSessionEnded, status.Convert(err).Message())
		case codes.InvalidArgument, codes.FailedPrecondition, codes.PermissionDenied, codes.Unauthenticated:
			if refusalCount++; refusalCount == volume.RegionCount {
				return response, sendTime, err
			}
		default:
			refusalCount = 0
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = fmt.Errorf("attempt %d, on node %q: %w", attempt, nodeName, err)
		}
		if ctx.Err() == nil {
			client.cursor.CompareAndSwap(cursor, cursor+1)
			if attempt%volume.RegionCount == 0 {
				_ = wait.Sleep(ctx, controlRetryInterval/2+rand.N(controlRetryInterval))
			}
		}
		if ctx.Err() != nil {
			return response, sendTime, fmt.Errorf("%w; last %w", context.Cause(ctx), lastError)
		}
	}
}
