package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// ClientDelay is a recall of a read or write lease that a client took at least slowRecallThreshold to answer, or never did.
type ClientDelay struct {
	Session            volume.SessionID
	Key                volume.Key
	StartTime, EndTime time.Time
}

// addDelay keeps the longest delays of reportPeriod, and for each session only its longest ones.
func (state *reportState) addDelay(added ClientDelay) {
	const maxCountPerSession = maxReportedCount / 2
	if added.StartTime.IsZero() || added.EndTime.Sub(added.StartTime) < slowRecallThreshold {
		return
	}
	delays := append(state.delays, added) //nolint:gocritic // The result replaces state.delays below.
	slices.SortStableFunc(delays, func(left, right ClientDelay) int {
		return cmp.Compare(right.EndTime.Sub(right.StartTime), left.EndTime.Sub(left.StartTime))
	})
	counts := map[volume.SessionID]int{}
	delays = slices.DeleteFunc(delays, func(delay ClientDelay) bool {
		if added.EndTime.Sub(delay.EndTime) > reportPeriod {
			return true
		}
		counts[delay.Session]++
		return counts[delay.Session] > maxCountPerSession
	})
	state.delays = delays[:min(len(delays), maxReportedCount)]
}

// observeEndedRecall accepts nil.
func (state *reportState) observeEndedRecall(recall *lease.Recall, now time.Time) {
	if recall != nil && len(recall.Keys) > 0 {
		state.addDelay(ClientDelay{recall.GetSession(), recall.Keys[0], recall.StartTime, now})
	}
}

// observeEndedWriteLease accepts nil.
func (state *reportState) observeEndedWriteLease(ended *lease.WriteLease, now time.Time) {
	if ended != nil {
		state.addDelay(ClientDelay{ended.GetSession(), ended.Key, ended.RecallTime, now})
	}
}
