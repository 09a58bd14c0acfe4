package rafthost

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/storage/raftgroup"
)

type metrics struct {
	appliedEntries, droppedProposals, electionWins, sentEnvelopes, droppedEnvelopes prometheus.Counter
	startedSnapshots, sentSnapshots, retiredReplicas, checksumMismatches            prometheus.Counter
	syncDuration, applyDuration                                                     prometheus.Histogram
	// invalidEnvelopeLog limits the messages about a misconfigured peer.
	invalidEnvelopeLog rate.Sometimes
}

func newMetrics(host *Host, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(50e-6, 2, 17)})
	}
	addGroupSum := func(name, help string, getValue func(raftgroup.GroupStatus) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (sum float64) {
			for _, group := range host.GetStatus().Groups {
				sum += float64(getValue(group))
			}
			return sum
		})
	}
	addGroupCount := func(name, help string, isCounted func(raftgroup.GroupStatus) bool) {
		addGroupSum(name, help, func(group raftgroup.GroupStatus) uint64 {
			if isCounted(group) {
				return 1
			}
			return 0
		})
	}
	addGroupCount("kivo_raft_groups", "Raft groups that this node runs or should run.", func(raftgroup.GroupStatus) bool { return true })
	addGroupCount("kivo_raft_led_groups", "Raft groups that this node leads.",
		func(group raftgroup.GroupStatus) bool { return group.Leader == host.config.Node })
	addGroupCount("kivo_raft_leaderless_groups", "Raft groups whose leader this node does not know.",
		func(group raftgroup.GroupStatus) bool { return group.IsMember && group.Leader == 0 })
	addGroupCount("kivo_raft_rebuilding_groups", "Raft groups in which this node is not yet a voter.",
		func(group raftgroup.GroupStatus) bool { return group.IsMember && !group.IsVoter })
	addGroupCount("kivo_raft_failed_groups", "Raft groups whose replica on this node was stopped by a panic in apply.",
		func(group raftgroup.GroupStatus) bool { return group.Failure != nil })
	addGroupSum("kivo_raft_apply_lag_entries", "Committed entries that this node has not applied.",
		func(group raftgroup.GroupStatus) uint64 {
			return group.CommitIndex - min(group.AppliedIndex, group.CommitIndex)
		})
	addGroupSum("kivo_raft_log_bytes", "Estimated size of the retained Raft logs.", func(group raftgroup.GroupStatus) uint64 { return group.LogSize })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kivo_raft_awaited_nodes", Help: "Unreachable nodes that this node waits for, because only they can confirm its disk.",
	}, func() float64 { return float64(len(host.GetStatus().AwaitedNodes)) })
	return &metrics{
		appliedEntries:     newCounter("kivo_raft_applied_entries_total", "Log entries applied."),
		droppedProposals:   newCounter("kivo_raft_dropped_proposals_total", "Proposals that Raft refused, as during a leadership transfer."),
		electionWins:       newCounter("kivo_raft_election_wins_total", "Times that a replica on this node became leader."),
		sentEnvelopes:      newCounter("kivo_raft_sent_envelopes_total", "Batches of Raft messages sent."),
		droppedEnvelopes:   newCounter("kivo_raft_dropped_envelopes_total", "Received batches that were invalid or exceeded the queue limit."),
		startedSnapshots:   newCounter("kivo_raft_started_snapshots_total", "Snapshot transfers that this node began."),
		sentSnapshots:      newCounter("kivo_raft_sent_snapshots_total", "Snapshots sent completely."),
		retiredReplicas:    newCounter("kivo_raft_retired_replicas_total", "Replicas stopped because they were removed, damaged or divergent."),
		checksumMismatches: newCounter("kivo_raft_checksum_mismatches_total", "Comparisons in which the replicas of a group differed."),
		syncDuration:       newHistogram("kivo_raft_log_sync_seconds", "Duration of one synced write to the log store."),
		applyDuration:      newHistogram("kivo_raft_apply_seconds", "Duration of applying one batch of entries."),
		invalidEnvelopeLog: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// GetStoreMetrics returns Pebble's metrics of both databases. It must not overlap or follow Close.
func (host *Host) GetStoreMetrics() (log, state *pebble.Metrics) {
	return host.store.log.Metrics(), host.store.state.Metrics()
}

func (metrics *metrics) countOutput(output *raftgroup.Output) {
	if len(output.Packets) > 0 {
		metrics.sentEnvelopes.Add(float64(len(output.Packets)))
	}
	if counts := output.Counts; counts != (raftgroup.Counts{}) {
		metrics.droppedProposals.Add(float64(counts.DroppedProposals))
		metrics.electionWins.Add(float64(counts.ElectionWins))
		metrics.retiredReplicas.Add(float64(counts.RetiredReplicas))
		metrics.checksumMismatches.Add(float64(counts.ChecksumMismatches))
	}
}
