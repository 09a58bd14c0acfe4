package lease

import (
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// RecallEarly is Recall for an operation that has no entry yet. It returns the outstanding recalls of keys.
func (table *Subleases) RecallEarly(keys []volume.Key, cause Cause, now time.Time) (recalls []*Recall) {
	table.Recall(keys, cause, now)
	for _, key := range keys {
		recalls = append(recalls, table.recallsByKey.Get(key)...)
	}
	return recalls
}

// IsOutstanding reports whether the recall has neither been acknowledged nor timed out.
func (recall *Recall) IsOutstanding() bool { return recall.holder.recalls[recall.ID] == recall }
