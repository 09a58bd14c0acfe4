package shardstate

import (
	"encoding/binary"
	"sort"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// PositionHistory identifies each applied entry, also after the log is truncated. A restore from old disks
// makes indexes repeat, and with them the versions by which a client orders and revalidates its cache.
type PositionHistory struct {
	// epochs holds the first position of each run of entries with one term and nonce, in order. A term has at most two.
	epochs []*metapb.ShardPosition
}

func loadHistory(store kv.Reader) *PositionHistory {
	history := &PositionHistory{}
	store.Scan([]byte{epochPrefix}, []byte{epochPrefix + 1}, func(key, value []byte) bool {
		epoch := &metapb.ShardPosition{}
		kv.Decode(key, value, epoch)
		history.epochs = append(history.epochs, epoch)
		return true
	})
	return history
}

// RecordEntry precedes the apply of each entry. incarnation is that of its proposer, or 0 for an entry without data.
func (history *PositionHistory) RecordEntry(store kv.Writer, index, term, incarnation uint64) {
	if last := history.findEpoch(index); last == nil || last.Term != term || last.Nonce == 0 && incarnation != 0 {
		epoch := &metapb.ShardPosition{Term: term, Nonce: incarnation, Index: index}
		history.epochs = append(history.epochs, epoch)
		kv.SetMessage(store, binary.BigEndian.AppendUint64([]byte{epochPrefix}, index), epoch)
	}
}

func (history *PositionHistory) findEpoch(index uint64) *metapb.ShardPosition {
	if count := sort.Search(len(history.epochs), func(offset int) bool { return history.epochs[offset].Index > index }); count > 0 {
		return history.epochs[count-1]
	}
	return nil
}

// GetPosition returns the position of the applied entry at index, or nil if that precedes the first recorded one.
func (history *PositionHistory) GetPosition(index uint64) *metapb.ShardPosition {
	if epoch := history.findEpoch(index); epoch != nil {
		return &metapb.ShardPosition{Term: epoch.Term, Nonce: epoch.Nonce, Index: index}
	}
	return nil
}

// HasPosition reports whether position is nil, or among the entries up to appliedIndex.
func (history *PositionHistory) HasPosition(position *metapb.ShardPosition, appliedIndex uint64) bool {
	if position == nil {
		return true
	}
	epoch := history.findEpoch(position.Index)
	return position.Index <= appliedIndex && epoch.GetTerm() == position.Term && epoch.GetNonce() == position.Nonce
}

// IsDiscarded reports whether the entries up to appliedIndex have replaced position. They never
// replace a position of a later term: then this replica lags, or has the discarded history itself.
func (history *PositionHistory) IsDiscarded(position *metapb.ShardPosition, appliedIndex uint64) bool {
	if history.HasPosition(position, appliedIndex) {
		return false
	}
	term := history.findEpoch(appliedIndex).GetTerm()
	return term > position.Term || term == position.Term && appliedIndex >= position.Index
}
