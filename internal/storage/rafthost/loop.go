package rafthost

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// maxReceivedSize bounds the envelopes that wait for the event loop, in bytes.
const maxReceivedSize = 256 << 20

// An iteration of the event loop costs an envelope per peer, a sync and a round of applies, however few entries it has.
// A busy node therefore starts one per minIterationInterval. An idle one starts iterationBurstCount without a delay.
// See journal/log-path.md.
const minIterationInterval, iterationBurstCount = time.Millisecond, 8

// event is a call of the Node, which the event loop makes.
type event func(now time.Time)

func (host *Host) runLoop(ctx context.Context) {
	defer host.node.Close()
	ticker := time.NewTicker(raftgroup.TickInterval)
	defer ticker.Stop()
	mapChanged := host.loadClusterMap()
	limiter, syncTimer := rate.NewLimiter(rate.Every(minIterationInterval), iterationBurstCount), time.NewTimer(syncWaitTimeout)
	syncTimer.Stop()
	now := time.Now()
	host.node.Start(now)
	var events []event
	for {
		if isBusy := limiter.TokensAt(now) < iterationBurstCount/2; isBusy && host.logWriter.isFastAndIdle() {
			host.logWriter.syncWrites(host.node, now, syncTimer)
		}
		host.handleOutput(host.node.Advance(time.Now()))
		time.Sleep(time.Until(now.Add(limiter.ReserveN(now, 1).DelayFrom(now))))
		select {
		case <-ctx.Done():
			return
		case <-host.store.failed:
			return
		case <-mapChanged:
			mapChanged = host.loadClusterMap()
		case <-ticker.C:
			host.node.Tick(time.Now())
		case <-host.events.ready:
		case <-host.logWriter.commits.ready:
		}
		host.events.clearSignal()
		host.logWriter.commits.clearSignal()
		events, now = host.events.takeAll(events), time.Now()
		host.logWriter.finishWrites(host.node, now)
		for _, event := range events {
			event(now)
		}
	}
}

// loadClusterMap passes the newest map to the Node, and returns the channel that signals the next one.
func (host *Host) loadClusterMap() <-chan struct{} {
	clusterMap, changed := host.config.ClusterMap.Watch()
	host.node.SetClusterMap(time.Now(), clusterMap)
	return changed
}

func (host *Host) handleOutput(output *raftgroup.Output) {
	for _, handle := range output.StartedReplicas {
		host.startRunner(handle)
	}
	for _, task := range output.Tasks {
		host.runners[task.Handle].submitTask(task)
	}
	for _, handle := range output.StoppedReplicas {
		host.awaitRunner(handle)
	}
	for _, packet := range output.Packets {
		host.config.Network.Send(packet.To, packet.Payload, packet.IsUrgent)
	}
	host.logWriter.submit(output.Writes)
	for _, transfer := range output.StartedTransfers {
		host.startTransfer(transfer)
	}
	for _, transfer := range output.CancelledTransfers {
		if cancel := host.transfers[transfer]; cancel != nil {
			cancel()
		}
	}
	for _, clusterMap := range output.ClusterMaps {
		host.config.ClusterMap.Update(clusterMap)
	}
	if output.NeedsRestart {
		host.store.reportFailure(fmt.Errorf("the cluster map belongs to a discarded history: %w", ErrRebuildPending))
	}
	if output.Status != nil {
		host.status.Store(output.Status)
	}
	host.metrics.countOutput(output)
}

// Receive takes a payload of Network.Send from the authenticated node sender. It does not block.
func (host *Host) Receive(sender volume.NodeID, payload []byte) {
	size := int64(len(payload))
	if host.receivedSize.Load() > maxReceivedSize || sender == host.config.Node {
		host.metrics.droppedEnvelopes.Inc()
		return
	}
	envelope, err := raftgroup.DecodeEnvelope(sender, payload)
	if err != nil {
		host.metrics.droppedEnvelopes.Inc()
		host.metrics.invalidEnvelopeLog.Do(func() { host.config.Logger.Error("invalid Raft envelope", "peer_id", sender, "error", err) })
		return
	}
	host.receivedSize.Add(size)
	host.events.push(func(now time.Time) {
		host.receivedSize.Add(-size)
		host.node.Receive(now, sender, envelope)
	})
}
