package rafthost

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/process/workpool"
	"github.com/kivane/kivo/internal/storage/raftgroup"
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

// Config describes a Host. All fields but Limits and IsCopied are required.
type Config struct {
	Node       volume.NodeID
	FileSystem vfs.FS
	Directory  string
	Network    Network
	// IsCopied is that of raftgroup.NodeConfig.
	IsCopied bool
	// ClusterMap must hold version 1. The Host updates it from its disk and its peers.
	ClusterMap *clustermap.Holder
	Limits     Limits
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
	// OnStorageFailure is called once, on any goroutine, at the first I/O error
	// or corruption, before that goroutine panics. The Host must then be closed.
	// After corruption, the next Open drops what is damaged, which is then rebuilt from the peers.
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
// write carry the work of all of them. Log writes and snapshot transfers have their
// own goroutines, and the state machines share a pool of workers.
type Host struct {
	config *Config
	store  *storage
	// node belongs to the event loop, as do runners and transfers.
	node      *raftgroup.Node
	runners   map[*raftgroup.Handle]*machineRunner
	transfers map[*raftgroup.SnapshotTransfer]context.CancelFunc
	metrics   *metrics

	shardFactory, controlFactory raftgroup.Factory

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// workers run the state machines.
	workers workpool.Pool

	// events are run by the event loop.
	events    *queue[event]
	logWriter *logWriter
	// receivedSize is the size of the envelopes in events, in bytes.
	receivedSize atomic.Int64
	status       atomic.Pointer[raftgroup.Status]

	// snapshotSenders is a semaphore.
	snapshotSenders                  chan struct{}
	staging                          stagingAccount
	stagingRefusalLog                rate.Sometimes
	snapshotLimiter, checksumLimiter *rate.Limiter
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
		config: &config, store: store, events: newQueue[event](), logWriter: newLogWriter(),
		runners: make(map[*raftgroup.Handle]*machineRunner), transfers: make(map[*raftgroup.SnapshotTransfer]context.CancelFunc),
		snapshotSenders: make(chan struct{}, maxSnapshotSenderCount), checksumLimiter: rate.NewLimiter(checksumScanRate, checksumScanStep),
		snapshotLimiter: rate.NewLimiter(snapshotScanRate, snapshotPartSize), stagingRefusalLog: rate.Sometimes{Interval: time.Minute},
	}
	if failure := store.runUntilFailure(func() { err = host.openNode() }); failure != nil || err != nil {
		return nil, errors.Join(failure, err, store.close())
	}
	host.ctx, host.cancel = context.WithCancel(context.Background())
	host.status.Store(&raftgroup.Status{})
	host.metrics = newMetrics(host, config.Metrics)
	return host, nil
}

func (host *Host) openNode() (err error) {
	config := host.config
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never fails.
	host.node, err = raftgroup.NewNode(raftgroup.NodeConfig{
		ID: config.Node, InitialMap: config.ClusterMap.Get(), Store: host.store, Environment: environment{config.Network, host},
		Random: rand.New(rand.NewChaCha8(seed)), Logger: config.Logger, Wake: host.events.wake, IsCopied: config.IsCopied,
		MaxLogSize: config.Limits.MaxLogSize, ChecksumInterval: config.Limits.ChecksumInterval, IsEarlyCommitDisabled: config.isEarlyCommitDisabled,
	})
	if err != nil {
		return fmt.Errorf("%s %w", config.Directory, err)
	}
	config.ClusterMap.Update(host.node.GetClusterMap())
	return nil
}

// environment implements raftgroup.Environment.
type environment struct {
	Network
	host *Host
}

func (environment environment) IsDiskHung() bool { return environment.host.config.IsDiskHung() }

func (environment environment) HasMachine(group raftgroup.GroupID) bool {
	return environment.host.getFactory(group) != nil
}

func (host *Host) getFactory(group raftgroup.GroupID) raftgroup.Factory {
	if group == raftgroup.ControlGroup {
		return host.controlFactory
	}
	return host.shardFactory
}

// RegisterShardFactory sets the factory of all shards. It must be called before Start.
func (host *Host) RegisterShardFactory(factory raftgroup.Factory) { host.shardFactory = factory }

// RegisterControlFactory sets the factory of the control log. It must be called before Start.
func (host *Host) RegisterControlFactory(factory raftgroup.Factory) { host.controlFactory = factory }

// RegisterService registers the receiver of snapshots. Only nodes may be allowed to call it.
func (host *Host) RegisterService(registrar grpc.ServiceRegistrar) {
	raftgrouppb.RegisterSnapshotTransferServer(registrar, snapshotService{host: host})
}

// Start validates the disk with the peers and then runs the replicas. Groups of a kind
// without a registered factory are not run.
func (host *Host) Start() {
	writer := host.node.NewLogWriter()
	host.startGoroutine(func() { host.runLogWriter(host.ctx, writer) })
	host.startGoroutine(func() { host.runTruncation(host.ctx) })
	host.startGoroutine(func() { host.runLoop(host.ctx) })
}

func (host *Host) startGoroutine(function func()) {
	host.goroutines.Go(func() { _ = host.store.runUntilFailure(function) })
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
