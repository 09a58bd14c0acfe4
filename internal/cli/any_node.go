package cli

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/transport"
)

// configuredNodes connects to the nodes of cluster.yaml, for commands that need no cluster map.
type configuredNodes struct {
	*transport.Pool
	members []config.Member
}

func newConfiguredNodes(endpoint transport.Endpoint) configuredNodes {
	return configuredNodes{transport.NewPool(endpoint, func() *clusterpb.ClusterMap { return nil }), endpoint.Cluster.ListMembers()}
}

// callAnyNode returns the first definite answer to call, which must be idempotent.
// It starts the call on a further node after each failure and after each hedgeDelay without an answer.
func callAnyNode[Result any](nodes configuredNodes, hedgeDelay time.Duration, call func(grpc.ClientConnInterface) (Result, error)) (result Result, _ error) {
	type answer struct {
		nodeName string
		result   Result
		err      error
	}
	answers := make(chan answer, len(nodes.members))
	var failures []error
	for startedCount := 0; len(failures) < len(nodes.members); {
		var hedge <-chan time.Time
		if startedCount < len(nodes.members) {
			member := nodes.members[startedCount]
			startedCount++
			hedge = time.After(hedgeDelay)
			connection := nodes.Get(member.ID, transport.ClassMetadata)
			go func() {
				result, err := call(connection)
				answers <- answer{member.Name, result, err}
			}()
		}
		select {
		case <-hedge:
		case first := <-answers:
			switch failure := status.Convert(first.err); failure.Code() {
			case codes.OK:
				return first.result, nil
			case codes.NotFound, codes.PermissionDenied, codes.FailedPrecondition:
				return result, errors.New(failure.Message())
			default:
				failures = append(failures, fmt.Errorf("%s: %s", first.nodeName, failure.Message()))
			}
		}
	}
	return result, fmt.Errorf("the request failed on every node:\n%w", errors.Join(failures...))
}
