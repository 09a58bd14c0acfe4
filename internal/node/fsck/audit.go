package fsck

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	auditInterval = time.Second
	auditTimeout  = 30 * time.Second
	// auditExtentCount is the number of extents that a node reads per auditInterval.
	auditExtentCount = 1024
	// minPassInterval separates the starts of two passes over one shard.
	minPassInterval = 10 * time.Minute
	// firstPassDelay lets a restarted node catch up. A restore, which can lose chunks in all regions, always precedes a start.
	firstPassDelay = 30 * time.Second
	// maxSuspectCount bounds both the chunks that await a check and those that are recorded as lost.
	maxSuspectCount = 1024
)

// AuditedShards is a node's access to the shards that it leads.
type AuditedShards interface {
	IsLeader(shard volume.ShardID) bool
	View(shard volume.ShardID, read func(kv.Reader)) error
}

// Audit finds chunks that a file refers to and no store has. The stores compare only each other's content, so they
// miss a loss in all regions. It checks each chunk that a read has missed, and slowly all others. The zero value is ready for use.
type Audit struct {
	mu sync.Mutex
	// suspects await a check. lost are checked again until a copy appears or the last reference ends.
	suspects, lost map[chunkKey]*metapb.ChunkReference
}

type chunkKey struct{ session, counter uint64 }

func addChunk(chunks *map[chunkKey]*metapb.ChunkReference, chunk *metapb.ChunkReference) {
	if *chunks == nil {
		*chunks = map[chunkKey]*metapb.ChunkReference{}
	}
	if len(*chunks) < maxSuspectCount {
		(*chunks)[chunkKey{chunk.Session, chunk.Counter}] = chunk
	}
}

// AddSuspect schedules a check of chunk. It does not block.
func (audit *Audit) AddSuspect(chunk *metapb.ChunkReference) {
	audit.mu.Lock()
	defer audit.mu.Unlock()
	addChunk(&audit.suspects, chunk)
}

// GetLostCount returns a lower bound of the number of referenced chunks without a reachable copy.
func (audit *Audit) GetLostCount() int {
	audit.mu.Lock()
	defer audit.mu.Unlock()
	return len(audit.lost)
}

// auditPass is the progress of the scan of one shard.
type auditPass struct {
	// cursor is nil between passes.
	cursor    []byte
	startTime time.Time
}

// Run audits until ctx ends. A check that fails leaves the result as it is, and is repeated.
// The first passes wait for firstPassDelay unless isLossSuspected.
func (audit *Audit) Run(ctx context.Context, source ChunkSource, shards AuditedShards, shardCount int, isLossSuspected bool) {
	var initial auditPass
	if !isLossSuspected {
		initial.startTime = time.Now().Add(firstPassDelay - minPassInterval)
	}
	passes, nextShard := slices.Repeat([]auditPass{initial}, shardCount), 0
	for wait.Sleep(ctx, auditInterval) == nil {
		stepCtx, cancel := context.WithTimeout(ctx, auditTimeout)
		audit.checkSuspects(stepCtx, source, shardCount)
		// A shard without chunks costs no request, so a step passes any number of those.
		for range shardCount {
			shard, pass := volume.ShardID(nextShard), &passes[nextShard]
			nextShard = (nextShard + 1) % shardCount
			isDue := pass.cursor != nil || pass.startTime.IsZero() || time.Since(pass.startTime) >= minPassInterval
			if isDue && shards.IsLeader(shard) && audit.continuePass(stepCtx, source, shards, shard, pass) {
				break
			}
		}
		cancel()
	}
}

// continuePass checks the next extents of shard, and reports whether there were any chunks or further extents.
func (audit *Audit) continuePass(ctx context.Context, source ChunkSource, shards AuditedShards, shard volume.ShardID, pass *auditPass) (hasWorked bool) {
	var chunks []*metapb.ChunkReference
	var nextCursor []byte
	err := shards.View(shard, func(store kv.Reader) {
		chunks, nextCursor = namespace.ListStoredChunks(store, pass.cursor, auditExtentCount)
	})
	if err == nil && audit.checkChunks(ctx, source, shard, chunks) == nil {
		if pass.cursor == nil {
			pass.startTime = time.Now()
		}
		pass.cursor = nextCursor
	}
	return len(chunks) > 0 || nextCursor != nil
}

func (audit *Audit) checkSuspects(ctx context.Context, source ChunkSource, shardCount int) {
	byShard := map[volume.ShardID][]*metapb.ChunkReference{}
	audit.mu.Lock()
	for _, chunk := range slices.AppendSeq(slices.Collect(maps.Values(audit.suspects)), maps.Values(audit.lost)) {
		shard := volume.InodeID(chunk.Inode).Shard()
		byShard[shard] = append(byShard[shard], chunk)
	}
	audit.suspects = nil
	audit.mu.Unlock()
	for shard := range volume.ShardID(shardCount) {
		if audit.checkChunks(ctx, source, shard, byShard[shard]) != nil {
			for _, chunk := range byShard[shard] {
				audit.AddSuspect(chunk)
			}
		}
	}
}

func (audit *Audit) checkChunks(ctx context.Context, source ChunkSource, shard volume.ShardID, chunks []*metapb.ChunkReference) error {
	states, err := inspectChunks(ctx, source, shard, chunks, func(copies volume.RegionSet) bool { return copies == 0 })
	audit.mu.Lock()
	defer audit.mu.Unlock()
	for position, state := range states {
		if chunk := chunks[position]; state.copies == 0 && !state.isCollected {
			addChunk(&audit.lost, chunk)
		} else {
			delete(audit.lost, chunkKey{chunk.Session, chunk.Counter})
		}
	}
	return err
}
