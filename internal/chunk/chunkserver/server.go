package chunkserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// Links is implemented by transport.Mesh.
type Links interface {
	RoundTrip(node volume.NodeID) (roundTrip time.Duration, isDirect bool)
	// GetNextHop returns node, the node that relays to it, or 0.
	GetNextHop(node volume.NodeID) volume.NodeID
	Watch() <-chan struct{}
}

// Config configures a Server.
type Config struct {
	Node      volume.NodeID
	Region    volume.Region
	FS        vfs.FS
	Directory string
	// Capacity limits the store's bytes. 0 means the whole file system.
	Capacity int64
	// RepairRate limits the bytes per second of repair, and separately of optional compaction.
	RepairRate int
	ClusterMap *clustermap.Holder
	Pool       chunk.Connections
	Links      Links
	// NeedsWarmup opens the congestion window of each stream to another node before its first use.
	NeedsWarmup bool
	// Authorize returns chunk.ErrUnauthorized unless the token was issued to its session.
	Authorize func(context.Context, *metapb.SessionToken) error
	// MayRead reports whether the certificate with this identity is known not to be revoked.
	MayRead func(pki.Identity) bool
	// HasTicket reports whether the tenant that calls with ctx may read a chunk. If it is nil, no tenant may.
	HasTicket func(ctx context.Context, reference *metapb.ChunkReference) bool
	// FindGarbage reports whether the shards on this node have deleted at least minSize
	// bytes that they have yet to pass to DeleteChunks. It is called only while serving requests.
	FindGarbage func(minSize int64) Garbage
	// ConfirmGarbage decides chunks that another store has deleted. Its verdicts reflect the shard's current state.
	ConfirmGarbage SweepFunc
	// IsTrusted reports whether a node is known to share this node's history.
	IsTrusted func(volume.NodeID) bool
	// GetDiskVerdict reports what the node knows about the age of the data directory.
	GetDiskVerdict func() DiskVerdict
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Server is the chunk subsystem of one node.
type Server struct {
	config        Config
	client        *chunkclient.Client
	metrics       *metrics
	watchdog      *disk.Watchdog
	repairLimiter *rate.Limiter
	sweepFunc     atomic.Pointer[SweepFunc]
	reportAbsence atomic.Pointer[func(*metapb.ChunkReference)]

	mu struct {
		sync.Mutex
		replica *replica // nil while the store is being reopened, and after Close.
	}
}

var errNoStore = fmt.Errorf("%w: the store is closed or rebuilding its index", chunk.ErrUnavailable)

// Open opens the store and starts the background work, without waiting for the network.
func Open(config Config) (*Server, error) {
	if config.RepairRate <= 0 {
		return nil, fmt.Errorf("repair rate is %d bytes per second, expected a positive number", config.RepairRate)
	}
	server := &Server{config: config, watchdog: disk.NewWatchdog(), repairLimiter: rate.NewLimiter(rate.Limit(config.RepairRate), volume.MaxChunkSize)}
	server.metrics = newMetrics(server)
	if err := server.openReplica(); err != nil {
		return nil, err
	}
	server.client = chunkclient.New(chunkclient.Config{
		Region: config.Region, ClusterMap: config.ClusterMap.Get, Pool: config.Pool, Logger: config.Logger,
	})
	return server, nil
}

// Register adds the chunk services to services.
func (server *Server) Register(services *transport.Server) {
	chunkpb.RegisterChunksServer(services.Allow(pki.RoleNode, pki.RoleClient, pki.RoleAdmin), chunksService{server: server})
	chunkpb.RegisterReplicationServer(services.Allow(pki.RoleNode), replicationService{server: server})
}

// reopenDelay bounds the rate at which a failing store is reopened.
const reopenDelay = time.Second

// Run reopens the store whenever its index fails, until ctx ends or reopening fails.
func (server *Server) Run(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() { server.watchdog.Run(ctx) })
	for {
		server.mu.Lock()
		store := server.mu.replica.store
		server.mu.Unlock()
		select {
		case <-store.Failed():
		case <-ctx.Done():
			return nil
		}
		if err := server.closeReplica(); err != nil {
			server.config.Logger.Error("closing the failed chunk store", "error", err)
		}
		if wait.Sleep(ctx, reopenDelay) != nil {
			return nil //nolint:nilerr // The end of ctx is a normal stop.
		}
		if err := server.openReplica(); err != nil {
			return err
		}
	}
}

// Close stops the background work and closes the store. Run must have returned.
func (server *Server) Close() error {
	server.client.Close()
	return server.closeReplica()
}

func (server *Server) openReplica() error {
	config := server.config
	store, err := chunkstore.Open(chunkstore.Config{
		FS: server.watchdog.Watch(config.FS), Directory: config.Directory, Capacity: config.Capacity,
		CompactionRate: config.RepairRate, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	replica, err := startReplica(server, store)
	if err != nil {
		return errors.Join(err, store.Close())
	}
	server.mu.Lock()
	defer server.mu.Unlock()
	server.mu.replica = replica
	return nil
}

func (server *Server) closeReplica() error {
	server.mu.Lock()
	replica := server.mu.replica
	server.mu.replica = nil
	server.mu.Unlock()
	if replica == nil {
		return nil
	}
	replica.cancel()
	replica.users.Wait()
	return replica.store.Close()
}

// useReplica calls use while the store is certain to stay open.
func useReplica[Result any](server *Server, use func(*replica) (Result, error)) (Result, error) {
	server.mu.Lock()
	replica := server.mu.replica
	if replica == nil {
		server.mu.Unlock()
		return *new(Result), errNoStore
	}
	replica.users.Add(1)
	server.mu.Unlock()
	defer replica.users.Done()
	return use(replica)
}

// UploadChunk stores data under the given ID and returns once two regions have synced it.
func (server *Server) UploadChunk(
	ctx context.Context, session volume.SessionID, counter uint64, inode volume.InodeID, data []byte,
) (*metapb.ChunkReference, error) {
	return server.client.UploadAs(ctx, session, counter, inode, data, chunkclient.UploadOptions{})
}

// UploadDeferrableChunk is UploadChunk with chunkclient.UploadOptions.IsDeferrable.
func (server *Server) UploadDeferrableChunk(
	ctx context.Context, session volume.SessionID, counter uint64, inode volume.InodeID, data []byte,
) (*metapb.ChunkReference, error) {
	return server.client.UploadAs(ctx, session, counter, inode, data, chunkclient.UploadOptions{IsDeferrable: true})
}

// ReadChunk returns length verified bytes of a chunk, starting at offset.
func (server *Server) ReadChunk(ctx context.Context, reference *metapb.ChunkReference, offset, length uint32) ([]byte, error) {
	return server.client.Read(ctx, reference, offset, length)
}

// LocateChunks returns for each reference the regions that have a copy that is not known to be damaged.
func (server *Server) LocateChunks(ctx context.Context, references []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	return server.client.LocateChunks(ctx, references)
}

// VerifyChunks returns for each reference the regions whose copy matches its checksums.
func (server *Server) VerifyChunks(ctx context.Context, references []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	return server.client.VerifyChunks(ctx, references)
}
