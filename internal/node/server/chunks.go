package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkserver"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/node/control"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/volume"
)

const chunkDirectoryName = "chunks"

type chunksArea struct {
	chunks *chunkserver.Server
	// hadChunkStore is false if this run has created the store.
	hadChunkStore bool
	openOrphans   maintenance.OpenOrphans
}

func (node *Node) startChunks() (err error) {
	node.hadChunkStore = chunkstore.Exists(node.FS, node.DataPath(chunkDirectoryName))
	node.chunks, err = chunkserver.Open(chunkserver.Config{
		Node:           node.ID,
		Region:         node.Region,
		FS:             node.getUnreservedFS(),
		Directory:      node.DataPath(chunkDirectoryName),
		Capacity:       int64(node.Config.Capacity),
		RepairRate:     int(node.Config.RepairRate),
		ClusterMap:     node.ClusterMap,
		Pool:           node.Pool,
		Links:          node.Mesh,
		NeedsWarmup:    node.Endpoint.NeedsWarmup,
		Authorize:      node.authorizeUpload,
		MayRead:        node.control.GetGuard().MayRead,
		HasTicket:      node.mayReadChunk,
		FindGarbage:    node.findGarbage,
		ConfirmGarbage: node.confirmGarbage,
		GetDiskVerdict: node.getDiskVerdict,
		IsTrusted:      node.isTrusted,
		Logger:         node.Logger,
		Registerer:     node.Metrics,
	})
	if err != nil {
		return err
	}
	node.OnStop(node.chunks.Close)
	node.chunks.Register(node.Services)
	node.Go(node.chunks.Run)
	node.AddStatus("chunks", node.getChunkSection)
	return nil
}

func (node *Node) getDiskVerdict() chunkserver.DiskVerdict {
	switch status := node.raftHost.GetStatus(); {
	case status.WasRolledBack:
		return chunkserver.DiskRolledBack
	case status.IsDiskValidated:
		return chunkserver.DiskConfirmed
	}
	return chunkserver.DiskUnconfirmed
}

// isTrusted reports whether id is this node, or a peer that disk validation has found in its history.
func (node *Node) isTrusted(id volume.NodeID) bool {
	return id == node.ID || slices.Contains(node.raftHost.GetStatus().TrustedNodes, id)
}

func (node *Node) authorizeUpload(ctx context.Context, token *metapb.SessionToken) error {
	_, err := node.control.Authenticate(ctx, token)
	if errors.Is(err, control.ErrInvalidToken) || errors.Is(err, control.ErrHistoryDiscarded) {
		return fmt.Errorf("%w: %w", chunk.ErrUnauthorized, err)
	}
	return err
}

// findGarbage reports whether the local shards are about to free at least minSize bytes of chunks.
func (node *Node) findGarbage(minSize int64) chunkserver.Garbage {
	var closedSize, openSize uint64
	for _, replica := range node.shards.GetReplicas() {
		snapshot, err := replica.NewSnapshot()
		if err != nil {
			continue
		}
		estimate := maintenance.EstimateGarbageSize(snapshot, node.openOrphans.IsOpen)
		snapshot.Close()
		if closedSize, openSize = closedSize+estimate.ClosedSize, openSize+estimate.OpenSize; closedSize >= uint64(minSize) {
			return chunkserver.GarbagePending
		}
	}
	if closedSize+openSize >= uint64(minSize) {
		return chunkserver.GarbageOpen
	}
	return chunkserver.GarbageNone
}

func (node *Node) getChunkSection(ctx context.Context) *statuspb.Section {
	otherRegions := uint32(volume.AllRegions.Without(node.Region))
	status, err := node.chunks.GetStatus(ctx)
	if err != nil {
		return &statuspb.Section{Summary: "unavailable", Problems: []string{err.Error()}, CriticalRegions: otherRegions}
	}
	section := &statuspb.Section{
		Summary: fmt.Sprintf("%d chunks, %s used, %s free",
			status.ChunkCount, humanize.IBytes(uint64(status.DiskBytes)), humanize.IBytes(uint64(status.FreeBytes))),
		RepairBacklogBytes:        uint64(status.BacklogBytes),
		RepairEstimateNanoseconds: int64(status.RepairEstimate),
		Values: map[string]int64{
			"chunks":           status.ChunkCount,
			"damaged_chunks":   status.DamagedCount,
			"disk_bytes":       status.DiskBytes,
			"live_bytes":       status.LiveBytes,
			"free_bytes":       status.FreeBytes,
			"assigned_groups":  int64(status.AssignedGroupCount),
			"refilling_groups": int64(status.RefillingGroupCount),
			"lagging_groups":   int64(status.LaggingGroupCount),
			"leftover_groups":  int64(status.LeftoverGroupCount),
		},
	}
	// A lagging store lacks only chunks that both other regions have, so it makes neither critical.
	if count := status.LaggingGroupCount - status.RelayedGroupCount; count > 0 {
		section.Problems = append(section.Problems, fmt.Sprintf("%d placement groups may lack recent chunks", count))
	}
	if status.RelayedGroupCount > 0 {
		section.Warnings = append(section.Warnings, fmt.Sprintf("%d placement groups have a direct link to only one other region", status.RelayedGroupCount))
	}
	if status.RefillingGroupCount > 0 {
		section.Problems = append(section.Problems, fmt.Sprintf("%d placement groups are being refilled", status.RefillingGroupCount))
		section.CriticalRegions = otherRegions
	}
	if status.DamagedCount > 0 {
		section.Problems = append(section.Problems, fmt.Sprintf("%d chunks are damaged", status.DamagedCount))
		section.CriticalRegions = otherRegions
	}
	if status.FreeBytes < status.LiveBytes/9 {
		section.Warnings = append(section.Warnings, "less than 10% of the space for file data is free")
	}
	return section
}
