package fsck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// regionFilter hides the copies outside the regions that groups lists for a chunk's placement group.
type regionFilter struct {
	ChunkSource
	groups map[uint32]volume.RegionSet
}

func (filter regionFilter) LocateChunks(ctx context.Context, chunks []*metapb.ChunkReference) ([]volume.RegionSet, error) {
	copies, err := filter.ChunkSource.LocateChunks(ctx, chunks)
	for index := range copies {
		copies[index] &= filter.groups[chunks[index].PlacementGroup]
	}
	return copies, err
}

// FindIncompleteGroups returns those of groups in which a shard refers to a chunk without a reachable copy in that group's regions.
// A node of another region may still answer, although it is about to lose the group. replicas is indexed by shard.
func FindIncompleteGroups(ctx context.Context, source ChunkSource, replicas []fsckpb.InspectionClient, groups map[uint32]volume.RegionSet) (isIncomplete map[uint32]bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isIncomplete = make(map[uint32]bool)
	for shard, replica := range replicas {
		request := &fsckpb.ChunksRequest{Shard: uint32(shard), PlacementGroups: slices.Sorted(maps.Keys(groups))}
		if err := markIncompleteGroups(ctx, regionFilter{source, groups}, replica, request, isIncomplete); err != nil {
			return nil, fmt.Errorf("checking the chunks of shard %d: %w", shard, err)
		}
	}
	return isIncomplete, nil
}

func markIncompleteGroups(ctx context.Context, source ChunkSource, replica fsckpb.InspectionClient, request *fsckpb.ChunksRequest, isIncomplete map[uint32]bool) error {
	stream, err := replica.ListChunks(ctx, request)
	if err != nil {
		return err
	}
	for {
		list, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		states, err := inspectChunks(ctx, source, volume.ShardID(request.Shard), list.Chunks, func(copies volume.RegionSet) bool { return copies == 0 })
		if err != nil {
			return err
		}
		for index, state := range states {
			if state.copies == 0 && !state.isCollected {
				isIncomplete[list.Chunks[index].PlacementGroup] = true
			}
		}
	}
}
