package transport

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// NoHedging is the hedge delay at which CallAnyNode runs one call at a time.
const NoHedging time.Duration = -1

// NodeFailure is the gRPC status of a failed call to Node.
type NodeFailure[Node any] struct {
	Node Node
	*status.Status
}

// CallAnyNode runs call, which must be idempotent, on nodes in order. It starts the next call after each failure, and after each
// hedgeDelay without a response. It returns at the first success, at the first code for which isFinal is true, or when all calls have failed.
// failures is in order of completion, and is nil on success. nodes must not be empty. The caller cancels the calls that still run.
func CallAnyNode[Node, Response any](
	nodes []Node, hedgeDelay time.Duration, isFinal func(codes.Code) bool, call func(Node) (Response, error),
) (response Response, failures []NodeFailure[Node]) {
	type attempt struct {
		node     Node
		response Response
		err      error
	}
	finished := make(chan attempt, len(nodes))
	for unstarted := nodes; len(failures) < len(nodes); {
		var hedge <-chan time.Time
		if len(unstarted) > 0 {
			node := unstarted[0]
			unstarted = unstarted[1:]
			if hedgeDelay != NoHedging {
				hedge = time.After(hedgeDelay)
			}
			go func() {
				response, err := call(node)
				finished <- attempt{node, response, err}
			}()
		}
		select {
		case <-hedge:
		case first := <-finished:
			if first.err == nil {
				return first.response, nil
			}
			failures = append(failures, NodeFailure[Node]{first.node, status.Convert(first.err)})
			if isFinal(status.Code(first.err)) {
				return response, failures
			}
		}
	}
	return response, failures
}
