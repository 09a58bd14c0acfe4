package cli

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/node/health"
	"github.com/kivane/kivo/internal/transport"
)

type nodeAnswer[Result any] struct {
	nodeName string
	result   Result
}

// callEachNode runs call on all reachable nodes at once. It fails only if none answers.
func callEachNode[Result any](
	ctx context.Context, endpoint transport.Endpoint, call func(context.Context, grpc.ClientConnInterface) (Result, error),
) (answers []nodeAnswer[Result], silentNodes []string, _ error) {
	const timeout = 10 * time.Second
	collector, err := health.NewCollector(endpoint)
	if err != nil {
		return nil, nil, err
	}
	defer collector.Close()
	nodes := collector.GetStatus(ctx).Nodes
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results, failures := make([]Result, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		if node.IsReachable {
			connection := collector.Pool.Get(node.ID, transport.ClassMetadata)
			group.Go(func() { results[index], failures[index] = call(ctx, connection) })
		}
	}
	group.Wait()

	silentNodes = []string{}
	for index, node := range nodes {
		if node.IsReachable && failures[index] == nil {
			answers = append(answers, nodeAnswer[Result]{node.Name, results[index]})
		} else {
			silentNodes = append(silentNodes, node.Name)
		}
	}
	if len(answers) == 0 {
		return nil, nil, errors.Join(errors.New("no node answered; `kivo status` says why"), errors.Join(failures...))
	}
	return answers, silentNodes, nil
}
