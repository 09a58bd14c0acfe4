package control_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/node/control"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

type idleListener struct{}

func (idleListener) OnInvalidation(_ *metapb.Invalidation, acknowledge func()) { acknowledge() }
func (idleListener) OnLeaseRenewed(*router.Lease)                              {}
func (idleListener) OnLeaseVoided(*router.Lease)                               {}
func (idleListener) OnLockEvent(*metapb.LockEvent)                             {}
func (idleListener) OnSessionEnded(*router.Session)                            {}

type testClient struct {
	*router.Router
	host *testcluster.Client
	pool *transport.Pool
}

func newPool(t *testing.T, host *testcluster.Client) *transport.Pool {
	pool := transport.NewPool(host.Endpoint, func() *clusterpb.ClusterMap { return nil })
	t.Cleanup(pool.Close)
	return pool
}

func openClient(t *testing.T, cluster *testcluster.Cluster, regionName string, openInodes ...volume.InodeID) testClient {
	return openClientWithListener(t, cluster, regionName, idleListener{}, openInodes...)
}

func openClientWithListener(t *testing.T, cluster *testcluster.Cluster, regionName string, listener router.Listener, openInodes ...volume.InodeID) testClient {
	host := cluster.NewClient(regionName)
	pool := newPool(t, host)
	region, err := host.Cluster.FindRegion(regionName)
	require.NoError(t, err)
	clusterMap, err := host.Cluster.NewInitialMap()
	require.NoError(t, err)
	opened, err := router.Open(t.Context(), router.Config{
		Region: region, ClusterMap: clusterMap, HostName: host.Name, Listener: listener, Logger: cluster.Logger,
		Connect: func(node *clusterpb.Node) (grpc.ClientConnInterface, error) {
			return pool.Get(volume.NodeID(node.GetId()), transport.ClassMetadata), nil
		},
		ListOpenInodes: func() []volume.InodeID { return openInodes },
	})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return testClient{opened, host, pool}
}

func isListed(t *testing.T, service *control.Service, id volume.SessionID) bool {
	response, err := service.ListSessions(t.Context())
	assert.NoError(t, err)
	for _, session := range response.GetSessions() {
		if session.GetRecord().GetId() == uint64(id) {
			return true
		}
	}
	return false
}

func TestSessionsSurviveTheLossOfEachRegion(t *testing.T) {
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2, ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		regions := []string{"east", "west", "europe"}
		var sessions []*router.Session
		for _, region := range regions {
			sessions = append(sessions, openClient(t, cluster, region).Session())
		}
		for _, region := range regions {
			cluster.LosePower(region)
			time.Sleep(volume.SessionTerm + 2*time.Second)
			cluster.Start(region)
			cluster.WaitUntilHealthy()
		}
		for _, session := range sessions {
			require.NoError(t, session.Err())
			for _, name := range []string{"west-node-0", "west-node-1"} {
				id, err := cluster.Node(name).GetControl().Authenticate(t.Context(), session.Token())
				require.NoError(t, err)
				require.Equal(t, session.ID(), id)
			}
		}
	})
}

func TestMoveLockIsExclusiveAndOutlivesNoSession(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := []testClient{openClient(t, cluster, "east"), openClient(t, cluster, "west"), openClient(t, cluster, "europe")}
		var holderCount atomic.Int32
		var movers sync.WaitGroup
		for index := range 18 {
			movers.Go(func() {
				if unlock, err := clients[index%3].Session().LockDirectoryMoves(t.Context()); assert.NoError(t, err) {
					assert.EqualValues(t, 1, holderCount.Add(1))
					time.Sleep(100 * time.Millisecond)
					holderCount.Add(-1)
					unlock()
				}
			})
		}
		movers.Wait()

		for _, target := range []string{"europe", "east"} {
			holder := openClient(t, cluster, target).Session()
			_, err := holder.LockDirectoryMoves(t.Context())
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err = clients[1].Session().LockDirectoryMoves(ctx)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)

			cluster.Partition(target)
			unlock, err := clients[1].Session().LockDirectoryMoves(t.Context())
			require.NoError(t, err)
			require.ErrorIs(t, holder.Err(), router.ErrSessionEnded, "the holder must know before the lock is given away")
			unlock()
			cluster.Heal(target)
			cluster.WaitUntilHealthy()
		}
	})
}

// slowInspector takes longer for each page than a session lasts without a renewal.
type slowInspector struct {
	idleListener
	pages chan []volume.InodeID
}

func (inspector slowInspector) InspectCandidates(_ context.Context, candidates []volume.InodeID) {
	time.Sleep(2 * volume.SessionTerm)
	inspector.pages <- candidates
}

func TestCollectionWaitsForTheInspectionOfEveryCandidate(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		inspector := slowInspector{pages: make(chan []volume.InodeID, 100)}
		session := openClientWithListener(t, cluster, "europe", inspector).Session()
		var candidates, inspected []volume.InodeID
		for index := range volume.InodeID(40000) {
			candidates = append(candidates, 5+index*index)
		}
		_, err := cluster.Node("west-node-0").GetControl().CollectOpenInodes(t.Context(), candidates)
		require.NoError(t, err)
		for len(inspector.pages) > 0 {
			inspected = append(inspected, <-inspector.pages...)
		}
		require.True(t, slices.Equal(candidates, inspected), "inspected %d of %d candidates", len(inspected), len(candidates))
		require.NoError(t, session.Err())
	})
}

func TestCollectionWaitsForACutOffClient(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		// The last inode of a list of several pages is a candidate.
		manyInodes := slices.Repeat([]volume.InodeID{4}, 10*controlpb.MaxReportedInodeCount)
		openClient(t, cluster, "west", append(manyInodes, 5)...)
		candidates := []volume.InodeID{5, 6, 7}
		late := openClient(t, cluster, "europe", 6)
		service := cluster.Node("west-node-0").GetControl()

		cluster.Partition(late.host.Name)
		time.AfterFunc(2*volume.SessionTerm, func() { cluster.Heal(late.host.Name) })
		first := late.Session()
		isOpen, err := service.CollectOpenInodes(t.Context(), candidates)
		require.NoError(t, err)
		require.Equal(t, map[volume.InodeID]bool{5: true, 6: true}, isOpen)
		require.Equal(t, first.ID()+1, late.Session().ID(), "attempts that the partition delayed open no further session")

		late.host.Disconnect()
		isOpen, err = service.CollectOpenInodes(t.Context(), candidates)
		require.NoError(t, err)
		require.Equal(t, map[volume.InodeID]bool{5: true}, isOpen)
		require.False(t, isListed(t, service, late.Session().ID()))
	})
}

func TestCollectionWaitsForAnExpiredClientAcrossAFailover(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		late := openClient(t, cluster, "europe", 6)
		service := cluster.Node("west-node-0").GetControl()
		cluster.Partition(late.host.Name)
		poll.Cluster.WaitUntil(t, "the session has expired", func() bool { return !isListed(t, service, late.Session().ID()) })
		cluster.Kill("east")
		time.AfterFunc(2*volume.SessionTerm, func() { cluster.Heal(late.host.Name) })

		isOpen, err := service.CollectOpenInodes(t.Context(), []volume.InodeID{6})
		require.NoError(t, err)
		require.True(t, isOpen[6])
	})
}

func TestEvictionAndClose(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		admin := controlpb.NewSessionAdminClient(newPool(t, cluster.Admin()).Get(1, transport.ClassMetadata))
		client, service := openClient(t, cluster, "west"), cluster.Node("east-node-0").GetControl()
		for _, isCutOff := range []bool{false, true} {
			evicted := client.Session()
			if isCutOff {
				cluster.Partition(client.host.Name)
			}
			_, err := admin.EvictSession(t.Context(), &controlpb.EvictSessionRequest{Session: uint64(evicted.ID())})
			require.NoError(t, err)
			require.ErrorIs(t, evicted.Err(), router.ErrSessionEnded, "the client must know before its locks are given away")
			cluster.Heal("all")
			poll.Cluster.WaitUntil(t, "the client has a live session", func() bool { return client.Session().Err() == nil })
			require.True(t, client.Session().FollowsEviction())
		}
		_, err := admin.EvictSession(t.Context(), &controlpb.EvictSessionRequest{Session: 999})
		require.Equal(t, codes.NotFound, status.Code(err))

		client.Close()
		response, err := service.ListSessions(t.Context())
		require.NoError(t, err)
		for _, session := range response.GetSessions() {
			require.Equal(t, controlpb.SessionState_SESSION_STATE_CLOSED, session.GetRecord().GetState())
		}
		poll.Cluster.WaitUntil(t, "the closed session is no longer listed", func() bool { return !isListed(t, service, client.Session().ID()) })
	})
}

func TestClientIsConfinedToItsOwnSession(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		client, other := openClient(t, cluster, "west"), openClient(t, cluster, "west").Session()
		connection := client.pool.Get(1, transport.ClassMetadata)
		service := controlpb.NewControlClient(connection)
		for _, token := range []*metapb.SessionToken{nil, {Session: uint64(other.ID()), Secret: client.Session().Token().GetSecret()}} {
			_, err := service.CloseSession(t.Context(), &controlpb.CloseSessionRequest{Token: token})
			require.Equal(t, codes.Unauthenticated, status.Code(err))
		}
		previous := &metapb.SessionToken{Session: uint64(other.ID())}
		_, err := service.OpenSession(t.Context(), &controlpb.OpenSessionRequest{
			ProtocolVersion: controlpb.ProtocolVersion, Nonce: 1, Previous: previous,
			Build: &controlpb.ClientBuild{SupportedVersion: uint32(volume.LatestClusterVersion)},
		})
		require.Equal(t, codes.Unauthenticated, status.Code(err))
		_, err = service.OpenSession(t.Context(), &controlpb.OpenSessionRequest{ProtocolVersion: 1})
		require.ErrorContains(t, err, "protocol version 1, expected 3")
		_, err = controlpb.NewSessionAdminClient(connection).EvictSession(t.Context(), &controlpb.EvictSessionRequest{Session: uint64(other.ID())})
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		_, err = controlpb.NewControlPeerClient(connection).Execute(t.Context(), &controlpb.Command{})
		require.Equal(t, codes.PermissionDenied, status.Code(err))
	})
}

func TestClusterMapUpdateHasOneWinnerAndReachesClients(t *testing.T) {
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2, ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		client := openClient(t, cluster, "europe")
		version := client.ClusterMap().GetVersion() + 1
		var winnerCount atomic.Int32
		var updaters sync.WaitGroup
		for index, name := range []string{"west-node-0", "west-node-1", "east-node-0"} {
			next := client.ClusterMap().CloneVT()
			next.Version, next.Nodes[index].Address = version, "moved:1"
			updaters.Go(func() {
				if err := cluster.Node(name).GetControl().UpdateClusterMap(t.Context(), next); err == nil {
					winnerCount.Add(1)
				} else {
					assert.ErrorIs(t, err, control.ErrVersionConflict)
				}
			})
		}
		updaters.Wait()
		require.EqualValues(t, 1, winnerCount.Load())
		poll.Cluster.WaitUntil(t, "the client has the new cluster map", func() bool { return client.ClusterMap().GetVersion() >= version })
	})
}
