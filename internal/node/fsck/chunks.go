package fsck

import (
	"context"
	"fmt"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// chunkState is what the stores and a chunk's shard say of it.
type chunkState struct {
	copies volume.RegionSet
	// isCollected is set if the chunk lacks copies because no file or snapshot needs it any more.
	isCollected bool
}

// inspectChunks locates chunks of shard. Collection may have deleted a chunk since it was listed, so
// for each whose copies areTooFew, the shard is asked afterwards whether it is still referenced.
func inspectChunks(ctx context.Context, source ChunkSource, shard volume.ShardID, chunks []*metapb.ChunkReference,
	areTooFew func(copies volume.RegionSet) bool,
) ([]chunkState, error) {
	if len(chunks) == 0 {
		return nil, nil
	}
	copies, err := source.LocateChunks(ctx, chunks)
	if err != nil {
		return nil, fmt.Errorf("locating %d chunks: %w", len(chunks), err)
	}
	states, request := make([]chunkState, len(chunks)), &fsckpb.ProbeRequest{Shard: uint32(shard)}
	var incomplete []int
	for position, regions := range copies {
		if states[position].copies = regions; areTooFew(regions) {
			request.Chunks, incomplete = append(request.Chunks, chunks[position]), append(incomplete, position)
		}
	}
	if len(incomplete) == 0 {
		return states, nil
	}
	response, err := probeSource(ctx, source, request)
	if err != nil {
		return nil, err
	}
	for probed, position := range incomplete {
		states[position].isCollected = !response.IsChunkReferenced[probed]
	}
	return states, nil
}

// checkChunks counts the copies of chunks.
func (c *check) checkChunks(ctx context.Context, shard volume.ShardID, fileChunks []*fsckpb.FileChunk) error {
	if c.options.SkipsChunks {
		return nil
	}
	chunks := make([]*metapb.ChunkReference, len(fileChunks))
	for position, fileChunk := range fileChunks {
		chunks[position] = fileChunk.Chunk
	}
	states, err := inspectChunks(ctx, c.source, shard, chunks, func(copies volume.RegionSet) bool { return copies != volume.AllRegions })
	for position, state := range states {
		if state.isCollected {
			continue
		}
		c.countCopies(state.copies, fileChunks[position].IsRetained)
		if chunk := chunks[position]; state.copies == 0 {
			description := fmt.Sprintf("no reachable region has chunk %d of session %d (%d bytes)", chunk.Counter, chunk.Session, chunk.Size)
			if fileChunks[position].IsRetained {
				description += ", which only snapshots need"
			}
			c.addProblem(volume.InodeID(fileChunks[position].Inode), description)
		}
	}
	return err
}

func (c *check) countCopies(regions volume.RegionSet, isRetained bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.report.ChunkCount++; isRetained {
		c.report.RetainedChunkCount++
	}
	if regions != 0 && regions != volume.AllRegions {
		c.report.DegradedChunkCount++
	}
	for region := range volume.Region(volume.RegionCount) {
		if regions.Has(region) {
			c.report.RegionCopyCounts[region]++
		}
	}
}
