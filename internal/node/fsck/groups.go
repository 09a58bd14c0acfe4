package fsck

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/volume"
)

// FindIncompleteGroups returns those of groups in which a shard refers to a chunk without a reachable copy. replicas is indexed by shard.
func FindIncompleteGroups(ctx context.Context, source ChunkSource, replicas []fsckpb.InspectionClient, groups []uint32) (isIncomplete map[uint32]bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isIncomplete = make(map[uint32]bool)
	for shard, replica := range replicas {
		if err := markIncompleteGroups(ctx, source, replica, &fsckpb.ChunksRequest{Shard: uint32(shard), PlacementGroups: groups}, isIncomplete); err != nil {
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
