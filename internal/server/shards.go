package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/shardserver"
	"github.com/kivane/kivo/internal/volume"
)

type shardsArea struct {
	shards *shardserver.Host
}

func (node *Node) startShards() error {
	node.shards = shardserver.NewHost(shardserver.Options{
		Node: node.ID, Region: node.Region, ClusterMap: node.ClusterMap,
		Services: node.Services, Pool: node.Pool, Mesh: node.Mesh, Logger: node.Logger, Metrics: node.Metrics,
		Authenticate: node.control.Authenticate, Fail: node.Fail,
	})
	node.raftHost.RegisterShardFactory(node.shards.NewStateMachine)
	node.OnDrain(node.shards.Resign)
	node.AddReadinessCheck(node.shards.CheckReady)
	node.AddStatus("leases", func(ctx context.Context) *statuspb.Section {
		return node.shards.GetStatus(ctx, node.newSessionDescriber(ctx))
	})
	node.Go(func(ctx context.Context) error {
		node.shards.RunOwnershipPolicy(ctx)
		return nil
	})
	return nil
}

// newSessionDescriber returns a function that names the mount of a session. It asks the control log on first use.
func (node *Node) newSessionDescriber(ctx context.Context) func(volume.SessionID) string {
	const timeout = 500 * time.Millisecond
	listSessions := sync.OnceValues(func() (*controlpb.ListSessionsResponse, error) {
		listCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return node.control.ListSessions(listCtx)
	})
	return func(id volume.SessionID) string {
		// Without the control log, or once the session has ended, only its number is known.
		response, _ := listSessions()
		for _, session := range response.GetSessions() {
			if record := session.GetRecord(); record.GetId() == uint64(id) {
				client := record.GetOpening().GetClient()
				return fmt.Sprintf("mount %q on %q (session %d)", client.GetMountName(), client.GetHostName(), id)
			}
		}
		return fmt.Sprintf("session %d", id)
	}
}

// GetShards returns the node's shard replicas.
func (node *Node) GetShards() *shardserver.Host { return node.shards }
