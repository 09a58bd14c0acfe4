package raftgroup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// The leader periodically logs a checksum entry. Each replica hashes its state
// at that index, which also makes Pebble verify every block, and sends the hash
// to the others. A replica that differs from two agreeing ones is rebuilt.

const (
	// checksumScanRate limits a node's checksum scans, in bytes per second.
	checksumScanRate = 16 << 20
	checksumScanStep = 256 << 10
	// comparisonRetryDelay follows a request of requestDueComparison, which may be lost.
	comparisonRetryDelay = time.Minute
)

// Comparison is the outcome of comparing the checksums of a group's voters.
type Comparison struct {
	// Index is 0 if there has been no comparison.
	Index uint64 `json:"index"`
	// DistinctCount is 1 if all agree, and 2 if one differs and is rebuilt. With 3, nothing is rebuilt.
	DistinctCount int `json:"distinct_count"`
}

// CompareReplicas compares the voters of group now. It needs a local replica,
// and waits until every voter has scanned its state or ctx ends.
func (host *Host) CompareReplicas(ctx context.Context, group GroupID) (Comparison, error) {
	outcomes, refusals := make(chan Comparison, 1), make(chan error, 1)
	host.events.push(func() {
		replica := host.getRunningReplica(uint32(group))
		if replica == nil || !replica.isVoter(replica.id) {
			refusals <- fmt.Errorf("node %d has no voter of %s", host.config.Node, group)
			return
		}
		if err := replica.handle.proposeFrame(entryFrame{kind: entryKindChecksum}); err != nil {
			refusals <- err
			return
		}
		slot := host.slotsByID[group]
		slot.endComparison(Comparison{})
		slot.onCompared = func(outcome Comparison) { outcomes <- outcome }
	})
	select {
	case outcome := <-outcomes:
		if outcome.Index == 0 {
			return outcome, fmt.Errorf("a replica of %s was replaced, or another comparison began, before all had reported", group)
		}
		return outcome, nil
	case err := <-refusals:
		return Comparison{}, err
	case <-ctx.Done():
		return Comparison{}, ctx.Err()
	}
}

// endComparison answers a waiting CompareReplicas. A zero outcome means that none will come.
func (slot *groupSlot) endComparison(outcome Comparison) {
	if slot.onCompared != nil {
		slot.onCompared(outcome)
		slot.onCompared = nil
	}
}

func (slot *groupSlot) requestDueComparison() {
	switch replica := slot.replica; {
	case slot.comparisonTime.IsZero() || replica == nil:
	case replica.comparison.Index > 0:
		slot.comparisonTime = time.Time{}
	case replica.isVoter(replica.id) && len(replica.configuration.OutgoingVoters) == 0 && time.Now().After(slot.comparisonTime):
		if replica.handle.proposeFrame(entryFrame{kind: entryKindChecksum}) == nil {
			slot.comparisonTime = time.Now().Add(comparisonRetryDelay)
		}
	}
}

func (host *Host) getNextChecksumTime() time.Time {
	interval := host.config.Limits.ChecksumInterval
	return time.Now().Add(interval - rand.N(interval/2+1))
}

// startChecksum runs on the applier, right after it has applied a checksum entry.
func (host *Host) startChecksum(handle *groupHandle) {
	if handle.isScanning.Swap(true) {
		return
	}
	view := host.store.newStateView(handle.id)
	host.startGoroutine(func() {
		defer handle.isScanning.Store(false)
		defer view.Close()
		sum, err := view.scanInParts(checksumScanStep, func(pairs []byte) error {
			return host.checksumLimiter.WaitN(host.ctx, min(len(pairs), checksumScanStep))
		})
		if err != nil {
			return
		}
		checksum := &raftgrouppb.StateChecksum{Group: uint32(handle.id), Replica: view.applied.Replica, Index: view.applied.Index, Sum: sum}
		host.events.push(func() {
			if replica := host.getReplica(checksum.Group, checksum.Replica); replica != nil {
				replica.publishChecksum(checksum)
			}
		})
	})
}

func newChecksumLimiter() *rate.Limiter { return rate.NewLimiter(checksumScanRate, checksumScanStep) }

func (replica *replica) publishChecksum(checksum *raftgrouppb.StateChecksum) {
	host := replica.host
	for _, voter := range replica.configuration.Voters {
		if node := getReplicaNode(voter); node != host.config.Node {
			envelope := host.getEnvelope(&host.getPeer(node).urgent)
			envelope.Checksums = append(envelope.Checksums, checksum)
		}
	}
	replica.compareChecksum(checksum)
}

// compareChecksum records a voter's latest checksum, and acts once all voters have one for the same index.
func (replica *replica) compareChecksum(checksum *raftgrouppb.StateChecksum) {
	if !replica.isVoter(checksum.Replica) || !replica.isVoter(replica.id) {
		return
	}
	replica.checksums[checksum.Replica] = checksum
	voterCounts := make(map[uint64]int)
	for _, voter := range replica.configuration.Voters {
		other := replica.checksums[voter]
		if other.GetIndex() != checksum.Index {
			return
		}
		voterCounts[other.Sum]++
	}
	ownSum := replica.checksums[replica.id].GetSum()
	clear(replica.checksums)
	replica.comparison = Comparison{Index: checksum.Index, DistinctCount: len(voterCounts)}
	replica.host.slotsByID[replica.group].endComparison(replica.comparison)
	if len(voterCounts) == 1 {
		return
	}
	replica.host.metrics.checksumMismatches.Inc()
	replica.logger.Error("replicas differ", "index", checksum.Index, "distinct_checksums", len(voterCounts))
	if len(voterCounts) == 2 && voterCounts[ownSum] == 1 {
		replica.host.retireReplica(replica, "its state differs from that of both other replicas")
	}
}
