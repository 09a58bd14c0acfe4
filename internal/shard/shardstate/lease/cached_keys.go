package lease

import (
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// IsCachedByOthers reports whether a client other than session may still cache key.
func (table *Subleases) IsCachedByOthers(key volume.Key, session volume.SessionID) bool {
	for _, id := range table.keys.getHolders(key) {
		if table.holders[id].session != session {
			return true
		}
	}
	return slices.ContainsFunc(table.recallsByKey.Get(key), func(recall *Recall) bool { return recall.GetSession() != session })
}
