package maintenance

import (
	"sort"
	"time"
)

// indexHistory tells the age of log indexes by the node's monotonic clock. The
// times in log entries are of no use for that, because wall clocks can be stepped.
type indexHistory struct {
	// samples ascend in time and index. Only the first can be older than tombstoneAge.
	samples []indexSample
}

type indexSample struct {
	time  time.Time
	index uint64
}

// record notes that the replica has applied index.
func (history *indexHistory) record(now time.Time, index uint64) {
	if count := len(history.samples); count == 0 || history.samples[count-1].index < index {
		history.samples = append(history.samples, indexSample{now, index})
	}
	for len(history.samples) > 1 && now.Sub(history.samples[1].time) >= tombstoneAge {
		history.samples = history.samples[1:]
	}
}

// getEndIndex returns an index below which all were applied no later than deadline.
func (history *indexHistory) getEndIndex(deadline time.Time) uint64 {
	count := sort.Search(len(history.samples), func(position int) bool { return history.samples[position].time.After(deadline) })
	if count == 0 {
		return 0
	}
	return history.samples[count-1].index + 1
}
