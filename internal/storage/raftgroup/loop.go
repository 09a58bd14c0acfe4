package raftgroup

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// maintenanceInterval is the period of node heartbeats and of every decision about membership and leadership.
const maintenanceInterval = 5 * tickInterval

// loopState is the part of a Host that belongs to the event loop.
type loopState struct {
	initialMap *clusterpb.ClusterMap
	clusterMap *clusterpb.ClusterMap
	// regionRanking lists the hub first.
	regionRanking []volume.Region
	diskValidation

	peers map[volume.NodeID]*peer
	// slots holds every group of the volume, and slotsByID indexes it.
	slots     []*groupSlot
	slotsByID map[GroupID]*groupSlot

	// The output of the current iteration.
	pendingWrites   []logWrite
	pendingOutboxes []*outbox

	catchUpLimiter *rate.Limiter
	tickCount      uint64
	isStopping     bool
	onHandedOver   func()
}

func newLoopState(initialMap *clusterpb.ClusterMap) loopState {
	state := loopState{
		initialMap: initialMap, clusterMap: initialMap, catchUpLimiter: rate.NewLimiter(catchUpRate, catchUpBurstSize),
		peers: make(map[volume.NodeID]*peer), slotsByID: make(map[GroupID]*groupSlot),
	}
	for _, group := range GetGroupIDs(initialMap) {
		slot := &groupSlot{group: group}
		state.slots, state.slotsByID[group] = append(state.slots, slot), slot
	}
	return state
}

func (host *Host) runLoop(ctx context.Context) {
	defer func() {
		for _, slot := range host.slots {
			if slot.replica != nil {
				close(slot.replica.handle.closed)
			}
		}
	}()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	host.diskValidationDeadline = time.Now().Add(diskValidationTimeout)
	mapChanged := host.loadClusterMap()
	host.runMaintenance()
	var events []func()
	for {
		for _, slot := range host.slots {
			if slot.replica != nil {
				slot.replica.process()
			}
		}
		host.flushOutput()
		select {
		case <-ctx.Done():
			return
		case <-host.store.failed:
			return
		case <-mapChanged:
			mapChanged = host.loadClusterMap()
		case <-ticker.C:
			host.tick()
		case <-host.events.ready:
		}
		events = host.events.takeAll(events)
		for _, event := range events {
			event()
		}
	}
}

func (host *Host) submitWrite(write logWrite) { host.pendingWrites = append(host.pendingWrites, write) }

func (host *Host) flushOutput() {
	for _, outbox := range host.pendingOutboxes {
		host.flushOutbox(outbox)
	}
	host.pendingOutboxes = host.pendingOutboxes[:0]
	if len(host.pendingWrites) > 0 {
		host.logWrites.push(host.pendingWrites...)
		clear(host.pendingWrites)
		host.pendingWrites = host.pendingWrites[:0]
	}
}

func (host *Host) tick() {
	for _, slot := range host.slots {
		if slot.replica != nil {
			slot.replica.tick()
			slot.replica.process()
		}
	}
	if host.tickCount++; host.tickCount%uint64(maintenanceInterval/tickInterval) == 0 {
		host.runMaintenance()
	}
}

func (host *Host) runMaintenance() {
	hub := host.config.Network.GetHub()
	host.regionRanking = []volume.Region{hub, (hub + 1) % volume.RegionCount, (hub + 2) % volume.RegionCount}
	slices.Sort(host.regionRanking[1:])
	host.maintainPeers()
	host.recordContacts()
	host.advanceDiskValidation()
	isLeader := false
	for _, slot := range host.slots {
		if host.isDiskValidated {
			host.maintainSlot(slot)
		}
		isLeader = isLeader || slot.replica != nil && slot.replica.canHandOver()
	}
	if host.onHandedOver != nil && !isLeader {
		host.onHandedOver()
		host.onHandedOver = nil
	}
	host.publishStatus()
}

// loadClusterMap adopts and stores the newest map, and returns the channel that signals the next one.
func (host *Host) loadClusterMap() <-chan struct{} {
	clusterMap, changed := host.config.ClusterMap.Watch()
	if clusterMap != host.clusterMap {
		host.clusterMap = clusterMap
		host.submitWrite(logWrite{isBookkeeping: true, encode: func(batch logBatch) {
			batch.setRecord([]byte{clusterMapTag}, clusterMap)
		}})
	}
	for _, slot := range host.slots {
		if slot.replica != nil {
			slot.replica.publishRole()
		}
	}
	return changed
}

// getReplicaRegion returns region 0 for a node that this node's map does not list yet.
func (host *Host) getReplicaRegion(replicaID uint64) volume.Region {
	return volume.Region(clustermap.GetNode(host.clusterMap, getReplicaNode(replicaID)).GetRegion())
}
