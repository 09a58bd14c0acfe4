package linkrepair

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// session sends operations that package client has no call for. It caches nothing.
type session struct {
	router atomic.Pointer[router.Router]
	pool   *transport.Pool
	// lastNumber is that of the last transaction.
	lastNumber uint64
}

func openSession(ctx context.Context, endpoint transport.Endpoint) (*session, error) {
	initialMap, err := endpoint.Cluster.NewInitialMap()
	if err != nil {
		return nil, err
	}
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	created := &session{}
	created.pool = transport.NewPool(endpoint, func() *clusterpb.ClusterMap {
		if opened := created.router.Load(); opened != nil {
			return opened.ClusterMap()
		}
		return initialMap
	})
	opened, err := router.Open(ctx, router.Config{
		ClusterMap: initialMap, HostName: hostName, MountName: "kivo fsck", Listener: uncachedListener{},
		Connect: func(node *clusterpb.Node) (grpc.ClientConnInterface, error) {
			return created.pool.Get(volume.NodeID(node.GetId()), transport.ClassMetadata), nil
		},
	})
	if err != nil {
		created.pool.Close()
		return nil, err
	}
	created.router.Store(opened)
	return created, nil
}

func (s *session) close() {
	s.router.Load().Close()
	s.pool.Close()
}

// refusalError is the errno of an operation that has changed nothing.
type refusalError struct{ syscall.Errno }

// commitPart prepares and commits a transaction of steps in shard, and in no other participant.
func (s *session) commitPart(ctx context.Context, shard volume.ShardID, label uint64, steps ...*metapb.EntryStep) error {
	current := s.router.Load().Session()
	s.lastNumber++
	id := &metapb.TransactionID{Session: uint64(current.ID()), Number: s.lastNumber}
	for _, operation := range []*metapb.NamespaceOperation{
		{Kind: &metapb.NamespaceOperation_Transaction{Transaction: &metapb.Transaction{Id: id, Entries: steps, Tenant: label}}},
		{Kind: &metapb.NamespaceOperation_Resolution{Resolution: &metapb.Resolution{Id: id, IsCommitted: true}}},
	} {
		response, err := current.Execute(ctx, shard, metapb.NewOperation(operation), nil)
		if err != nil {
			return err
		}
		if errno := response.GetResult().GetNamespace().GetErrno(); errno != 0 {
			return refusalError{syscall.Errno(errno)}
		}
	}
	return nil
}

// findTenantRoot returns 0 if shard has no tenant with label.
func (s *session) findTenantRoot(ctx context.Context, shard volume.ShardID, label uint64) (volume.InodeID, error) {
	request := &metapb.Request{Shard: uint32(shard), Kind: &metapb.Request_GetUsage{GetUsage: &metapb.GetUsage{Tenant: label}}}
	response, err := s.router.Load().Session().Call(ctx, request, nil)
	return volume.InodeID(response.GetTenantRow().GetSettings().GetRoot()), err
}

// uncachedListener implements router.Listener.
type uncachedListener struct{}

func (uncachedListener) OnInvalidation(_ *metapb.Invalidation, acknowledge func()) { acknowledge() }
func (uncachedListener) OnLeaseRenewed(*router.Lease)                              {}
func (uncachedListener) OnLeaseVoided(*router.Lease)                               {}
func (uncachedListener) OnLockEvent(*metapb.LockEvent)                             {}
func (uncachedListener) OnSessionEnded(*router.Session)                            {}
