package chunkserver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// A chunk is swept once it has been stored for sweepAge, so that its uploader has had time to commit it.
	sweepAge = 10 * time.Minute
	// shortSweepAge replaces sweepAge while less than a tenth of the store is free.
	shortSweepAge = time.Minute
	sweepInterval = 10 * time.Second
	// All chunks are swept after a start and then at this interval, for deletions whose tombstones have gone.
	fullSweepInterval = 24 * time.Hour
	sweepBatchCount   = 1024
	// sweepRate is in chunks per second.
	sweepRate    = 50_000
	sweepTimeout = time.Minute
)

// DeleteChunks deletes chunks that no extent can ever refer to again, at most
// chunk.MaxBatchCount. It returns once two regions have synced each deletion.
// The third learns of it from their change logs. Like ResolveUpload, it does not depend on this node's store.
func (server *Server) DeleteChunks(ctx context.Context, messages []*metapb.ChunkReference) error {
	references, err := chunk.ParseReferences(messages)
	if err != nil {
		return err
	}
	clusterMap := server.config.ClusterMap.Get()
	indexesByNode, pendingCount := map[volume.NodeID][]int{}, 0
	for index, reference := range references {
		placement, err := chunk.GetPlacement(clusterMap, reference.Group)
		if err != nil {
			continue // A faulty client named a group that does not exist, so no store has the chunk.
		}
		pendingCount++
		for _, node := range placement.Nodes {
			indexesByNode[node] = append(indexesByNode[node], index)
		}
	}
	type result struct {
		indexes []int
		err     error
	}
	results := make(chan result, len(indexesByNode))
	for node, indexes := range indexesByNode {
		request := &chunkpb.ReferenceList{}
		for _, index := range indexes {
			request.References = append(request.References, references[index].ToMessage())
		}
		// The call to the third region outlives this function.
		go func() {
			results <- result{indexes, server.client.CallNode(context.WithoutCancel(ctx), node, func(ctx context.Context, connection grpc.ClientConnInterface) error {
				_, err := chunkpb.NewReplicationClient(connection).Delete(ctx, request)
				return chunk.FromStatus(err)
			})}
		}()
	}
	var failures []error
	regionCounts := make([]int, len(references))
	for resultCount := 0; pendingCount > 0; resultCount++ {
		if resultCount == len(indexesByNode) {
			return fmt.Errorf("%d deletions reached fewer than %d regions: %w", pendingCount, acknowledgementCount, errors.Join(failures...))
		}
		select {
		case result := <-results:
			if result.err != nil {
				failures = append(failures, result.err)
				continue
			}
			for _, index := range result.indexes {
				if regionCounts[index]++; regionCounts[index] == acknowledgementCount {
					pendingCount--
				}
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// checkHistory returns ErrUnavailable unless caller is known to share this node's history.
func (server *Server) checkHistory(caller volume.NodeID) error {
	if !server.config.IsTrusted(caller) {
		return fmt.Errorf("%w: node %d has not validated the history of node %d", chunk.ErrUnavailable, server.config.Node, caller)
	}
	return nil
}

// checkDeleter returns ErrUnavailable unless caller passes checkHistory, and this node's map gives it a replica of the shard of each of references.
// Other nodes may run that shard in a history that a restore has discarded. After a move, the next leader repeats the deletion.
func (server *Server) checkDeleter(caller volume.NodeID, references []chunk.Reference) error {
	shards := server.config.ClusterMap.Get().Shards
	for _, reference := range references {
		if shard := reference.Inode.Shard(); int(shard) < len(shards) && !clustermap.IsMember(shards[shard], caller) {
			return fmt.Errorf("%w: node %d may not delete %v, because it has no replica of shard %d", chunk.ErrUnavailable, caller, reference.ID, shard)
		}
	}
	return server.checkHistory(caller)
}

// SweepFunc reports for each of references, which all belong to shard, whether
// the shard has logged that no extent refers to it or ever will.
type SweepFunc func(ctx context.Context, shard volume.ShardID, references []*metapb.ChunkReference) (isGarbage []bool, err error)

// StartSweep lets the server collect chunks that were never committed, or whose deletion it missed.
func (server *Server) StartSweep(findGarbage SweepFunc) { server.sweepFunc.Store(&findGarbage) }

// sweeper collects the chunks that no shard refers to.
type sweeper struct {
	*openStore
	history              *sequenceHistory
	isFullSweepRequested atomic.Bool
}

// runSweep passes every chunk to the SweepFunc once it is old enough. A chunk
// that repair brings back is a new change, so it is swept again.
func (sweeper *sweeper) runSweep() {
	limiter := rate.NewLimiter(sweepRate, sweepBatchCount)
	sweptSequence, fullSweepTime := uint64(0), time.Now()
	for wait.Sleep(sweeper.ctx, sweepInterval) == nil {
		findGarbage := sweeper.sweepFunc.Load()
		if findGarbage == nil {
			continue
		}
		sinceFullSweep := time.Since(fullSweepTime)
		if sinceFullSweep >= fullSweepInterval || sinceFullSweep >= shortSweepAge && sweeper.isFullSweepRequested.Swap(false) {
			sweptSequence, fullSweepTime = 0, time.Now()
		}
		age := sweepAge
		if usage := sweeper.store.GetUsage(); usage.FreeBytes < usage.LiveBytes/9 {
			age = shortSweepAge
		}
		through := sweeper.history.getSequenceAt(time.Now().Add(-age))
		sweep := &sweep{openStore: sweeper.openStore, findGarbage: *findGarbage, limiter: limiter, batches: map[volume.ShardID][]chunk.Reference{}}
		if err := sweep.run(sweptSequence, through); err != nil {
			sweeper.logFailure("sweep", err)
			continue
		}
		sweptSequence = max(sweptSequence, through)
	}
}

// sweep is one pass over a range of the change log.
type sweep struct {
	*openStore
	findGarbage SweepFunc
	limiter     *rate.Limiter
	batches     map[volume.ShardID][]chunk.Reference
}

func (sweep *sweep) run(after, through uint64) error {
	for group := range sweep.config.ClusterMap.Get().PlacementGroups {
		if err := sweep.addGroup(chunk.GroupID(group), after, through); err != nil {
			return err
		}
	}
	for shard := range sweep.batches {
		if err := sweep.flushBatch(shard); err != nil {
			return err
		}
	}
	return nil
}

func (sweep *sweep) addGroup(group chunk.GroupID, after, through uint64) error {
	for {
		changes, err := sweep.store.ListChanges(group, after, through, sweepBatchCount)
		if err != nil || len(changes) == 0 {
			return err
		}
		for _, change := range changes {
			if after = change.Sequence; change.IsDeletion {
				continue
			}
			shard := change.Reference.Inode.Shard()
			if sweep.batches[shard] = append(sweep.batches[shard], change.Reference); len(sweep.batches[shard]) == sweepBatchCount {
				if err := sweep.flushBatch(shard); err != nil {
					return err
				}
			}
		}
	}
}

// flushBatch waits for a shard that is unavailable, so that a long pass does not start over.
func (sweep *sweep) flushBatch(shard volume.ShardID) error {
	references := sweep.batches[shard]
	delete(sweep.batches, shard)
	for {
		if err := sweep.limiter.WaitN(sweep.ctx, len(references)); err != nil {
			return err
		}
		garbage, _, err := sweep.classifyChunks(sweep.ctx, sweep.findGarbage, shard, references)
		if err == nil {
			return sweep.deleteLocally(garbage)
		}
		sweep.logFailure("sweep", err)
		if err := wait.Sleep(sweep.ctx, sweepInterval); err != nil {
			return err
		}
	}
}

// classifyChunks divides references, which all belong to shard, by the verdicts of findGarbage.
func (server *Server) classifyChunks(
	ctx context.Context, findGarbage SweepFunc, shard volume.ShardID, references []chunk.Reference,
) (garbage, referenced []chunk.Reference, err error) {
	if int(shard) >= len(server.config.ClusterMap.Get().Shards) {
		return references, nil, nil // No shard can refer to them.
	}
	messages := make([]*metapb.ChunkReference, len(references))
	for index, reference := range references {
		messages[index] = reference.ToMessage()
	}
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	isGarbage, err := findGarbage(ctx, shard, messages)
	if err != nil {
		return nil, nil, fmt.Errorf("shard %d: %w", shard, err)
	}
	if len(isGarbage) != len(references) {
		return nil, nil, fmt.Errorf("shard %d returned %d verdicts for %d chunks", shard, len(isGarbage), len(references))
	}
	for index, reference := range references {
		if isGarbage[index] {
			garbage = append(garbage, reference)
		} else {
			referenced = append(referenced, reference)
		}
	}
	return garbage, referenced, nil
}
