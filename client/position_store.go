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
