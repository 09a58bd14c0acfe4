package lock

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/storage/kv"
)

// ListReadOnlyBlockers returns the read-only sessions that keep a writer from a lock, once for each table. It stops after about maxCount.
func ListReadOnlyBlockers(store kv.Reader, maxCount int) (blockers []*metapb.ReadOnlyBlocker) {
	var ids []tableID
	store.Scan([]byte{blockerPrefix}, []byte{blockerPrefix + 1}, func(key, _ []byte) bool {
		ids = append(ids, decodeTableID(key[1:]))
		return len(ids) < maxCount
	})
	for _, id := range ids {
		if len(blockers) < maxCount {
			blockers = append(blockers, loadTable(store, id).listReadOnlyBlockers()...)
		}
	}
	return blockers
}

func (table *table) listReadOnlyBlockers() (blockers []*metapb.ReadOnlyBlocker) {
	isReadOnly := func(holder *holder) bool { return holder.isReadOnly && !holder.isAbandoned && len(holder.ranges) > 0 }
	if !slices.ContainsFunc(table.holders, isReadOnly) {
		return nil
	}
	starved := slices.DeleteFunc(slices.Clone(table.waiters), func(waiter *metapb.LockWaiter) bool { return !table.isBlockedOnlyByReadOnly(waiter) })
	for _, holder := range table.holders {
		if !isReadOnly(holder) {
			continue
		}
		blocker := &metapb.ReadOnlyBlocker{Session: uint64(holder.session), Inode: uint64(table.id.inode), IsOverdue: holder.isOverdue}
		if holder.isOverdue {
			blockers = append(blockers, blocker)
		} else if index := slices.IndexFunc(starved, holder.blocks); index >= 0 {
			blocker.WaiterSession, blocker.RequestId = starved[index].GetSession(), starved[index].GetRequest().GetId()
			blockers = append(blockers, blocker)
		}
	}
	return blockers
}

// isBlockedOnlyByReadOnly reports whether waiter is a writer that some session blocks, and each such session is read-only.
func (table *table) isBlockedOnlyByReadOnly(waiter *metapb.LockWaiter) (isBlocked bool) {
	if waiter.GetRequest().GetIsTest() || waiter.GetRequest().GetRange().GetMode() != lockrange.Exclusive {
		return false
	}
	for _, holder := range table.holders {
		if holder.blocks(waiter) {
			if !holder.isReadOnly {
				return false
			}
			isBlocked = true
		}
	}
	return isBlocked
}
