package client

import "github.com/kivane/kivo/internal/pb/metapb"

// PositionStore keeps how much of the volume's history a client has seen, for a process that takes over its inode numbers.
// If a restore has discarded that part, the numbers name other files, and [Connect] fails.
type PositionStore interface {
	// LoadPosition returns the arguments of the last StorePosition, or zeros.
	LoadPosition() (epoch, index uint64)
	// StorePosition is called at each renewal of the session, and must not block.
	StorePosition(epoch, index uint64)
}

// RestoreObserver is a [CacheObserver] that distinguishes a restore of the volume from an outage.
type RestoreObserver interface {
	// RecordPositionCheck is called with true if a session was refused because a restore has discarded
	// what the client has seen, and with false if one was opened. It must not block.
	RecordPositionCheck(isDiscarded bool)
}

// bindRestoreObserver returns nil unless observer is a RestoreObserver.
func bindRestoreObserver(observer CacheObserver) func(isDiscarded bool) {
	if restoreObserver, isObserver := observer.(RestoreObserver); isObserver {
		return restoreObserver.RecordPositionCheck
	}
	return nil
}

// bindPositionStore returns the stored position, or nil, and the function that stores later ones.
func bindPositionStore(store PositionStore) (stored *metapb.HistoryPosition, onPosition func(*metapb.HistoryPosition)) {
	if store == nil {
		return nil, nil
	}
	if epoch, index := store.LoadPosition(); epoch != 0 {
		stored = &metapb.HistoryPosition{Epoch: epoch, Index: index}
	}
	return stored, func(position *metapb.HistoryPosition) { store.StorePosition(position.GetEpoch(), position.GetIndex()) }
}
