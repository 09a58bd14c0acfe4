package control

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// A restore from old disks discards the end of the volume's history, and the new history issues the same inode
// numbers and log indexes again. So a client presents the latest position in the control log that it has seen, and
// gets no session and no access to a shard unless this history contains it. Every restore is followed by an election,
// and so by an epoch whose ID the discarded history does not have.

const (
	// maxEpochCount bounds the past epochs. A client whose position is older counts as one of a discarded history.
	maxEpochCount = 4096
	// sessionGapBits is the size of the random gap in the session IDs before an epoch. It keeps the
	// sessions of two histories apart, and with them the IDs of chunks, which outlive a restore of the metadata.
	sessionGapBits = 36
)

// ErrHistoryDiscarded is returned for a client that has seen a state which the volume no longer has.
var ErrHistoryDiscarded = errors.New(controlpb.HistoryDiscardedMessage)

// recordPosition precedes each command. It returns nil for a command of a version that has no epochs.
func (state *state) recordPosition(store kv.Writer, term, index, epochID uint64) *metapb.HistoryPosition {
	if epochID == 0 {
		return nil
	}
	if ended := state.shared.Epoch; ended == nil || ended.Term != term {
		if ended != nil {
			epochs := slices.Concat(state.pastEpochs.Epochs, []*controlpb.Epoch{ended})
			state.pastEpochs.Epochs = epochs[max(0, len(epochs)-maxEpochCount):]
			kv.SetMessage(store, []byte{pastEpochsKey}, state.pastEpochs)
		}
		if ended != nil || state.shared.LastSession > 0 {
			state.shared.LastSession += epochID % (1 << sessionGapBits)
		}
		state.shared.Epoch = &controlpb.Epoch{Id: epochID, Term: term}
	}
	state.shared.Epoch.LastIndex = index
	return &metapb.HistoryPosition{Epoch: state.shared.Epoch.Id, Index: index}
}

// hasPosition reports whether the applied commands include position. nil is the position of a new client.
func (state *state) hasPosition(position *metapb.HistoryPosition) bool {
	isInEpoch := func(epoch *controlpb.Epoch) bool { return containsPosition(epoch, position) }
	return position == nil || isInEpoch(state.shared.Epoch) || slices.ContainsFunc(state.pastEpochs.Epochs, isInEpoch)
}

func containsPosition(epoch *controlpb.Epoch, position *metapb.HistoryPosition) bool {
	return epoch != nil && epoch.Id == position.Epoch && epoch.LastIndex >= position.Index
}

// copyHistory returns nil before the first epoch.
func (state *state) copyHistory() *controlpb.History {
	if state.shared.Epoch == nil {
		return nil
	}
	return &controlpb.History{Epochs: append(slices.Clone(state.pastEpochs.Epochs), state.shared.Epoch.CloneVT())}
}

// historyCache holds the history as this process last read it through the log.
type historyCache struct {
	// semaphore admits one read at a time, and guards startedCount's increments.
	semaphore    chan struct{}
	startedCount atomic.Uint64
	latest       atomic.Pointer[fetchedHistory]
}

type fetchedHistory struct {
	epochs []*controlpb.Epoch
	// readNumber is the value of startedCount that the read began with.
	readNumber uint64
}

// mayContain accepts any index in the last epoch, which began after any restore that stopped this process.
func (history *fetchedHistory) mayContain(position *metapb.HistoryPosition) bool {
	if history == nil || len(history.epochs) == 0 {
		return false
	}
	return history.epochs[len(history.epochs)-1].Id == position.Epoch ||
		slices.ContainsFunc(history.epochs, func(epoch *controlpb.Epoch) bool { return containsPosition(epoch, position) })
}

// checkPosition returns ErrHistoryDiscarded unless the volume's history has position. It makes about one round trip per epoch.
func (service *Service) checkPosition(ctx context.Context, position *metapb.HistoryPosition) error {
	cache := &service.history
	startedCount := cache.startedCount.Load()
	if position == nil || cache.latest.Load().mayContain(position) || service.replica.Load().hasPosition(position) {
		return nil
	}
	select {
	case cache.semaphore <- struct{}{}:
		defer func() { <-cache.semaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// Only a read that began after this call can prove that the position is missing.
	if latest := cache.latest.Load(); !latest.mayContain(position) && (latest == nil || latest.readNumber <= startedCount) {
		readNumber := cache.startedCount.Add(1)
		result, err := service.executeCommand(ctx, newTokenKeyCommand())
		if err != nil {
			return err
		}
		cache.latest.Store(&fetchedHistory{epochs: result.GetHistory().GetEpochs(), readNumber: readNumber})
	}
	if !cache.latest.Load().mayContain(position) {
		return ErrHistoryDiscarded
	}
	return nil
}

// hasPosition is false for a nil replica.
func (replica *replica) hasPosition(position *metapb.HistoryPosition) bool {
	if replica == nil {
		return false
	}
	replica.mu.Lock()
	defer replica.mu.Unlock()
	return replica.mu.state.hasPosition(position)
}
