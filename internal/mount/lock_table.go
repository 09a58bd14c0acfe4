package mount

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/posix/lockrange"
)

var errLockLost = fmt.Errorf("a lock was lost when the mount daemon was restarted, and is not yet released: %w", syscall.EIO)

// lockOwner names a holder of locks on one inode. The flock and the OFD locks of a descriptor have the same ID.
type lockOwner struct {
	kind client.LockKind
	id   uint64
}

func getLockOwner(lock client.Lock) lockOwner { return lockOwner{lock.Kind, lock.Owner} }

// heldLock is what one owner holds on one inode.
type heldLock struct {
	// fileNumber is the open file through which the owner last locked. Its release ends the lock.
	fileNumber uint64
	// isLost is set if a previous daemon granted the lock.
	isLost bool
	// indexes locates each range in the record.
	indexes map[supervisor.LockEntry]int
}

// mergeRanges ignores modes, which the record does not have.
func (held *heldLock) mergeRanges() (ranges lockrange.Set) {
	sorted := slices.SortedFunc(maps.Keys(held.indexes), func(left, right supervisor.LockEntry) int { return cmp.Compare(left.Start, right.Start) })
	for _, entry := range sorted {
		ranges.Raise(lockrange.Range{Start: entry.Start, End: entry.End, Mode: lockrange.Exclusive})
	}
	return ranges
}

// lockGrant identifies a request that has got a lock, and its open file.
type lockGrant struct{ unique, fileNumber uint64 }

// lockTable keeps the supervisor's record equal to the locks that processes believe they hold. The next daemon finds them there
// as lost locks, and refuses writes until they are released, since a lock often guards other files.
type lockTable struct {
	record *supervisor.LockRecord
	// loadError is set if the locks of previous daemons are unknown.
	loadError error
	lostCount atomic.Int64
	orphans   orphanedLocks

	mu          sync.Mutex
	locks       map[client.Inode]map[lockOwner]*heldLock
	entryCount  int
	freeIndexes []int
}

// loadLockTable adopts the locks of previous daemons whose file is still open, and those of earlier mounts. It marks those files as lost.
func loadLockTable(record *supervisor.LockRecord, getFile func(number uint64) *openFile) *lockTable {
	table := &lockTable{record: record, locks: make(map[client.Inode]map[lockOwner]*heldLock)}
	entries, err := record.ReadEntries()
	table.entryCount = len(entries)
	for index, entry := range entries {
		switch file := getFile(entry.FileHandle); {
		case entry == supervisor.LockEntry{}:
			table.freeIndexes = append(table.freeIndexes, index)
		case entry.FileHandle == 0:
			table.orphans.addEntry(entry, index)
		case file == nil:
			err = errors.Join(err, table.freeEntryLocked(index))
		default:
			held := table.ensureLockLocked(client.Inode(entry.Inode), lockOwner{client.LockKind(entry.Kind), entry.Owner})
			if !held.isLost {
				table.lostCount.Add(1)
			}
			held.fileNumber, held.isLost, held.indexes[entry] = entry.FileHandle, true, index
			file.isLost = true
			file.slot.IsLost.Store(true)
		}
	}
	if err != nil {
		table.loadError = fmt.Errorf("%w: load the lock record: %w", syscall.EIO, err)
	}
	return table
}

func (table *lockTable) ensureLockLocked(inode client.Inode, owner lockOwner) *heldLock {
	if table.locks[inode] == nil {
		table.locks[inode] = make(map[lockOwner]*heldLock)
	}
	if table.locks[inode][owner] == nil {
		table.locks[inode][owner] = &heldLock{indexes: make(map[supervisor.LockEntry]int)}
	}
	return table.locks[inode][owner]
}

func (table *lockTable) freeEntryLocked(index int) error {
	table.freeIndexes = append(table.freeIndexes, index)
	return table.record.WriteEntry(index, supervisor.LockEntry{})
}

// storeRangesLocked replaces the ranges of an owner. It adds entries before it frees any, so a crash leaves no held byte out.
// The bytes that the owner did not have get entries of their own, with grantUnique.
func (table *lockTable) storeRangesLocked(inode client.Inode, owner lockOwner, ranges lockrange.Set, grantUnique uint64) (err error) {
	held := table.locks[inode][owner]
	obsolete, added, kept := maps.Clone(held.indexes), ranges.ListExcess(held.mergeRanges()), slices.Clone(ranges)
	for _, bytes := range added {
		kept.Lower(bytes)
	}
	for rangeIndex, bytes := range slices.Concat(kept, added) {
		entry := supervisor.LockEntry{
			Inode: uint64(inode), FileHandle: held.fileNumber, Kind: uint64(owner.kind), Owner: owner.id, Start: bytes.Start, End: bytes.End,
		}
		if rangeIndex >= len(kept) {
			entry.GrantUnique = grantUnique
		}
		delete(obsolete, entry)
		if _, isStored := held.indexes[entry]; isStored {
			continue
		}
		index, _ := supervisor.AllocateIndex(&table.freeIndexes, func() (int, bool) {
			table.entryCount++
			return table.entryCount - 1, true
		})
		if err := table.record.WriteEntry(index, entry); err != nil {
			table.freeIndexes = append(table.freeIndexes, index)
			return fmt.Errorf("%w: write the lock record: %w", syscall.ENOLCK, err)
		}
		held.indexes[entry] = index
	}
	for entry, index := range obsolete {
		delete(held.indexes, entry)
		err = errors.Join(err, table.freeEntryLocked(index))
	}
	if len(ranges) == 0 {
		if held.isLost {
			table.lostCount.Add(-1)
		}
		if delete(table.locks[inode], owner); len(table.locks[inode]) == 0 {
			delete(table.locks, inode)
		}
	}
	return err
}

// recordRanges follows a change of an owner's locks, and precedes its reply. grant is zero unless the change was one.
// listRanges runs under the table's mutex, so that concurrent changes leave the latest state.
func (table *lockTable) recordRanges(inode client.Inode, owner lockOwner, grant lockGrant, listRanges func() []client.Lock) error {
	table.mu.Lock()
	defer table.mu.Unlock()
	held := table.locks[inode][owner]
	if held == nil && grant.fileNumber == 0 || held != nil && held.isLost {
		return nil
	}
	if grant.fileNumber != 0 {
		table.ensureLockLocked(inode, owner).fileNumber = grant.fileNumber
	}
	var ranges lockrange.Set
	for _, lock := range listRanges() {
		ranges.Raise(lockrange.Range{Start: lock.Start, End: lock.End, Mode: lockrange.Exclusive})
	}
	return table.storeRangesLocked(inode, owner, ranges, grant.unique)
}

// releaseLostRange takes the range of unlock from its owner, if that has a lost lock.
func (table *lockTable) releaseLostRange(inode client.Inode, unlock client.Lock) error {
	table.mu.Lock()
	defer table.mu.Unlock()
	held := table.locks[inode][getLockOwner(unlock)]
	if held == nil || !held.isLost {
		return nil
	}
	ranges := held.mergeRanges()
	ranges.Assign(lockrange.Range{Start: unlock.Start, End: min(unlock.End, lockrange.MaxOffset)})
	return table.storeRangesLocked(inode, getLockOwner(unlock), ranges, 0)
}

// releaseFile removes the owners that last locked through the file.
func (table *lockTable) releaseFile(inode client.Inode, fileNumber uint64) (err error) {
	table.mu.Lock()
	defer table.mu.Unlock()
	for owner, held := range table.locks[inode] {
		if held.fileNumber == fileNumber {
			err = errors.Join(err, table.storeRangesLocked(inode, owner, nil, 0))
		}
	}
	return err
}

func (table *lockTable) hasLocks() bool {
	table.mu.Lock()
	defer table.mu.Unlock()
	return len(table.locks) > 0
}

// findLock returns the file through which owner last locked inode, or 0.
func (table *lockTable) findLock(inode client.Inode, owner lockOwner) (fileNumber uint64, isLost bool) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if held := table.locks[inode][owner]; held != nil {
		return held.fileNumber, held.isLost
	}
	return 0, false
}

// listFiles returns the files through which inode is locked, each with whether such a lock is lost.
func (table *lockTable) listFiles(inode client.Inode) map[uint64]bool {
	table.mu.Lock()
	defer table.mu.Unlock()
	isLost := make(map[uint64]bool)
	for _, held := range table.locks[inode] {
		isLost[held.fileNumber] = isLost[held.fileNumber] || held.isLost
	}
	return isLost
}

// checkOrphanedLocks fails while a process believes that it holds a lock of an earlier mount.
func (table *lockTable) checkOrphanedLocks() error {
	closedIndexes, err := table.orphans.findHolder()
	if len(closedIndexes) > 0 {
		table.mu.Lock()
		defer table.mu.Unlock()
		for _, index := range closedIndexes {
			_ = table.freeEntryLocked(index) // The next daemon finds no holder either.
		}
	}
	return err
}

// checkLostLocks fails while a process believes that it holds a lock of a previous daemon.
func (table *lockTable) checkLostLocks() error {
	if table.lostCount.Load() > 0 {
		return errLockLost
	}
	return table.loadError
}
