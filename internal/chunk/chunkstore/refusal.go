package chunkstore

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
)

// MaxRefusalCount bounds the refusals that Refuse keeps.
const MaxRefusalCount = 1 << 16

// Refuse reports whether the store has the chunk. If it does not, Refuse first
// makes IsRefused durably true. So a Put that is followed by IsRefused
// returning false is seen by every Refuse of that chunk.
func (store *Store) Refuse(id chunk.ID) (isPresent bool, err error) {
	var rejection error
	err = store.updateIndex(func(update *indexUpdate) error {
		found, err := update.getEntry(id)
		switch {
		case err != nil:
			return err
		case found.state == StateStored:
			isPresent = true
		case found.state == StateDamaged:
			rejection = fmt.Errorf("%w: stored copy of %v is damaged", chunk.ErrCorrupt, id)
		case len(store.mu.refusals) >= MaxRefusalCount && store.mu.refusals[id].IsZero():
			rejection = fmt.Errorf("%w: the store holds the limit of %d refusals", chunk.ErrUnavailable, MaxRefusalCount)
		default:
			update.addRefusal(id)
		}
		return nil
	})
	switch {
	case err != nil:
		return false, err
	case isPresent || rejection != nil:
		return isPresent, rejection
	default:
		return false, store.Sync()
	}
}

func (update *indexUpdate) addRefusal(id chunk.ID) {
	if _, isKnown := update.store.mu.refusals[id]; !isKnown {
		update.store.mu.refusals[id] = time.Now()
		update.setKey(makeIDKey(prefixRefusal, id), nil)
	}
}

// ImportRefusals durably adds another store's refusals.
func (store *Store) ImportRefusals(ids []chunk.ID) error {
	if len(ids) == 0 {
		return nil
	}
	err := store.updateIndex(func(update *indexUpdate) error {
		for _, id := range ids {
			update.addRefusal(id)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return store.Sync()
}

// IsRefused reports whether an upload of the chunk must not be acknowledged.
func (store *Store) IsRefused(id chunk.ID) bool {
	store.mu.Lock()
	defer store.mu.Unlock()
	_, isRefused := store.mu.refusals[id]
	return isRefused
}

// ListRefusals returns the chunks for which IsRefused is true.
func (store *Store) ListRefusals() []chunk.ID {
	store.mu.Lock()
	defer store.mu.Unlock()
	return slices.Collect(maps.Keys(store.mu.refusals))
}

// ExpireRefusals removes the refusals that this process has held for longer than retention.
func (store *Store) ExpireRefusals(retention time.Duration) error {
	return store.updateIndex(func(update *indexUpdate) error {
		for id, addTime := range store.mu.refusals {
			if time.Since(addTime) > retention {
				delete(store.mu.refusals, id)
				update.deleteKey(makeIDKey(prefixRefusal, id))
			}
		}
		return nil
	})
}
