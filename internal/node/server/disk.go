package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// A node whose file system is too full for more metadata repeats that on
// fullDiskChannel. Every replica of its shards then refuses operations that
// grow them. If the message has a payload, the node has no space for history rows either.
// A node that stops saying so, or is down, holds nothing up.
const (
	fullDiskChannel    transport.Channel = 2
	spaceCheckInterval                   = 250 * time.Millisecond
	fullDiskLifetime                     = 8 * spaceCheckInterval
)

const (
	reclaimInterval       = 2 * time.Minute
	urgentReclaimInterval = 10 * time.Second
	fullReclaimInterval   = time.Second
)

// fullDiskReport says that a node has no space for a purpose.
type fullDiskReport struct {
	node    volume.NodeID
	purpose disk.Purpose
}

const diskProbeName = "probe"

type diskArea struct {
	diskProbe *disk.Probe
	fullDisks struct {
		sync.RWMutex
		// reportTimes holds when each node, this one included, last reported a full disk.
		reportTimes map[fullDiskReport]time.Time
	}
}

func (node *Node) startDiskChecks() error {
	node.diskProbe = &disk.Probe{FS: node.FS, Path: node.DataPath(diskProbeName)}
	node.Go(func(ctx context.Context) error {
		node.diskProbe.Run(ctx)
		return nil
	})
	node.fullDisks.reportTimes = map[fullDiskReport]time.Time{}
	node.Mesh.Handle(fullDiskChannel, func(source volume.NodeID, payload []byte) { node.recordFullDisk(source, payload) })
	node.Go(node.runBallastAllocation)
	node.AddStatus("disk", node.getDiskSection)
	node.Go(func(ctx context.Context) error {
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, spaceCheckInterval) == nil {
			if disk.MeasureSpace(node.getUnreservedFS(), node.DataPath(metadataDirectoryName)).IsFullFor(disk.PurposeGrowth) {
				node.announceFullDisk()
			}
		}
		return nil
	})
	node.Go(func(ctx context.Context) error {
		for reclaimTime := time.Now(); wait.Sleep(ctx, fullReclaimInterval) == nil; {
			space, age := node.measureSpace(), time.Since(reclaimTime)
			if space.IsFullFor(disk.PurposeGrowth) || space.IsShort() && age >= urgentReclaimInterval || age >= reclaimInterval {
				node.raftHost.ReclaimSpace(ctx, space)
				reclaimTime = time.Now()
			}
		}
		return nil
	})
	return nil
}

func (node *Node) measureSpace() disk.Space {
	return disk.MeasureSpace(node.FS, node.DataPath(metadataDirectoryName))
}

// getUnreservedFS returns the file system without the space that Raft snapshots have reserved, which new data must not take.
func (node *Node) getUnreservedFS() vfs.FS {
	return disk.SubtractReservations(node.FS, node.raftHost.GetReservedBytes)
}

func (node *Node) announceFullDisk() {
	if !node.isDiskFull(node.ID, disk.PurposeGrowth) {
		node.Logger.Warn("the file system is almost full; creates and writes in this node's shards fail with ENOSPC")
	}
	var payload []byte
	// A deletion must not fail because of the compaction that is about to free its space.
	if node.raftHost.ForecastSpace(node.measureSpace()).IsFullFor(disk.PurposeHistory) {
		payload = []byte{1}
	}
	node.recordFullDisk(node.ID, payload)
	for _, member := range node.ClusterMap.Get().Nodes {
		if id := volume.NodeID(member.Id); id != node.ID && node.Mesh.IsReachable(id) {
			node.Mesh.Send(id, fullDiskChannel, payload)
		}
	}
}

func (node *Node) recordFullDisk(id volume.NodeID, payload []byte) {
	node.fullDisks.Lock()
	defer node.fullDisks.Unlock()
	node.fullDisks.reportTimes[fullDiskReport{id, disk.PurposeGrowth}] = time.Now()
	if report := (fullDiskReport{id, disk.PurposeHistory}); len(payload) > 0 {
		node.fullDisks.reportTimes[report] = time.Now()
	} else {
		delete(node.fullDisks.reportTimes, report)
	}
}

func (node *Node) isDiskFull(id volume.NodeID, purpose disk.Purpose) bool {
	node.fullDisks.RLock()
	defer node.fullDisks.RUnlock()
	reportTime, isReported := node.fullDisks.reportTimes[fullDiskReport{id, purpose}]
	return isReported && time.Since(reportTime) < fullDiskLifetime
}

// isShardFull reports whether a replica of the shard, which must exist, has no space for purpose: disk.PurposeGrowth or disk.PurposeHistory.
func (node *Node) isShardFull(id volume.ShardID, purpose disk.Purpose) bool {
	return slices.ContainsFunc(node.ClusterMap.Get().Shards[id].Nodes, func(member uint32) bool { return node.isDiskFull(volume.NodeID(member), purpose) })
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
	if space.IsFullFor(disk.PurposeGrowth) {
		section.Warnings = []string{"the file system is almost full; creates and writes fail with ENOSPC"}
	}
	if node.isDiskFull(node.ID, disk.PurposeHistory) {
		section.Warnings = append(section.Warnings, "while the volume has snapshots, deletions and other changes fail too; delete a snapshot")
	}
	return section
}
