package fsck

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Source is the volume under check. Its methods are called concurrently.
type Source interface {
	ChunkSource
	ScanShard(ctx context.Context, shard volume.ShardID, visit func(*fsckpb.Findings) error) error
}

// ChunkSource is the part of Source that a check of chunks needs.
type ChunkSource interface {
	Probe(ctx context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error)
	// LocateChunks returns, for each chunk, the regions that have an intact copy.
	LocateChunks(ctx context.Context, chunks []*metapb.ChunkReference) ([]volume.RegionSet, error)
}

// Options select what to check.
type Options struct {
	ShardCount int
	// SkipsChunks leaves the chunk stores alone.
	SkipsChunks bool
}

// MaxListedProblemCount bounds Report.Problems.
const MaxListedProblemCount = 1000

const maxConcurrentScans = 4

// Problem is a broken invariant, or data without any copy.
type Problem struct {
	Inode       volume.InodeID `json:"inode,omitempty,string"`
	Description string         `json:"description"`
}

// Report is the result of a check.
type Report struct {
	InodeCount     uint64 `json:"inode_count"`
	DirectoryCount uint64 `json:"directory_count"`
	// OrphanCount is the number of inodes that are unlinked but still open or not yet collected.
	OrphanCount uint64 `json:"orphan_count"`
	ByteCount   uint64 `json:"byte_count"`
	// ShardInodeCounts is indexed by shard.
	ShardInodeCounts []uint64 `json:"shard_inode_counts"`
	ChunkCount       uint64   `json:"chunk_count"`
	// RetainedChunkCount is the part of ChunkCount that only snapshots need.
	RetainedChunkCount uint64 `json:"retained_chunk_count"`
	// RegionCopyCounts is the number of chunks that each region has.
	RegionCopyCounts [volume.RegionCount]uint64 `json:"region_copy_counts"`
	// DegradedChunkCount is the number of chunks that some but not all regions have.
	DegradedChunkCount uint64 `json:"degraded_chunk_count"`
	// SkippedInodeCount is the number of inodes whose links across shards changed during the check.
	SkippedInodeCount uint64    `json:"skipped_inode_count"`
	ProblemCount      uint64    `json:"problem_count"`
	Problems          []Problem `json:"problems"`
	// LinkDamages has the problems with links across shards, including those that Problems omits.
	LinkDamages []LinkDamage `json:"-"`
}

type check struct {
	source  Source
	options Options
	// startIndexes has each shard's log index from before the first snapshot.
	startIndexes []uint64

	// mu guards the remaining fields during the scans.
	mu     sync.Mutex
	report Report
	links  linkTable
}

// Check examines the whole volume. An error means that the check could not be completed.
func Check(ctx context.Context, source Source, options Options) (*Report, error) {
	c := &check{source: source, options: options, startIndexes: make([]uint64, options.ShardCount), links: newLinkTable()}
	c.report.ShardInodeCounts, c.report.Problems = make([]uint64, options.ShardCount), []Problem{}
	err := c.forEachShard(ctx, options.ShardCount, func(ctx context.Context, shard volume.ShardID) error {
		response, err := c.probe(ctx, &fsckpb.ProbeRequest{Shard: uint32(shard)})
		c.startIndexes[shard] = response.GetIndex()
		return err
	})
	if err != nil {
		return nil, err
	}
	err = c.forEachShard(ctx, maxConcurrentScans, func(ctx context.Context, shard volume.ShardID) error {
		return source.ScanShard(ctx, shard, func(findings *fsckpb.Findings) error {
			c.addFindings(shard, findings)
			return c.checkChunks(ctx, shard, findings.Chunks)
		})
	})
	if err != nil {
		return nil, err
	}
	if err := c.checkLinks(ctx); err != nil {
		return nil, err
	}
	return &c.report, nil
}

func (c *check) forEachShard(ctx context.Context, concurrency int, run func(context.Context, volume.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for shard := range volume.ShardID(c.options.ShardCount) {
		group.Go(func() error {
			if err := run(ctx, shard); err != nil {
				return fmt.Errorf("checking shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *check) probe(ctx context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	return probeSource(ctx, c.source, request)
}

func probeSource(ctx context.Context, source ChunkSource, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	response, err := source.Probe(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Inodes) != len(request.Inodes) || len(response.EntryInodes) != len(request.Entries) || len(response.IsChunkReferenced) != len(request.Chunks) {
		return nil, fmt.Errorf("the probe of shard %d returned a different number of items than requested", request.Shard)
	}
	return response, nil
}

func (c *check) addProblem(inode volume.InodeID, description string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.report.ProblemCount++; len(c.report.Problems) < MaxListedProblemCount {
		c.report.Problems = append(c.report.Problems, Problem{Inode: inode, Description: description})
	}
}

func (c *check) addFindings(shard volume.ShardID, findings *fsckpb.Findings) {
	for _, problem := range findings.Problems {
		c.addProblem(volume.InodeID(problem.Inode), problem.Description)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links.add(findings)
	if usage := findings.Totals.GetUsage(); usage != nil {
		c.report.ShardInodeCounts[shard] = usage.InodeCount
		c.report.InodeCount += usage.InodeCount
		c.report.ByteCount += usage.ByteCount
		c.report.OrphanCount += usage.QueueLengths[metapb.Queue_QUEUE_ORPHANS]
		c.report.DirectoryCount += findings.Totals.DirectoryCount
	}
}
