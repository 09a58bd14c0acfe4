package router

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// grantedDuration is the lease from a replica without a stall.
const grantedDuration = 2700 * time.Millisecond

type fault int

const (
	faultNone fault = iota
	faultDead
	faultSilent
	faultStalled
	faultNoReplica
	faultRefusing
	faultFencing
)

// fixture is a router in region 0, and one scripted node per region.
type fixture struct {
	t      *testing.T
	router *Router
	nodes  []*fakeNode
	// renewedLeases has a key for each Lease that OnLeaseRenewed has reported.
	renewedLeases sync.Map

	// mu guards the fields below and those of the nodes.
	mu              sync.Mutex
	clusterMap      *clusterpb.ClusterMap
	openRequests    []*controlpb.OpenSessionRequest
	closedSessions  []uint64
	collectionRound uint64
	reports         []*controlpb.OpenInodeReport
	// events records the listener's calls, except renewals.
	events       []string
	acknowledges []func()
	// controlDelay precedes every call of the Control service.
	controlDelay time.Duration
	// refusesFence makes every session but the first open with its predecessor unfenced, and shard 0 refuse the fence.
	refusesFence bool
}

type fakeNode struct {
	metapb.UnimplementedMetadataServer
	controlpb.UnimplementedControlServer
	fixture    *fixture
	connection *grpc.ClientConn

	fault fault
	epoch uint64
	// holdsResponses leaves requests unanswered while heartbeats continue.
	holdsResponses bool
	// delay precedes the reply to each frame.
	delay time.Duration
	// leaseEnd is the end of the region lease of a stalled replica.
	leaseEnd time.Time
	// prefix precedes the next response.
	prefix          []*metapb.ServerMessage
	operations      []*metapb.Operation
	acknowledged    []uint64
	streamCount     int
	hasSeenDetach   bool
	lastRequestFrom uint64
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		var members []*clusterpb.Node
		for region := range uint32(volume.RegionCount) {
			members = append(members, &clusterpb.Node{Id: region + 1, Name: fmt.Sprint("node-", region), Region: region})
			f.nodes = append(f.nodes, startFakeNode(f))
		}
		var err error
		f.clusterMap, err = clustermap.NewInitial([]string{"east", "west", "europe"}, members, 2, 1)
		require.NoError(t, err)
		f.router, err = Open(t.Context(), Config{
			ClusterMap: f.clusterMap, Listener: f, Logger: slog.New(slog.DiscardHandler),
			Connect: func(node *clusterpb.Node) (grpc.ClientConnInterface, error) {
				return f.nodes[node.GetId()-1].connection, nil
			},
			PrepareSession: func(session *Session) { f.record("prepare %d", session.ID()) },
			ListOpenInodes: func() []volume.InodeID { return []volume.InodeID{42} },
		})
		require.NoError(t, err)
		defer f.router.Close()
		test(t, f)
	})
}

func startFakeNode(f *fixture) *fakeNode {
	node := &fakeNode{fixture: f, epoch: 1}
	listener := bufconn.Listen(1 << 20)
	server := grpc.NewServer(grpc.WaitForHandlers(true), grpc.UnaryInterceptor(node.interceptCall))
	metapb.RegisterMetadataServer(server, node)
	controlpb.RegisterControlServer(server, node)
	go func() { _ = server.Serve(listener) }()
	var err error
	node.connection, err = grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		node.connection.Close()
		server.Stop()
	})
	return node
}

// locked runs action under the fixture's mutex.
func (f *fixture) locked(action func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	action()
}

func (f *fixture) setFault(fault fault, regions ...int) {
	f.locked(func() {
		for _, region := range regions {
			f.nodes[region].fault, f.nodes[region].leaseEnd = fault, time.Now().Add(minHealthyLease)
		}
	})
}

func (f *fixture) record(format string, arguments ...any) {
	f.locked(func() { f.events = append(f.events, fmt.Sprintf(format, arguments...)) })
}

func (f *fixture) takeEvents() (events []string) {
	synctest.Wait()
	f.locked(func() { events, f.events = f.events, nil })
	return events
}

func (f *fixture) OnInvalidation(invalidation *metapb.Invalidation, acknowledge func()) {
	f.record("invalidation %d", invalidation.GetId())
	f.locked(func() { f.acknowledges = append(f.acknowledges, acknowledge) })
}
func (f *fixture) OnLeaseRenewed(lease *Lease)         { f.renewedLeases.Store(lease, true) }
func (f *fixture) OnLeaseVoided(lease *Lease)          { f.record("void shard %d", lease.Shard()) }
func (f *fixture) OnLockEvent(event *metapb.LockEvent) { f.record("lock event %d", event.GetInode()) }
func (f *fixture) OnSessionEnded(session *Session)     { f.record("end %d", session.ID()) }

func (f *fixture) setDelay(delay time.Duration, regions ...int) {
	f.locked(func() {
		for _, region := range regions {
			f.nodes[region].delay = delay
		}
	})
}

// read returns the region that answered, and the lease of its answer.
func (f *fixture) read() (region int, lease *Lease) {
	response, err := f.router.Session().Call(f.t.Context(), &metapb.Request{}, func(reply Reply) { lease = reply.Lease })
	require.NoError(f.t, err)
	return int(response.GetIndex()), lease
}

func (node *fakeNode) waitUntilResponsive(ctx context.Context) error {
	for {
		var current fault
		node.fixture.locked(func() { current = node.fault })
		if current == faultDead || (current == faultSilent && wait.Sleep(ctx, 10*time.Millisecond) != nil) {
			return status.Error(codes.Unavailable, "the node is down")
		}
		if current != faultSilent {
			return nil
		}
	}
}

func (node *fakeNode) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	var delay time.Duration
	node.fixture.locked(func() { delay = node.fixture.controlDelay })
	if err := wait.Sleep(ctx, delay); err != nil {
		return nil, err
	}
	if err = node.waitUntilResponsive(ctx); err == nil {
		node.fixture.locked(func() { response, err = handler(ctx, request) })
	}
	return response, err
}

func (node *fakeNode) OpenSession(_ context.Context, request *controlpb.OpenSessionRequest) (*controlpb.OpenSessionResponse, error) {
	f := node.fixture
	// As in the control log, a nonce opens one session however often it is sent.
	index := slices.IndexFunc(f.openRequests, func(earlier *controlpb.OpenSessionRequest) bool { return earlier.GetNonce() == request.GetNonce() })
	if index < 0 {
		index, f.openRequests = len(f.openRequests), append(f.openRequests, request)
	}
	response := &controlpb.OpenSessionResponse{Token: &metapb.SessionToken{Session: uint64(index + 1)}, InodeRange: 5, ActiveVersion: uint32(volume.LatestClusterVersion)}
	if f.refusesFence {
		response.UnfencedPredecessors = []*metapb.SessionToken{request.GetPrevious()}
	}
	return response, nil
}

func (node *fakeNode) FenceSessions(_ context.Context, request *controlpb.FenceSessionsRequest) (*controlpb.FenceSessionsResponse, error) {
	if node.fixture.refusesFence && request.GetShard() == 0 {
		return nil, status.Error(codes.Unavailable, "shard 0 has no quorum")
	}
	return &controlpb.FenceSessionsResponse{}, nil
}

func (node *fakeNode) RenewSession(_ context.Context, request *controlpb.RenewSessionRequest) (*controlpb.RenewSessionResponse, error) {
	f := node.fixture
	if request.GetReport() != nil {
		f.reports, f.collectionRound = append(f.reports, request.GetReport()), 0
	}
	return &controlpb.RenewSessionResponse{ClusterMap: f.clusterMap, CollectionRound: f.collectionRound}, nil
}

func (node *fakeNode) CloseSession(_ context.Context, request *controlpb.CloseSessionRequest) (*controlpb.CloseSessionResponse, error) {
	node.fixture.closedSessions = append(node.fixture.closedSessions, request.GetToken().GetSession())
	return &controlpb.CloseSessionResponse{}, nil
}

func (node *fakeNode) AllocateInodeRange(context.Context, *controlpb.AllocateInodeRangeRequest) (*controlpb.AllocateInodeRangeResponse, error) {
	return &controlpb.AllocateInodeRangeResponse{InodeRange: 9}, nil
}

func (node *fakeNode) Attach(stream metapb.Metadata_AttachServer) error {
	node.fixture.locked(func() { node.streamCount++ })
	defer node.fixture.locked(func() { node.streamCount-- })
	var session uint64
	for {
		frame, err := stream.Recv()
		if err == nil {
			err = node.waitUntilResponsive(stream.Context())
		}
		if err != nil {
			return err
		}
		session = max(session, frame.GetAttach().GetSession())
		reply := &metapb.ServerFrame{}
		var delay time.Duration
		node.fixture.locked(func() { reply.Messages, delay = node.answerFrame(session, frame), node.delay })
		if err := wait.Sleep(stream.Context(), delay); err != nil {
			return err
		}
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
}

func (node *fakeNode) answerFrame(session uint64, frame *metapb.ClientFrame) (messages []*metapb.ServerMessage) {
	node.acknowledged = append(node.acknowledged, frame.GetAcknowledgedInvalidations()...)
	for _, request := range frame.GetRequests() {
		node.lastRequestFrom = session
		response := &metapb.Response{Id: request.GetId(), LeaseEpoch: node.epoch, Index: uint64(slices.Index(node.fixture.nodes, node))}
		switch {
		case node.fault == faultStalled, node.holdsResponses:
			continue
		case node.fault == faultRefusing, node.fault == faultNoReplica:
			response.Status = metapb.Status_STATUS_UNAVAILABLE
		case node.fault == faultFencing:
			response.Status, node.fault = metapb.Status_STATUS_FENCED, faultNone
		case request.GetOperation() != nil:
			node.operations = append(node.operations, request.GetOperation())
		}
		messages = append(append(messages, node.prefix...), &metapb.ServerMessage{Kind: &metapb.ServerMessage_Response{Response: response}})
		node.prefix = nil
	}
	if heartbeat := frame.GetHeartbeat(); heartbeat != nil {
		node.hasSeenDetach = heartbeat.GetIsDetaching()
		reply := &metapb.HeartbeatReply{Id: heartbeat.GetId()}
		if node.fault != faultNoReplica {
			duration := grantedDuration
			if node.fault == faultStalled {
				duration = max(0, time.Until(node.leaseEnd))
			}
			reply.Leases = []*metapb.ShardLease{{Epoch: node.epoch, DurationNanoseconds: int64(duration), IsStalled: node.fault == faultStalled}}
		}
		messages = append(messages, &metapb.ServerMessage{Kind: &metapb.ServerMessage_HeartbeatReply{HeartbeatReply: reply}})
	}
	return messages
}
