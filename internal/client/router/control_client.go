package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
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

var errNoAnswer = errors.New("no node answered")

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

// controlAttempt is one call to one node.
type controlAttempt[Response any] struct {
	number   int
	cursor   uint64
	nodeName string
	sendTime time.Time
	response Response
	err      error
}

// callControl retries method, which must be idempotent, until it succeeds, is refused in every region, or
// ctx ends. sendTime is when the successful attempt started. A slow attempt continues concurrently with the next
// one: if the delay is this host's own, cancelling it would let no attempt finish.
func callControl[Request, Response any](
	ctx context.Context, client *controlClient, method controlMethod[Request, Response], request Request,
) (response Response, sendTime time.Time, err error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan controlAttempt[Response])
	var latest controlAttempt[Response]
	startAttempt := func() {
		latest = controlAttempt[Response]{number: latest.number + 1, cursor: client.cursor.Load(), sendTime: suspend.Now()}
		var service controlpb.ControlClient
		service, latest.nodeName, latest.err = client.connect(latest.cursor)
		attempt := latest
		attempts.Go(func() {
			attemptContext, cancel := context.WithTimeout(ctx, controlAttemptTimeout)
			defer cancel()
			if attempt.err == nil {
				attempt.response, attempt.err = method(service, attemptContext, request)
			}
			select {
			case finished <- attempt:
			case <-ctx.Done():
			}
		})
	}

	startAttempt()
	nextAttempt := time.NewTimer(controlHedgeDelay)
	defer nextAttempt.Stop()
	lastError, refusalCount := errNoAnswer, 0
	for {
		select {
		case <-ctx.Done():
			return response, sendTime, fmt.Errorf("%w after %d attempts; last error: %w", context.Cause(ctx), latest.number, lastError)
		case <-nextAttempt.C:
			client.cursor.CompareAndSwap(latest.cursor, latest.cursor+1)
			startAttempt()
			nextAttempt.Reset(controlHedgeDelay)
		case attempt := <-finished:
			switch status.Code(attempt.err) {
			case codes.OK:
				client.cursor.CompareAndSwap(latest.cursor, attempt.cursor)
				return attempt.response, attempt.sendTime, nil
			case codes.NotFound:
				return response, sendTime, fmt.Errorf("%w: %s", ErrSessionEnded, status.Convert(attempt.err).Message())
			case codes.InvalidArgument, codes.FailedPrecondition, codes.PermissionDenied, codes.Unauthenticated:
				if refusalCount++; refusalCount == volume.RegionCount {
					return response, sendTime, attempt.err
				}
			default:
				refusalCount = 0
			}
			if ctx.Err() == nil {
				lastError = fmt.Errorf("node %q: %w", attempt.nodeName, attempt.err)
			}
			if attempt.number == latest.number {
				nextAttempt.Reset(getControlRetryDelay(attempt.number))
			}
		}
	}
}

// getControlRetryDelay returns the time between the failure of the attempt with this number and the next attempt.
func getControlRetryDelay(attemptNumber int) time.Duration {
	if attemptNumber%volume.RegionCount != 0 {
		return 0
	}
	return controlRetryInterval/2 + rand.N(controlRetryInterval)
}
