package maintenance

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// Shards is a node's access to the shards.
type Shards interface {
	// IsLeader reports whether the node leads shard.
	IsLeader(shard volume.ShardID) bool
	// View reads a consistent, possibly stale state of shard. It fails if the node has no replica.
	View(shard volume.ShardID, read func(kv.Reader)) error
	// ViewInMemory is View for a short read of records that the replica keeps in memory. The replica waits for
	// read, but need not first store its recent writes, most of which would soon be overwritten or deleted.
	ViewInMemory(shard volume.ShardID, read func(kv.Reader)) error
	// Barrier waits until all changes that the node's replica has applied are released.
	Barrier(ctx context.Context, shard volume.ShardID) error
	// Execute logs command in any shard, and returns once it is released.
	Execute(ctx context.Context, shard volume.ShardID, command *metapb.NamespaceCommand) (*metapb.NamespaceCommandResult, error)
}

// Chunks is a node's access to the chunk stores.
type Chunks interface {
	// ResolveUpload makes chunk durable in two regions, or ensures that it will never be acknowledged.
	ResolveUpload(ctx context.Context, chunk *metapb.ChunkReference) (isDurable bool, err error)
	// DeleteChunks durably deletes up to maxDeleteCount chunks.
	DeleteChunks(ctx context.Context, chunks []*metapb.ChunkReference) error
	// ReadChunk returns length verified bytes of chunk, starting at offset.
	ReadChunk(ctx context.Context, chunk *metapb.ChunkReference, offset, length uint32) ([]byte, error)
	// UploadChunk durably stores data.
	UploadChunk(ctx context.Context, session volume.SessionID, counter uint64, inode volume.InodeID, data []byte) (*metapb.ChunkReference, error)
	// UploadDeferrableChunk is UploadChunk, except that it uses no reserve, and fails with chunk.ErrNoSpace while space is short.
	UploadDeferrableChunk(ctx context.Context, session volume.SessionID, counter uint64, inode volume.InodeID, data []byte) (*metapb.ChunkReference, error)
}

// Config holds the dependencies of Run.
type Config struct {
	ShardCount int
	Shards     Shards
	Chunks     Chunks
	// CollectOpenInodes returns a test of whether any session has one of candidates open.
	// Each session reports after the call starts, or is fenced.
	CollectOpenInodes func(ctx context.Context, candidates []volume.InodeID) (isOpen func(volume.InodeID) bool, err error)
	// IsShardFull, if set, reports whether a replica of the shard has no disk space for a purpose.
	IsShardFull func(volume.ShardID, disk.Purpose) bool
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

const pollInterval = 200 * time.Millisecond

type service struct {
	Config
	metrics         *metrics
	limits          rewriteLimits
	rewriteWarnings rate.Sometimes
	historyLimiter  *rate.Limiter
}

// shardState belongs to the goroutine of Run.
type shardState struct {
	id      volume.ShardID
	history indexHistory
	workers []*worker
}

// Run maintains the shards that the node leads, until ctx ends.
func Run(ctx context.Context, config Config) {
	s := &service{Config: config, metrics: newMetrics(config.Registerer), limits: newRewriteLimits(), rewriteWarnings: rate.Sometimes{Interval: time.Minute}}
	s.historyLimiter = rate.NewLimiter(historyCopyRate, historyCopyBurstSize)
	shards := make([]*shardState, config.ShardCount)
	for id := range shards {
		shards[id] = &shardState{id: volume.ShardID(id)}
		for _, task := range s.listTasks() {
			shards[id].workers = append(shards[id].workers, &worker{service: s, task: task, shard: volume.ShardID(id)})
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for _, shard := range shards {
			s.poll(ctx, shard, &running)
		}
	}
}

// poll starts the shard's idle workers that have work. Followers only track the
// age of log indexes, so that a new leader recovers old items at once.
func (s *service) poll(ctx context.Context, shard *shardState, running *sync.WaitGroup) {
	var usage *metapb.Usage
	if err := s.Shards.ViewInMemory(shard.id, func(store kv.Reader) { usage = namespace.GetUsage(store) }); err != nil {
		s.metrics.forgetShard(strconv.Itoa(int(shard.id)))
		return
	}
	now := time.Now()
	shard.history.record(now, usage.Index)
	s.metrics.observeUsage(strconv.Itoa(int(shard.id)), usage)
	if !s.Shards.IsLeader(shard.id) {
		return
	}
	for _, worker := range shard.workers {
		if !worker.isRunning.Load() && worker.prepare(now, usage, &shard.history) {
			worker.isRunning.Store(true)
			running.Go(func() {
				defer worker.isRunning.Store(false)
				worker.run(ctx, running)
			})
		}
	}
}
