package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// A node whose file system is too full for more metadata repeats that on
// fullDiskChannel. Every replica of its shards then refuses operations that
// grow them. A node that stops saying so, or is down, holds nothing up.
const (
	fullDiskChannel    transport.Channel = 2
	spaceCheckInterval                   = 250 * time.Millisecond
	fullDiskLifetime                     = 8 * spaceCheckInterval
)

const (
	reclaimInterval       = 2 * time.Minute
	urgentReclaimInterval = 10 * time.Second
)

const diskProbeName = "probe"

type diskArea struct {
	diskProbe *disk.Probe
	fullDisks struct {
		sync.RWMutex
		// reportTimes holds when each node, this one included, last reported a full disk.
		reportTimes map[volume.NodeID]time.Time
	}
}

func (node *Node) startDiskChecks() error {
	node.diskProbe = &disk.Probe{FS: node.FS, Path: node.DataPath(diskProbeName)}
	node.Go(func(ctx context.Context) error {
		node.diskProbe.Run(ctx)
		return nil
	})
	node.fullDisks.reportTimes = map[volume.NodeID]time.Time{}
	node.Mesh.Handle(fullDiskChannel, func(source volume.NodeID, _ []byte) { node.recordFullDisk(source) })
	node.AddStatus("disk", node.getDiskSection)
	node.Go(func(ctx context.Context) error {
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, spaceCheckInterval) == nil {
			if node.measureSpace().IsFullForMetadata() {
				node.announceFullDisk()
			}
		}
		return nil
	})
	node.Go(func(ctx context.Context) error {
		for round := 1; wait.Sleep(ctx, urgentReclaimInterval) == nil; round++ {
			if space := node.measureSpace(); space.IsShort() || round%int(reclaimInterval/urgentReclaimInterval) == 0 {
				node.raftHost.ReclaimSpace(ctx, space)
			}
		}
		return nil
	})
	return nil
}

func (node *Node) measureSpace() disk.Space {
	return disk.MeasureSpace(node.FS, node.DataPath(metadataDirectoryName))
}

func (node *Node) announceFullDisk() {
	if !node.isDiskFull(node.ID) {
		node.Logger.Warn("the file system is almost full; creates and writes in this node's shards fail with ENOSPC")
	}
	node.recordFullDisk(node.ID)
	for _, member := range node.ClusterMap.Get().Nodes {
		if id := volume.NodeID(member.Id); id != node.ID && node.Mesh.IsReachable(id) {
			node.Mesh.Send(id, fullDiskChannel, nil)
		}
	}
}

func (node *Node) recordFullDisk(id volume.NodeID) {
	node.fullDisks.Lock()
	defer node.fullDisks.Unlock()
	node.fullDisks.reportTimes[id] = time.Now()
}

func (node *Node) isDiskFull(id volume.NodeID) bool {
	node.fullDisks.RLock()
	defer node.fullDisks.RUnlock()
	reportTime, isReported := node.fullDisks.reportTimes[id]
	return isReported && time.Since(reportTime) < fullDiskLifetime
}

// isShardFull reports whether a replica of the shard, which must exist, is on a full disk.
func (node *Node) isShardFull(id volume.ShardID) bool {
	return slices.ContainsFunc(node.ClusterMap.Get().Shards[id].Nodes, func(member uint32) bool { return node.isDiskFull(volume.NodeID(member)) })
}

func (node *Node) getDiskSection(context.Context) *statuspb.Section {
	if node.diskProbe.HasFailed() {
		return &statuspb.Section{
			Summary: "failed", Problems: []string{fmt.Sprintf("the disk has completed no write for %s", disk.FailureTimeout)},
			CriticalRegions: uint32(volume.AllRegions.Without(node.Region)),
		}
	}
	space := node.measureSpace()
	section := &statuspb.Section{Summary: "size unknown"}
	if space.IsKnown() {
		section.Summary = fmt.Sprintf("%s of %s free", humanize.IBytes(uint64(space.AvailableBytes)), humanize.IBytes(uint64(space.TotalBytes)))
	}
	if space.IsFullForMetadata() {
		section.Warnings = []string{"the file system is almost full; creates and writes fail with ENOSPC"}
	}
	return section
}
