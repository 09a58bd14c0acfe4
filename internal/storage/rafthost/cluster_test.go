package rafthost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/volume"
)

// Node n is in region (n-1) % 3.
const (
	east volume.NodeID = iota + 1
	west
	europe
	secondEast
	secondWest
	secondEurope
)

const stateFlushInterval = 15 * time.Second

func getTestRegion(node volume.NodeID) volume.Region { return volume.Region((node - 1) % 3) }

type clusterOptions struct {
	// nodeCount and shardCount default to 3 and 2.
	nodeCount, shardCount int
	// configure, if set, changes each node's configuration.
	configure func(*Config)
	// newMachine, if set, replaces testMachine.
	newMachine func(*testBoot, raftgroup.Group) raftgroup.StateMachine
}

// testCluster runs hosts on an in-memory network with the reference round trips.
type testCluster struct {
	t          testing.TB
	options    clusterOptions
	initialMap *clusterpb.ClusterMap
	history    *history
	hub        atomic.Uint32
	links      map[[2]volume.NodeID]*testLink
	disks      map[volume.NodeID]*vfs.MemFS
	boots      [secondEurope + 1]atomic.Pointer[testBoot]
	// syncDelays holds the time.Duration of each node's log writes.
	syncDelays [secondEurope + 1]atomic.Int64
}

// testBoot is one run of a node. It implements Network.
type testBoot struct {
	cluster    *testCluster
	node       volume.NodeID
	host       *Host
	holder     *clustermap.Holder
	server     *grpc.Server
	connection *grpc.ClientConn
	// isDead is set before the disk is cloned, so nothing later has an effect.
	isDead, hasFailed atomic.Bool
	machines          sync.Map
}

func runCluster(t *testing.T, options clusterOptions, test func(t *testing.T, cluster *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, options)
		cluster.startAll()
		cluster.waitUntilHealthy()
		test(t, cluster)
	})
}

func newTestCluster(t testing.TB, options clusterOptions) *testCluster {
	options.nodeCount = max(options.nodeCount, 3)
	if options.shardCount == 0 {
		options.shardCount = 2
	}
	cluster := &testCluster{
		t: t, options: options, history: newHistory(t),
		links: make(map[[2]volume.NodeID]*testLink), disks: make(map[volume.NodeID]*vfs.MemFS),
	}
	var nodes []*clusterpb.Node
	var deliveries sync.WaitGroup
	for _, source := range cluster.getNodes() {
		nodes = append(nodes, &clusterpb.Node{Id: uint32(source), Name: fmt.Sprint("node-", source), Region: uint32(getTestRegion(source))})
		cluster.disks[source] = vfs.NewCrashableMem()
		for _, target := range cluster.getNodes() {
			link := &testLink{urgent: make(chan testPacket, 1024), normal: make(chan testPacket, 4096)}
			cluster.links[[2]volume.NodeID{source, target}] = link
			deliveries.Go(func() { cluster.deliverPackets(link.urgent, link, source, target) })
			deliveries.Go(func() { cluster.deliverPackets(link.normal, link, source, target) })
		}
	}
	var err error
	cluster.initialMap, err = clustermap.NewInitial([]string{"east", "west", "europe"}, nodes, options.shardCount, 1)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, node := range cluster.getNodes() {
			cluster.stop(node)
		}
		for _, link := range cluster.links {
			close(link.urgent)
			close(link.normal)
		}
		deliveries.Wait()
	})
	return cluster
}

func (cluster *testCluster) getNodes() (nodes []volume.NodeID) {
	for index := range cluster.options.nodeCount {
		nodes = append(nodes, volume.NodeID(index+1))
	}
	return nodes
}

func (cluster *testCluster) newConfig(boot *testBoot) Config {
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("KIVO_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(cluster.t.Output(), nil)).With("self", boot.node)
	}
	config := Config{
		Node: boot.node, FileSystem: cluster.disks[boot.node], Directory: "/data/metadata", Network: boot, ClusterMap: boot.holder,
		Limits: Limits{CacheSize: 1 << 20, MemTableSize: 1 << 20, MaxLogSize: 64 << 10, FlushInterval: stateFlushInterval},
		Logger: logger, Metrics: prometheus.NewRegistry(), OnStorageFailure: func(error) { boot.hasFailed.Store(true) },
		IsDiskHung:     func() bool { return false },
		beforeLogWrite: func() { time.Sleep(time.Duration(cluster.syncDelays[boot.node].Load())) },
	}
	if cluster.options.configure != nil {
		cluster.options.configure(&config)
	}
	return config
}

func (cluster *testCluster) start(node volume.NodeID) {
	if cluster.boots[node].Load() != nil {
		return
	}
	boot := &testBoot{cluster: cluster, node: node, holder: clustermap.NewHolder(cluster.initialMap)}
	var err error
	boot.host, err = Open(cluster.newConfig(boot))
	require.NoError(cluster.t, err)
	factory := func(group raftgroup.Group) raftgroup.StateMachine {
		if cluster.options.newMachine != nil {
			return cluster.options.newMachine(boot, group)
		}
		return newTestMachine(boot, group)
	}
	boot.host.RegisterShardFactory(factory)
	boot.host.RegisterControlFactory(factory)

	listener := bufconn.Listen(1 << 20)
	boot.server = grpc.NewServer(grpc.WaitForHandlers(true), grpc.MaxRecvMsgSize(16<<20),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			time.Sleep(testRoundTrips[1][2])
			return handler(server, stream)
		}))
	boot.host.RegisterService(boot.server)
	go func() { _ = boot.server.Serve(listener) }()
	boot.connection, err = grpc.NewClient("passthrough:///peer", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(cluster.t, err)
	cluster.boots[node].Store(boot)
	boot.host.Start()
	boot.host.AllowBootstrap() // At every start, so that disk validation alone must protect a wiped disk.
}

func (cluster *testCluster) startAll() {
	for _, node := range cluster.getNodes() {
		cluster.start(node)
	}
}

// stop closes a node, which flushes its state.
func (cluster *testCluster) stop(node volume.NodeID) {
	boot := cluster.boots[node].Swap(nil)
	if boot == nil {
		return
	}
	boot.isDead.Store(true)
	require.NoError(cluster.t, boot.connection.Close())
	boot.server.Stop()
	if err := boot.host.Close(); !boot.hasFailed.Load() {
		require.NoError(cluster.t, err)
	}
}

// copyDisk returns what a power loss would leave, with unsyncedPercent of the unsynced blocks.
func (cluster *testCluster) copyDisk(node volume.NodeID, unsyncedPercent int) *vfs.MemFS {
	return cluster.disks[node].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(uint64(node), 0))})
}

// losePower stops nodes at one instant.
func (cluster *testCluster) losePower(unsyncedPercent int, nodes ...volume.NodeID) {
	for _, node := range nodes {
		if boot := cluster.boots[node].Load(); boot != nil {
			boot.isDead.Store(true)
		}
	}
	for _, node := range nodes {
		cluster.disks[node] = cluster.copyDisk(node, unsyncedPercent)
		cluster.stop(node)
	}
}

func (cluster *testCluster) replaceDisk(node volume.NodeID, disk *vfs.MemFS) {
	cluster.stop(node)
	cluster.disks[node] = disk
}

func (cluster *testCluster) getHost(node volume.NodeID) *Host { return cluster.boots[node].Load().host }

func (cluster *testCluster) getStatus(node volume.NodeID, group raftgroup.GroupID) raftgroup.GroupStatus {
	return cluster.getHost(node).GetStatus().GetGroup(group)
}

// getMachine returns nil unless node runs a replica of group.
func (cluster *testCluster) getMachine(node volume.NodeID, group raftgroup.GroupID) *testMachine {
	if boot := cluster.boots[node].Load(); boot != nil {
		if machine, isFound := boot.machines.Load(group); isFound {
			return machine.(*testMachine)
		}
	}
	return nil
}

// getMap returns the newest map of any running node.
func (cluster *testCluster) getMap() *clusterpb.ClusterMap {
	newest := cluster.initialMap
	for _, node := range cluster.getNodes() {
		if boot := cluster.boots[node].Load(); boot != nil && boot.holder.Get().Version > newest.Version {
			newest = boot.holder.Get()
		}
	}
	return newest
}

// changePlacement publishes the next map on one node. The others learn it from their peers.
func (cluster *testCluster) changePlacement(publisher volume.NodeID, group raftgroup.GroupID, change func(*clusterpb.Placement)) {
	next := cluster.getMap().CloneVT()
	next.Version++
	change(raftgroup.GetPlacement(next, group))
	require.NoError(cluster.t, clustermap.Validate(next))
	cluster.boots[publisher].Load().holder.Update(next)
}

// waitUntil polls condition for two minutes.
func (cluster *testCluster) waitUntil(description string, condition func() bool) {
	cluster.t.Helper()
	if (poll.Poller{Interval: 10 * time.Millisecond, Timeout: 2 * time.Minute}).Until(condition) {
		return
	}
	for _, node := range cluster.getNodes() {
		if boot := cluster.boots[node].Load(); boot != nil {
			cluster.t.Logf("node %d: %+v", node, boot.host.GetStatus())
		}
	}
	require.FailNow(cluster.t, "timed out waiting until "+description)
}

// waitUntilHealthy waits until the assigned nodes are the only, current voters of every group, led from the hub.
func (cluster *testCluster) waitUntilHealthy() {
	cluster.t.Helper()
	cluster.waitUntil("every group is healthy", func() bool {
		clusterMap := cluster.getMap()
		for _, group := range raftgroup.GetGroupIDs(clusterMap) {
			nodes := raftgroup.GetPlacement(clusterMap, group).Nodes
			for _, node := range nodes {
				status := cluster.getStatus(volume.NodeID(node), group)
				if !status.IsVoter || !status.IsCaughtUp || status.IsSwapPending || len(status.Voters) != 3 || uint32(status.Leader) != nodes[cluster.hub.Load()] {
					return false
				}
			}
		}
		return true
	})
}

// execute commits data through node and records it as acknowledged.
func (cluster *testCluster) execute(ctx context.Context, node volume.NodeID, group raftgroup.GroupID, data []byte) error {
	machine := cluster.getMachine(node, group)
	if machine == nil {
		return raftgroup.ErrClosed
	}
	index, err := machine.group.Execute(ctx, data)
	if err == nil && !machine.boot.isDead.Load() {
		cluster.history.recordAcknowledgement(group, index.(uint64), data)
	}
	return err
}

func (cluster *testCluster) executeWithin(timeout time.Duration, node volume.NodeID, group raftgroup.GroupID, data []byte) error {
	ctx, cancel := context.WithTimeout(cluster.t.Context(), timeout)
	defer cancel()
	return cluster.execute(ctx, node, group, data)
}

// write commits count values of size bytes through node, concurrently.
func (cluster *testCluster) write(node volume.NodeID, group raftgroup.GroupID, count, size int) {
	cluster.t.Helper()
	cluster.waitUntil("the replica runs", func() bool { return cluster.getMachine(node, group) != nil })
	errs := make([]error, count)
	var writers sync.WaitGroup
	for index := range count {
		writers.Go(func() { errs[index] = cluster.executeWithin(time.Minute, node, group, cluster.history.newValue(size)) })
	}
	writers.Wait()
	require.NoError(cluster.t, errors.Join(errs...))
}

// startLoad writes and reads through every replica until the returned function is called.
func (cluster *testCluster) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	var clients sync.WaitGroup
	for _, node := range cluster.getNodes() {
		for _, group := range raftgroup.GetGroupIDs(cluster.initialMap) {
			clients.Go(func() {
				for ctx.Err() == nil {
					if cluster.execute(ctx, node, group, cluster.history.newValue(1000)) != nil {
						time.Sleep(50 * time.Millisecond)
					}
					cluster.checkReadIndex(ctx, node, group)
				}
			})
		}
	}
	stop = func() { cancel(); clients.Wait() }
	cluster.t.Cleanup(stop)
	return stop
}

func (cluster *testCluster) checkReadIndex(ctx context.Context, node volume.NodeID, group raftgroup.GroupID) {
	machine, expectedIndex := cluster.getMachine(node, group), cluster.history.getLastIndex(group)
	if machine == nil {
		return
	}
	if index, err := machine.group.ReadIndex(ctx); err == nil && index < expectedIndex {
		cluster.t.Errorf("ReadIndex of %s on node %d returned %d after index %d was applied", group, node, index, expectedIndex)
	}
}

// verifyReplicas checks that every assigned replica holds every acknowledged value.
func (cluster *testCluster) verifyReplicas() {
	cluster.t.Helper()
	cluster.waitUntilHealthy()
	for _, group := range raftgroup.GetGroupIDs(cluster.initialMap) {
		for _, node := range raftgroup.GetPlacement(cluster.getMap(), group).Nodes {
			handle := cluster.getMachine(volume.NodeID(node), group).group
			ctx, cancel := context.WithTimeout(cluster.t.Context(), time.Minute)
			_, err := handle.ReadIndex(ctx)
			cancel()
			require.NoError(cluster.t, err)
			cluster.history.verifyAcknowledgements(group, handle.GetReader())
		}
	}
}
