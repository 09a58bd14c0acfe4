package membership_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

func connectAdmin(t *testing.T, cluster *testcluster.Cluster) *membership.Client {
	admin, err := membership.Connect(t.Context(), cluster.Admin().Endpoint)
	require.NoError(t, err)
	t.Cleanup(admin.Close)
	return admin
}

// workload saves files from every region, and fails the test if a call fails.
type workload struct {
	t       *testing.T
	cluster *testcluster.Cluster
	stop    func()

	mu          sync.Mutex
	files       map[string][]byte
	slowestSave time.Duration
}

func startWorkload(t *testing.T, cluster *testcluster.Cluster) *workload {
	var writers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	load := &workload{t: t, cluster: cluster, files: make(map[string][]byte), stop: func() { cancel(); writers.Wait() }}
	for index, region := range []string{"east", "west", "europe"} {
		writer, random := testclient.Connect(t, cluster, region), rand.NewChaCha8([32]byte{byte(index)})
		require.NoError(t, writer.Mkdir(ctx, region, 0o755))
		writers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				name, content, start := fmt.Sprint(region, "/", count), make([]byte, 2*volume.MaxInlineSize), time.Now()
				_, _ = random.Read(content)
				if err := writer.WriteFile(context.WithoutCancel(ctx), name, content, 0o644); err != nil {
					t.Errorf("save %s: %v", name, err)
					return
				}
				load.mu.Lock()
				load.files[name], load.slowestSave = content, max(load.slowestSave, time.Since(start))
				load.mu.Unlock()
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	t.Cleanup(load.stop)
	time.Sleep(3 * time.Second)
	return load
}

// verifyAfterLossOf compares the replicas, and reads every file back through east while another region is down.
func (load *workload) verifyAfterLossOf(region string) {
	load.stop()
	load.t.Logf("%d saves, the slowest in %s of virtual time", len(load.files), load.slowestSave)
	load.cluster.WaitUntilHealthy()
	admin := connectAdmin(load.t, load.cluster)
	for _, group := range raftgroup.GetGroupIDs(admin.GetMap()) {
		ctx, cancel := context.WithTimeout(load.t.Context(), time.Minute)
		comparison, err := admin.CompareReplicas(ctx, group)
		cancel()
		require.NoError(load.t, err)
		require.EqualValues(load.t, 1, comparison.DistinctCount, "the replicas of %s differ", group)
	}
	load.cluster.Kill(region)
	reader := testclient.Connect(load.t, load.cluster, "east")
	require.Greater(load.t, len(load.files), 20)
	var readers sync.WaitGroup
	for name, expected := range load.files {
		readers.Go(func() {
			if actual, err := reader.ReadFile(load.t.Context(), name); err != nil || !bytes.Equal(expected, actual) {
				load.t.Errorf("read %s: %d bytes, error %v", name, len(actual), err)
			}
		})
	}
	readers.Wait()
}

func waitForMap(t *testing.T, cluster *testcluster.Cluster, condition func(*clusterpb.ClusterMap) bool) {
	require.Eventually(t, func() bool { return condition(cluster.Node("west-node-0").ClusterMap.Get()) }, 2*time.Minute, time.Second)
}

func countItems(clusterMap *clusterpb.ClusterMap, node *clusterpb.Node) int {
	return clustermap.CountMemberships(clustermap.GetPlacements(clusterMap), volume.NodeID(node.Id))
}

func ignoreProgress(*membershippb.DrainProgress) {}

func TestReplaceNodeUnderLoad(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		load, admin := startWorkload(t, cluster), connectAdmin(t, cluster)
		initialMember, err := admin.FindNode("east-node-0")
		require.NoError(t, err)
		require.ErrorContains(t, admin.DrainNode(t.Context(), initialMember, ignoreProgress), `region "east" has no other active node`)
		require.ErrorContains(t, admin.AddNode(t.Context(), admin.NewNode(0, "west-node-0", "added:7400")), "conflicts with")
		require.ErrorContains(t, admin.AddNode(t.Context(), admin.NewNode(0, "", "no-port")), "address")

		added := admin.NewNode(0, "", "added:7400")
		require.NoError(t, admin.AddNode(t.Context(), added))
		cluster.AddNode(config.Member{ID: volume.NodeID(added.Id), Name: added.Name, Region: "east", Address: added.Address})
		waitForMap(t, cluster, func(clusterMap *clusterpb.ClusterMap) bool { return countItems(clusterMap, added) > 0 })

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		require.NoError(t, admin.RemoveNode(ctx, initialMember, ignoreProgress))
		for _, fault := range []func(string){cluster.Start, cluster.Wipe} {
			fault(initialMember.Name)
			cluster.Start(initialMember.Name)
			select {
			case <-cluster.Node(initialMember.Name).Done():
			case <-time.After(time.Minute):
			}
			require.ErrorContains(t, cluster.TakeFailure(initialMember.Name), "has been removed")
		}
		load.verifyAfterLossOf("west")
	})
}

func TestDeadNodeIsReplacedAndReturns(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		load, admin := startWorkload(t, cluster), connectAdmin(t, cluster)
		require.ErrorContains(t, admin.SetOutTimeout(t.Context(), time.Second), "expected at least")
		require.NoError(t, admin.SetOutTimeout(t.Context(), membership.MinOutTimeout))
		dead, err := admin.FindNode("east-node-0")
		require.NoError(t, err)
		cluster.LosePower(dead.Name)
		waitForMap(t, cluster, func(clusterMap *clusterpb.ClusterMap) bool { return countItems(clusterMap, dead) == 0 })
		cluster.WaitUntilHealthy()

		cluster.Start(dead.Name)
		waitForMap(t, cluster, func(clusterMap *clusterpb.ClusterMap) bool { return countItems(clusterMap, dead) > 0 })
		time.Sleep(10 * time.Second)
		load.verifyAfterLossOf("europe")
	})
}

func TestNodeThatKeepsCrashingIsReplaced(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		admin := connectAdmin(t, cluster)
		require.NoError(t, admin.SetOutTimeout(t.Context(), membership.MinOutTimeout))
		crashing, err := admin.FindNode("europe-node-1")
		require.NoError(t, err)
		for range 4 {
			cluster.Kill(crashing.Name)
			time.Sleep(membership.MinOutTimeout * 2 / 3)
			cluster.Start(crashing.Name)
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, clusterpb.NodeState_NODE_STATE_OUT, clustermap.GetNodeByName(cluster.Node("west-node-0").ClusterMap.Get(), crashing.Name).State)
	})
}

func TestNodeWithHungDiskIsReplacedAndReturns(t *testing.T) {
	t.Parallel()
	var hang atomic.Pointer[chan struct{}]
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if resumed := hang.Load(); resumed != nil && isSync {
			<-*resumed
		}
		return nil
	})
	options := testcluster.Options{NodesPerRegion: 2, WrapFS: func(name string, disk vfs.FS) vfs.FS {
		if name != "europe-node-1" {
			return disk
		}
		return errorfs.Wrap(disk, injector)
	}}
	testcluster.Run(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		load, admin := startWorkload(t, cluster), connectAdmin(t, cluster)
		require.NoError(t, admin.SetOutTimeout(t.Context(), membership.MinOutTimeout))
		hung, err := admin.FindNode("europe-node-1")
		require.NoError(t, err)
		resumed := make(chan struct{})
		resume := sync.OnceFunc(func() { close(resumed) })
		defer resume()
		hang.Store(&resumed)
		waitForMap(t, cluster, func(clusterMap *clusterpb.ClusterMap) bool { return countItems(clusterMap, hung) == 0 })
		cluster.WaitUntilHealthy()

		resume()
		waitForMap(t, cluster, func(clusterMap *clusterpb.ClusterMap) bool { return countItems(clusterMap, hung) > 0 })
		load.verifyAfterLossOf("west")
	})
}

func TestRemoveDeadNode(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		load := startWorkload(t, cluster)
		cluster.Wipe("europe-node-1")
		admin := connectAdmin(t, cluster)
		dead, err := admin.FindNode("europe-node-1")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), membership.DefaultOutTimeout/2)
		defer cancel()
		require.NoError(t, admin.RemoveNode(ctx, dead, ignoreProgress))
		load.verifyAfterLossOf("west")
	})
}

func TestRollingRestartFailsNoCall(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		load := startWorkload(t, cluster)
		for _, region := range []string{"east", "west", "europe"} {
			cluster.Stop(region)
			time.Sleep(time.Second)
			cluster.Start(region)
			cluster.WaitUntilHealthy()
		}
		load.verifyAfterLossOf("west")
		require.Less(t, load.slowestSave, volume.LeaseTerm, "a save waited for the lease of a stopped node to expire")
	})
}
