package membership_test

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

// replaceAllNodes replaces each REGION-node-0 by REGION-node-1 under load. The cluster files of the nodes and clients then
// list no other current node, and have the discovery addresses REGION-discovery:7400, at which nothing listens yet.
func replaceAllNodes(t *testing.T, cluster *testcluster.Cluster) *workload {
	load, admin, settings := startWorkload(t, cluster), connectAdmin(t, cluster), *cluster.Directory.Cluster
	settings.Discovery = map[string]string{}
	var added []config.Member
	for index, region := range settings.Regions {
		settings.Discovery[region] = region + "-discovery:7400"
		node := admin.NewNode(volume.Region(index), "", region+"-node-1:7400")
		require.NoError(t, admin.AddNode(t.Context(), node))
		added = append(added, config.Member{ID: volume.NodeID(node.Id), Name: node.Name, Region: region, Address: node.Address})
		cluster.AddNode(added[index])
	}
	cluster.WaitUntilHealthy()
	admin = connectAdmin(t, cluster)
	for _, member := range settings.Nodes {
		node, err := admin.FindNode(member.Name)
		require.NoError(t, err)
		require.NoError(t, admin.RemoveNode(t.Context(), node, ignoreProgress))
		<-cluster.Node(member.Name).Done()
		require.ErrorContains(t, cluster.TakeFailure(member.Name), "has been removed")
	}
	cluster.Admin().Cluster.AddedNodes = added
	for _, member := range slices.Concat(settings.Nodes, added) {
		for _, path := range []string{
			provision.GetNodePath(cluster.Directory.Path, member.Name), provision.GetClientPath(cluster.Directory.Path, member.Region),
		} {
			require.NoError(t, config.Save(filepath.Join(filepath.Dir(path), provision.ClusterFileName), &settings))
		}
	}
	return load
}

// startLoadBalancers forwards the connections to each REGION-discovery:7400 to REGION-node-1.
func startLoadBalancers(t *testing.T, cluster *testcluster.Cluster) {
	for _, region := range cluster.Directory.Cluster.Regions {
		host := cluster.Network.NewHost(region+"-discovery", region)
		listener := host.Listen(region + "-discovery:7400")
		t.Cleanup(func() { listener.Close(); host.Close() })
		go func() {
			for {
				caller, err := listener.Accept()
				if err != nil {
					return
				}
				node, err := host.Dial(context.Background(), region+"-node-1:7400")
				if err != nil {
					caller.Close()
					continue
				}
				go forwardBytes(node, caller)
				go forwardBytes(caller, node)
			}
		}()
	}
}

func forwardBytes(destination, source net.Conn) {
	_, _ = io.Copy(destination, source)
	destination.Close()
}

func TestEmptyDiskAndNewClientDiscoverReplacedNodes(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		load := replaceAllNodes(t, cluster)
		startLoadBalancers(t, cluster)
		cluster.Wipe("east-node-1")
		cluster.Start("east-node-1")
		load.verifyAfterLossOf("west-node-1")
	})
}

func TestDiscoveryIsRepeatedAfterAFailureAtTheStart(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		load := replaceAllNodes(t, cluster)
		cluster.Wipe("east-node-1")
		cluster.Start("east-node-1")
		const outageDuration = 20 * time.Second
		startTime := time.Now()
		time.AfterFunc(outageDuration, func() { startLoadBalancers(t, cluster) })
		testclient.Connect(t, cluster, "west")
		require.GreaterOrEqual(t, time.Since(startTime), outageDuration, "the client connected without discovery")

		<-cluster.Node("east-node-1").Done()
		require.ErrorContains(t, cluster.TakeFailure("east-node-1"), "restart it")
		cluster.Start("east-node-1")
		load.verifyAfterLossOf("west-node-1")
	})
}

func TestEmptyRemovedNodesExitAfterDiscovery(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		load := replaceAllNodes(t, cluster)
		startLoadBalancers(t, cluster)
		initialMembers := cluster.Directory.Cluster.Nodes
		for _, member := range initialMembers {
			cluster.Wipe(member.Name)
			cluster.Start(member.Name)
		}
		for _, member := range initialMembers {
			node := cluster.Node(member.Name)
			require.Len(t, node.Endpoint.Cluster.AddedNodes, volume.RegionCount)
			<-node.Done()
			require.ErrorContains(t, cluster.TakeFailure(member.Name), "has been removed")
		}
		load.verifyAfterLossOf("west-node-1")
	})
}
