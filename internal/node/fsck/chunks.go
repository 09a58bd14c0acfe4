package fsck

import (
	"context"
	"fmt"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// checkChunks counts the copies of chunks. Collection may have deleted a chunk
// since the snapshot, so missing copies count only if it is still referenced afterwards.
func (c *check) checkChunks(ctx context.Context, shard volume.ShardID, fileChunks []*fsckpb.FileChunk) error {
	if c.options.SkipsChunks || len(fileChunks) == 0 {
		return nil
	}
	chunks := make([]*metapb.ChunkReference, len(fileChunks))
	for position, fileChunk := range fileChunks {
		chunks[position] = fileChunk.Chunk
	}
	copies, err := c.source.LocateChunks(ctx, chunks)
	if err != nil {
		return fmt.Errorf("locating %d chunks: %w", len(chunks), err)
	}
	request := &fsckpb.ProbeRequest{Shard: uint32(shard)}
	var incomplete []int
	for position, regions := range copies {
		if regions == volume.AllRegions {
			c.countCopies(regions)
		} else {
			request.Chunks, incomplete = append(request.Chunks, chunks[position]), append(incomplete, position)
		}
	}
	if len(incomplete) == 0 {
		return nil
	}
	response, err := c.probe(ctx, request)
	if err != nil {
		return err
	}
	for probed, position := range incomplete {
		if !response.IsChunkReferenced[probed] {
			continue
		}
		c.countCopies(copies[position])
		if chunk := chunks[position]; copies[position] == 0 {
			c.addProblem(volume.InodeID(fileChunks[position].Inode),
				fmt.Sprintf("no reachable region has chunk %d of session %d (%d bytes)", chunk.Counter, chunk.Session, chunk.Size))
		}
	}
	return nil
}

func (c *check) countCopies(regions volume.RegionSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.ChunkCount++
	if regions != 0 && regions != volume.AllRegions {
		c.report.DegradedChunkCount++
	}
	for region := range volume.Region(volume.RegionCount) {
		if regions.Has(region) {
			c.report.RegionCopyCounts[region]++
		}
	}
}
