package chunkserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/memnet"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	east volume.Region = iota
	west
	europe

	testSecret = "secret"
)

// testCluster runs chunk servers without Raft, so that a test sets the cluster map itself.
type testCluster struct {
	// isAllReferenced makes the shards contradict every deletion.
	isAllReferenced atomic.Bool
	// untrustedNode is the ID of a node with another history, or 0.
	untrustedNode atomic.Uint32

	t           *testing.T
	directory   *provision.Directory
	network     *memnet.Network
	clusterMap  *clustermap.Holder
	capacity    int64
	nodes       []*testNode // The first three are indexed by region.
	clientCount int
}

type testNode struct {
	*Server
	cluster     *testCluster
	member      config.Member
	disk        *vfs.MemFS
	wrapFS      func(vfs.FS) vfs.FS
	clusterMap  *clustermap.Holder
	host        *memnet.Host
	garbage     atomic.Uint32
	diskVerdict atomic.Uint32 // A DiskVerdict.
	stop        func()        // nil while the node is stopped.
	// authorizationDelay stands for the wait of a starting node for the control log.
	authorizationDelay time.Duration
}

// runCluster calls test in virtual time, with all groups on the first node of each region.
func runCluster(t *testing.T, nodeCount int, test func(t *testing.T, cluster *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, nodeCount)
		cluster.startAll()
		test(t, cluster)
	})
}

func newTestCluster(t *testing.T, nodeCount int) *testCluster {
	settings := provision.NewCluster(netsim.Regions())
	settings.ShardCount, settings.PlacementGroupCount = 2, 4
	for index := range nodeCount {
		region := settings.Regions[index%volume.RegionCount]
		provision.AddInitialMember(settings, region, fmt.Sprintf("%s-node-%d:7400", region, index/volume.RegionCount))
	}
	directory, err := provision.Create(t.TempDir(), settings, config.Node{DataDirectory: "/data"})
	require.NoError(t, err)
	initialMap, err := settings.NewInitialMap()
	require.NoError(t, err)
	for _, placement := range clustermap.GetPlacements(initialMap) {
		for region := range placement.Nodes {
			placement.Nodes[region] = uint32(settings.Nodes[region].ID)
		}
	}
	cluster := &testCluster{t: t, directory: directory, network: memnet.New(netsim.DefaultRoundTrips()), clusterMap: clustermap.NewHolder(initialMap)}
	for _, member := range settings.Nodes {
		node := &testNode{cluster: cluster, member: member, disk: vfs.NewCrashableMem(), clusterMap: clustermap.NewHolder(initialMap)}
		cluster.nodes = append(cluster.nodes, node)
		t.Cleanup(node.kill)
	}
	return cluster
}

func (cluster *testCluster) startAll() {
	for _, node := range cluster.nodes {
		node.start()
	}
	cluster.waitUntilHealthy()
}

func (cluster *testCluster) newLogger(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(cluster.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("process", name)
}

func (node *testNode) start() {
	t, cluster := node.cluster.t, node.cluster
	settings, err := config.LoadNode(provision.GetNodePath(cluster.directory.Path, node.member.Name))
	require.NoError(t, err)
	endpoint, err := transport.NewEndpoint(settings.Connection)
	require.NoError(t, err)
	node.host = cluster.network.NewHost(node.member.Name, node.member.Region)
	endpoint.Dial = node.host.Dial
	region := volume.Region(slices.Index(netsim.Regions(), node.member.Region))
	logger, registry := cluster.newLogger(node.member.Name), prometheus.NewRegistry()
	services, pool := transport.NewServer(endpoint), transport.NewPool(endpoint, node.clusterMap.Get)
	mesh := transport.NewMesh(services, pool, region, slog.New(slog.DiscardHandler), registry)
	var disk vfs.FS = node.disk
	if node.wrapFS != nil {
		disk = node.wrapFS(disk)
	}
	server, err := Open(Config{
		MayRead: func(pki.Identity) bool { return true },
		Node:    node.member.ID, Region: region, FS: disk, Directory: "/chunks", Capacity: cluster.capacity, RepairRate: 8 << 20,
		ClusterMap: node.clusterMap, Pool: pool, Links: mesh, Logger: logger, Registerer: registry,
		FindGarbage:    func(int64) Garbage { return Garbage(node.garbage.Load()) },
		GetDiskVerdict: func() DiskVerdict { return DiskVerdict(node.diskVerdict.Load()) },
		IsTrusted:      func(id volume.NodeID) bool { return uint32(id) != cluster.untrustedNode.Load() },
		ConfirmGarbage: func(_ context.Context, _ volume.ShardID, references []*metapb.ChunkReference) (isGarbage []bool, _ error) {
			for range references {
				isGarbage = append(isGarbage, !cluster.isAllReferenced.Load())
			}
			return isGarbage, nil
		},
		Authorize: func(_ context.Context, token *metapb.SessionToken) error {
			time.Sleep(node.authorizationDelay)
			if string(token.Secret) != testSecret {
				return chunk.ErrUnauthorized
			}
			return nil
		},
	})
	require.NoError(t, err)
	server.Register(services)
	ctx, cancel := context.WithCancel(context.Background())
	listener := node.host.Listen(node.member.Address)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { mesh.Run(ctx) })
	goroutines.Go(func() { assert.NoError(t, server.Run(ctx)) })
	goroutines.Go(func() { assert.NoError(t, services.Serve(listener)) })
	node.Server, node.stop = server, func() {
		cancel()
		pool.Close()
		services.Stop()
		listener.Close()
		goroutines.Wait()
		assert.NoError(t, server.Close())
	}
}

// kill stops the node and discards its unsynced writes.
func (node *testNode) kill() {
	if node.stop != nil {
		node.host.Close()
		node.disk = chunktest.CloneDisk(node.disk, 0, 0)
		node.stop()
		node.stop = nil
	}
}

func (node *testNode) restartOn(disk *vfs.MemFS) {
	node.kill()
	node.disk = disk
	node.start()
}

func (node *testNode) getState(message *metapb.ChunkReference) chunkstore.State {
	reference, err := chunk.ParseReference(message)
	require.NoError(node.cluster.t, err)
	state, _ := useReplica(node.Server, func(replica *replica) (chunkstore.State, error) { return replica.store.GetState(reference.ID) })
	return state
}

func (node *testNode) getStatus() Status {
	status, err := node.GetStatus(node.cluster.t.Context())
	require.NoError(node.cluster.t, err)
	return status
}

func (node *testNode) getRepairedBytes() int {
	return int(testutil.ToFloat64(node.metrics.repairedBytes))
}

func (cluster *testCluster) partition(target string) {
	require.NoError(cluster.t, cluster.network.Partition(target))
}

func (cluster *testCluster) heal() {
	require.NoError(cluster.t, cluster.network.Heal(netsim.AllTargets))
}

// moveGroups assigns all groups of a region to target. The nodes in outdated keep their old map.
func (cluster *testCluster) moveGroups(region volume.Region, target *testNode, outdated ...*testNode) {
	cluster.moveFirstGroups(len(cluster.clusterMap.Get().PlacementGroups), region, target, outdated...)
}

func (cluster *testCluster) moveFirstGroups(count int, region volume.Region, target *testNode, outdated ...*testNode) {
	next := cluster.clusterMap.Get().CloneVT()
	next.Version++
	for _, placement := range next.PlacementGroups[:count] {
		placement.Nodes[region], placement.SinceVersions[region] = uint32(target.member.ID), next.Version
	}
	cluster.clusterMap.Update(next)
	for _, node := range cluster.nodes {
		if !slices.Contains(outdated, node) {
			node.clusterMap.Update(next)
		}
	}
}

func (cluster *testCluster) waitUntilHealthy() {
	cluster.t.Helper()
	chunktest.WaitUntil(cluster.t, 2*time.Minute, "a healthy cluster", func() bool {
		return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool {
			status, err := node.GetStatus(cluster.t.Context())
			return node.stop != nil && (err != nil || status.RefillingGroupCount+status.LaggingGroupCount+int(status.DamagedCount) > 0)
		})
	})
}

func (cluster *testCluster) requireThreeCopies(references ...*metapb.ChunkReference) {
	cluster.t.Helper()
	regions, err := cluster.newClient(east).LocateChunks(cluster.t.Context(), references)
	require.NoError(cluster.t, err)
	require.Equal(cluster.t, slices.Repeat([]volume.RegionSet{volume.AllRegions}, len(references)), regions)
}

type testClient struct {
	*chunkclient.Client
	t     *testing.T
	name  string
	pool  *transport.Pool
	token *metapb.SessionToken
}

func (cluster *testCluster) newClient(region volume.Region) *testClient {
	return cluster.newClientWithConnections(region, func(connection net.Conn) net.Conn { return connection })
}

func (cluster *testCluster) newClientWithConnections(region volume.Region, wrapConnection func(net.Conn) net.Conn) *testClient {
	t, regionName := cluster.t, netsim.Regions()[region]
	settings, err := config.LoadClient(provision.GetClientPath(cluster.directory.Path, regionName))
	require.NoError(t, err)
	endpoint, err := transport.LoadEndpoint(settings)
	require.NoError(t, err)
	cluster.clientCount++
	name := fmt.Sprintf("client-%d", cluster.clientCount)
	host := cluster.network.NewHost(name, regionName)
	endpoint.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := host.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return wrapConnection(connection), nil
	}
	pool := transport.NewPool(endpoint, cluster.clusterMap.Get)
	client := chunkclient.New(chunkclient.Config{Region: region, ClusterMap: cluster.clusterMap.Get, Pool: pool, Logger: cluster.newLogger(name)})
	t.Cleanup(func() {
		client.Close()
		pool.Close()
	})
	token := &metapb.SessionToken{Session: uint64(cluster.clientCount), Secret: []byte(testSecret)}
	return &testClient{Client: client, t: t, name: name, pool: pool, token: token}
}

// getContent returns the data that the test clients give to a chunk. The inode number is the seed.
func getContent(reference *metapb.ChunkReference) []byte {
	return chunktest.GenerateData(reference.Inode, int(reference.Size))
}

func (client *testClient) startUpload(seed uint64, size int) *chunkclient.Upload {
	return client.Upload(client.t.Context(), client.token, volume.InodeID(seed), chunktest.GenerateData(seed, size), chunkclient.UploadOptions{})
}

// uploadChunks uploads count chunks concurrently and waits for them.
func (client *testClient) uploadChunks(count, size int) (references []*metapb.ChunkReference) {
	client.t.Helper()
	var uploads []*chunkclient.Upload
	for seed := range count {
		uploads = append(uploads, client.startUpload(uint64(seed), size))
	}
	for _, upload := range uploads {
		require.NoError(client.t, upload.Wait(client.t.Context()))
		references = append(references, upload.Reference())
	}
	return references
}

func (client *testClient) requireContent(references ...*metapb.ChunkReference) {
	client.t.Helper()
	for _, reference := range references {
		data, err := client.Read(client.t.Context(), reference, 0, reference.Size)
		require.NoError(client.t, err)
		require.True(client.t, slices.Equal(getContent(reference), data), "content of %v", reference)
	}
}

// makeReference returns a reference of the client's session that has not been uploaded.
func (client *testClient) makeReference(counter uint64) *metapb.ChunkReference {
	reference := &metapb.ChunkReference{Session: client.token.Session, Counter: counter, Inode: counter, Size: 5000}
	reference.Checksum = chunk.ComputeChecksum(getContent(reference))
	return reference
}
