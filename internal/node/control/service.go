package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/node/snapshotcut"
	"github.com/kivane/kivo/internal/node/tenancy"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	retryInterval = 100 * time.Millisecond
	// peerHedgeDelay is how long a call to one control replica runs alone. It exceeds maxPendingWait by a few commits.
	peerHedgeDelay = time.Second
	// peerAttemptTimeout bounds that call. It is the longest round trip at which successive renewals keep a session alive.
	peerAttemptTimeout = volume.SessionTerm / 2
	// maxPendingWait bounds how long a replica holds a command that cannot complete yet.
	maxPendingWait = 500 * time.Millisecond
	// shardAttemptTimeout lets a fence wait until a region lease expires.
	shardAttemptTimeout = 2 * volume.LeaseTerm
	shardWarningAttempt = 3
	// roundAttemptTimeout exceeds two collection rounds that both wait for a client that keeps failing.
	roundAttemptTimeout = (2*maxWaveCount + 1) * (expiryDelay + successorGracePeriod)
	// maxCollectCallCount leaves most streams of the connection to the leader for renewals.
	maxCollectCallCount = 1024
)

// ErrVersionConflict is returned by UpdateClusterMap if another update came first.
var ErrVersionConflict = errors.New("the cluster map has changed")

// Shards is the access to the shards. Fencing and purging need no local replica.
type Shards interface {
	// FenceSessions returns once the shard refuses the sessions' operations,
	// and has released all that it accepted. It is idempotent.
	FenceSessions(ctx context.Context, shard volume.ShardID, sessions []volume.SessionID) error
	// PurgeSessions gives away what the sessions hold in the shard. It is idempotent.
	PurgeSessions(ctx context.Context, shard volume.ShardID, sessions []volume.SessionID) error
	// RaiseVersion returns once the shard's log has version. It is idempotent.
	RaiseVersion(ctx context.Context, shard volume.ShardID, version volume.ClusterVersion) error
	// ViewLocalReplica calls view with current state. It fails if this node has no replica of the shard.
	ViewLocalReplica(ctx context.Context, shard volume.ShardID, view func(kv.Reader)) error
}

// Config holds the parameters of NewService.
type Config struct {
	Region     volume.Region
	ClusterMap *clustermap.Holder
	// Connect returns a connection to node, which may be this one, without blocking.
	Connect    func(node volume.NodeID) grpc.ClientConnInterface
	Shards     Shards
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// IsDiskHung reports whether the disk of the local replica hangs. It must not block.
	IsDiskHung func() bool
	// SupportedVersion is the latest cluster version that the node reports.
	SupportedVersion volume.ClusterVersion
	// RaiseDataFormat durably closes the node's data directory to builds that lack version.
	RaiseDataFormat func(version volume.ClusterVersion) error
	// ExecuteSnapshotCommand needs no local replica.
	ExecuteSnapshotCommand snapshotcut.Executor
	Tenants                tenancy.Shards
}

// Service is one node's access to the control log.
type Service struct {
	config  Config
	metrics metrics
	tokens  tokenAuthority
	history historyCache
	guard   *access.Guard
	// replica is nil unless this node has a restored replica.
	replica                   atomic.Pointer[replica]
	anyReplica, leaderReplica replicaSelector
	// registryReplica is apart from anyReplica, so that a slow poll moves no command to another region.
	registryReplica replicaSelector
	renewals        chan *queuedRenewal
	candidates      candidateCache
	// collectCallSlots has an element for each call of CollectOpenInodes in progress.
	collectCallSlots chan struct{}
	// activeVersion is 0 until adoptVersion sets it.
	activeVersion atomic.Uint32
}

type metrics struct {
	sessions prometheus.Gauge
	expiries prometheus.Counter
	renewals prometheus.Counter
}

// NewService returns a service. The caller registers NewStateMachine and the gRPC servers, and calls Run.
func NewService(config Config) *Service {
	factory := promauto.With(config.Registerer)
	return &Service{
		config:           config,
		guard:            access.NewGuard(),
		anyReplica:       replicaSelector{getNode: clustermap.GetControlNode},
		registryReplica:  replicaSelector{getNode: clustermap.GetControlNode},
		leaderReplica:    replicaSelector{getNode: clustermap.GetControlNode},
		tokens:           tokenAuthority{isReady: make(chan struct{})},
		history:          historyCache{semaphore: make(chan struct{}, 1)},
		renewals:         make(chan *queuedRenewal, MaxSessionCount),
		collectCallSlots: make(chan struct{}, maxCollectCallCount),
		metrics: metrics{
			sessions: factory.NewGauge(prometheus.GaugeOpts{Name: "kivo_sessions", Help: "Client sessions in this node's replica of the control log."}),
			expiries: factory.NewCounter(prometheus.CounterOpts{Name: "kivo_session_expiries_total", Help: "Sessions that this node expired as the control leader."}),
			renewals: factory.NewCounter(prometheus.CounterOpts{Name: "kivo_session_renewals_total", Help: "Session renewals that this node relayed."}),
		},
	}
}

// Run serves until ctx ends. The replica stops with its Raft group.
func (service *Service) Run(ctx context.Context) {
	var fetch sync.WaitGroup
	fetch.Go(func() {
		service.fetchTokenKey(ctx)
		service.followActiveVersion(ctx)
	})
	service.relayRenewals(ctx)
	fetch.Wait()
}

// IsLeader reports whether this node leads the control log.
func (service *Service) IsLeader() bool {
	_, err := service.getLeader()
	return err == nil
}

// UpdateClusterMap replaces the map whose version is one below that of next.
func (service *Service) UpdateClusterMap(ctx context.Context, next *clusterpb.ClusterMap) error {
	if err := clustermap.Validate(next); err != nil {
		return err
	}
	result, err := service.executeCommand(ctx, &controlpb.Command{Kind: &controlpb.Command_ClusterMap{ClusterMap: next}})
	if err != nil {
		return err
	}
	if result.GetOutcome() == outcomeVersionConflict {
		return fmt.Errorf("%w: version %d is not the next", ErrVersionConflict, next.GetVersion())
	}
	service.config.ClusterMap.Update(next)
	return nil
}

// ListSessions returns every session that is not yet fenced and purged in all shards.
func (service *Service) ListSessions(ctx context.Context) (*controlpb.ListSessionsResponse, error) {
	return callLeader(ctx, service, peerHedgeDelay, controlpb.ControlPeerClient.ListSessions, &controlpb.ListSessionsRequest{})
}

// CollectOpenInodes waits for a collection round that starts after the call. It
// returns the candidates that sessions reported open after learning of that
// round, once every session alive at its start has reported or has been fenced.
func (service *Service) CollectOpenInodes(ctx context.Context, candidates []volume.InodeID) (map[volume.InodeID]bool, error) {
	select {
	case service.collectCallSlots <- struct{}{}:
		defer func() { <-service.collectCallSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	request := &controlpb.CollectRequest{}
	for _, inode := range candidates {
		request.Candidates = append(request.Candidates, uint64(inode))
	}
	response, err := callLeader(ctx, service, roundAttemptTimeout, controlpb.ControlPeerClient.CollectOpenInodes, request)
	if err != nil {
		return nil, err
	}
	isOpen := make(map[volume.InodeID]bool, len(response.GetInodes()))
	for _, inode := range response.GetInodes() {
		isOpen[volume.InodeID(inode)] = true
	}
	return isOpen, nil
}

func (service *Service) getLeader() (*leader, error) {
	if replica := service.replica.Load(); replica != nil {
		if leader := replica.getLeader(); leader != nil {
			return leader, nil
		}
	}
	return nil, errNotLeader
}

// newTokenKeyCommand offers a key. Its result has the one that was logged first, and the history.
func newTokenKeyCommand() *controlpb.Command {
	key := make([]byte, tokenKeySize)
	_, _ = rand.Read(key) // crypto/rand.Read never fails.
	return &controlpb.Command{Kind: &controlpb.Command_InitializeTokenKey{InitializeTokenKey: key}}
}

func (service *Service) fetchTokenKey(ctx context.Context) {
	command := newTokenKeyCommand()
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, retryInterval) == nil {
		if result, err := service.executeCommand(ctx, command); err == nil {
			service.tokens.setKey(result.GetTokenKey())
			service.guard.Update(result.GetRegistry())
			return
		}
	}
}
