package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// Network connects a Host to the other nodes. No method may block.
type Network interface {
	// Send passes payload to node's Host.Receive. Payloads may be lost, but those
	// of one urgency are not reordered. Urgent ones are small and may overtake the others.
	Send(node volume.NodeID, payload []byte, isUrgent bool)
	// GetConnection returns a connection to node's Host.RegisterService.
	GetConnection(node volume.NodeID) grpc.ClientConnInterface
	// IsDirect reports whether Send reaches node without a relay.
	IsDirect(node volume.NodeID) bool
	// GetHub returns the region that should lead.
	GetHub() volume.Region
}

// Limits are a Host's resource limits. A zero field takes its default.
type Limits struct {
	// CacheSize is the block cache of the state database, in bytes.
	CacheSize int64
	// MemTableSize is the size of one memtable of the state database, in bytes.
	MemTableSize uint64
	// MaxLogSize is the log that one group keeps for a replica that is behind, in bytes.
	MaxLogSize uint64
	// FlushInterval is the longest time between two flushes of the state database.
	FlushInterval time.Duration
	// ChecksumInterval is the longest time between two comparisons of a group's replicas under one leader.
	ChecksumInterval time.Duration
}

// Config describes a Host. All fields but Limits are required.
type Config struct {
	Node       volume.NodeID
	FileSystem vfs.FS
	Directory  string
	Network    Network
	// ClusterMap must hold version 1. The Host updates it from its disk and its peers.
	ClusterMap *clustermap.Holder
	Limits     Limits
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
	// OnStorageFailure is called once, on any goroutine, at the first I/O error
	// or corruption, before that goroutine panics. The Host must then be closed.
	// After corruption, the next Open starts empty and rebuilds from the peers.
	OnStorageFailure func(error)
	// IsDiskHung makes the node give away its leaderships, whose background work may wait for the disk. It must not block.
	IsDiskHung func() bool

	// isEarlyCommitDisabled lets a benchmark measure what early commit gains.
	isEarlyCommitDisabled bool
	// beforeLogWrite, if set, lets a test slow the disk. A delay inside Pebble would freeze virtual time.
	beforeLogWrite func()
}

// Host runs the replicas that the cluster map assigns to one node.
//
// One event loop steps every group, so that one envelope per peer and one log
// write carry the work of all of them. Log writes, each group's state machine
// and snapshot transfers have their own goroutines.
type Host struct {
	config  *Config
	store   *storage
	metrics *metrics

	shardFactory, controlFactory Factory

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// events are run by the event loop.
	events    *queue[func()]
	logWrites *queue[logWrite]
	// receivedSize is the size of the envelopes in events, in bytes.
	receivedSize atomic.Int64
	// syncCount is the sync count of the last durable log write.
	syncCount atomic.Uint64
	status    atomic.Pointer[Status]

	// snapshotSenders is a semaphore. A group receives one snapshot at a time.
	snapshotSenders                  chan struct{}
	snapshotReceivers                [ControlGroup + 1]atomic.Bool
	snapshotLimiter, checksumLimiter *rate.Limiter

	loopState
}

// Open opens the stores and publishes the last stored cluster map. No replica runs before Start.
func Open(config Config) (*Host, error) {
	limits := &config.Limits
	limits.CacheSize = cmp.Or(limits.CacheSize, 1<<30)
	limits.MemTableSize = cmp.Or(limits.MemTableSize, 64<<20)
	limits.MaxLogSize = cmp.Or(limits.MaxLogSize, 128<<20)
	limits.FlushInterval = cmp.Or(limits.FlushInterval, 5*time.Minute)
	limits.ChecksumInterval = cmp.Or(limits.ChecksumInterval, time.Hour)
	store, err := openStorage(&config)
	if err != nil {
		return nil, err
	}
	host := &Host{
		config: &config, store: store, events: newQueue[func()](), logWrites: newQueue[logWrite](),
		snapshotSenders: make(chan struct{}, maxSnapshotSenderCount), checksumLimiter: newChecksumLimiter(),
		snapshotLimiter: rate.NewLimiter(snapshotScanRate, snapshotPartSize), loopState: newLoopState(config.ClusterMap.Get()),
	}
	if failure := store.runUntilFailure(func() { err = host.loadDisk() }); failure != nil || err != nil {
		return nil, errors.Join(failure, err, store.close())
	}
	host.ctx, host.cancel = context.WithCancel(context.Background())
	host.status.Store(&Status{})
	host.metrics = newMetrics(host, config.Metrics)
	return host, nil
}

// RegisterShardFactory sets the factory of all shards. It must be called before Start.
func (host *Host) RegisterShardFactory(factory Factory) { host.shardFactory = factory }

// RegisterControlFactory sets the factory of the control log. It must be called before Start.
func (host *Host) RegisterControlFactory(factory Factory) { host.controlFactory = factory }

// RegisterService registers the receiver of snapshots. Only nodes may be allowed to call it.
func (host *Host) RegisterService(registrar grpc.ServiceRegistrar) {
	raftgrouppb.RegisterSnapshotTransferServer(registrar, snapshotService{host: host})
}

// Start validates the disk with the peers and then runs the replicas. Groups of a kind
// without a registered factory are not run.
func (host *Host) Start() {
	syncCount := host.syncCount.Load()
	host.startGoroutine(func() { host.runLogWriter(host.ctx, syncCount) })
	host.startGoroutine(func() { host.runTruncation(host.ctx) })
	host.startGoroutine(func() { host.runLoop(host.ctx) })
}

func (host *Host) startGoroutine(function func()) {
	host.goroutines.Go(func() { _ = host.store.runUntilFailure(function) })
}

// HandOver moves this node's leaderships to other nodes and stops it from
// taking new ones. It returns when it leads no group, or when ctx ends.
func (host *Host) HandOver(ctx context.Context) {
	done := make(chan struct{})
	host.events.push(func() { host.isStopping, host.onHandedOver = true, func() { close(done) } })
	select {
	case <-done:
	case <-ctx.Done():
	case <-host.store.failed:
	}
}

// Stop closes every state machine and ends the Host's goroutines.
func (host *Host) Stop() {
	host.cancel()
	host.goroutines.Wait()
}

// Close stops the Host and closes its stores. No call of its service may be running.
func (host *Host) Close() error {
	host.Stop()
	// The flush only shortens the next start.
	ctx, cancel := context.WithTimeout(context.Background(), closeFlushTimeout)
	defer cancel()
	return errors.Join(host.store.runUntilFailure(func() { host.store.flushState(ctx) }), host.store.close())
}

const closeFlushTimeout = 5 * time.Second

// GetPlacement returns the placement of group, which clusterMap must contain.
func GetPlacement(clusterMap *clusterpb.ClusterMap, group GroupID) *clusterpb.Placement {
	if group == ControlGroup {
		return clusterMap.Control
	}
	return clusterMap.Shards[group]
}

// GetGroupIDs returns the shards of clusterMap in order, followed by the control log.
func GetGroupIDs(clusterMap *clusterpb.ClusterMap) []GroupID {
	groups := make([]GroupID, 0, len(clusterMap.Shards)+1)
	for shard := range clusterMap.Shards {
		groups = append(groups, GroupID(shard))
	}
	return append(groups, ControlGroup)
}
