package server_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/transport"
)

func TestExcessiveCallRateIsRefusedOnThatConnectionOnly(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const callCount, allowedCount = 3000, 2000
		node := cluster.Node("east-node-0")
		pool := transport.NewPool(cluster.NewClient("east").Endpoint, node.ClusterMap.Get)
		defer pool.Close()
		call := func() codes.Code {
			return callWithEmptyMessage(t.Context(), pool.Get(node.ID, transport.ClassMetadata), controlpb.Control_OpenSession_FullMethodName).Code()
		}
		var refusedCount atomic.Int64
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				if call() == codes.Unavailable {
					refusedCount.Add(1)
				}
			})
		}
		calls.Wait()
		require.InDelta(t, callCount-allowedCount, refusedCount.Load(), 100)
		require.NoError(t, testclient.Connect(t, cluster, "east").Mkdir(t.Context(), "directory", 0o755))
		time.Sleep(time.Second)
		require.Equal(t, codes.InvalidArgument, call())
	})
}
