package writeback

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/internal/volume"
)

var errPreviousCreateLost = errors.New("the previous create of the name was lost, and this one has neither O_TRUNC nor O_EXCL")

// lostCreateTable has the names whose last create was lost. No lookup or listing shows them.
// A name is its hash, which a gateway can pass to its successor. The mutex is a leaf.
type lostCreateTable struct {
	// count lets callers skip the mutex.
	count atomic.Int64

	mu      sync.Mutex
	inodes  map[uint64]volume.InodeID
	byInode map[volume.InodeID]lostCreate
}

type lostCreate struct {
	nameHash uint64
	// hasRefusedReadWrite is set once a create with O_RDWR has been refused.
	hasRefusedReadWrite bool
}

// hashName is the same in every process, and never 0.
func hashName(name volume.Key) uint64 {
	hash := fnv.New64a()
	hash.Write(append(binary.BigEndian.AppendUint64(nil, uint64(name.Inode)), name.Name...))
	return max(hash.Sum64(), 1)
}

// getNameHash returns 0 for a create that cannot be lost after its open has returned.
func (created *creation) getNameHash() uint64 {
	if !created.mayPrecedeCommit {
		return 0
	}
	return hashName(created.name)
}

// add ignores a nameHash of 0.
func (table *lostCreateTable) add(nameHash uint64, inode volume.InodeID) {
	if nameHash == 0 {
		return
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.inodes == nil {
		table.inodes, table.byInode = map[uint64]volume.InodeID{}, map[volume.InodeID]lostCreate{}
	}
	delete(table.byInode, table.inodes[nameHash])
	table.inodes[nameHash], table.byInode[inode] = inode, lostCreate{nameHash: nameHash}
	table.count.Store(int64(len(table.inodes)))
}

func (table *lostCreateTable) remove(inode volume.InodeID) {
	table.mu.Lock()
	defer table.mu.Unlock()
	table.removeLocked(inode)
}

func (table *lostCreateTable) removeLocked(inode volume.InodeID) {
	delete(table.inodes, table.byInode[inode].nameHash)
	delete(table.byInode, inode)
	table.count.Store(int64(len(table.inodes)))
}

// refuseCreate reports whether the lost create of inode refuses a create with accessMode, and records that attempt.
//
// A program that is refused O_RDWR may drop the error and ask for less access, as GNU dd does. So that refusal leaves
// the entry for one more create, which succeeds only if it is a repetition, and so has O_RDWR too.
func (table *lostCreateTable) refuseCreate(inode volume.InodeID, accessMode int) bool {
	table.mu.Lock()
	defer table.mu.Unlock()
	lost, isLost := table.byInode[inode]
	if isLost && accessMode == syscall.O_RDWR && !lost.hasRefusedReadWrite {
		lost.hasRefusedReadWrite = true
		table.byInode[inode] = lost
		return true
	}
	table.removeLocked(inode)
	return isLost && accessMode != syscall.O_RDWR
}

// getNameHash returns 0 unless the create of inode is in the table.
func (table *lostCreateTable) getNameHash(inode volume.InodeID) uint64 {
	if table.count.Load() == 0 {
		return 0
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	return table.byInode[inode].nameHash
}

// findInode returns 0 unless the last create of name is in the table.
func (table *lostCreateTable) findInode(name volume.Key) volume.InodeID {
	if table.count.Load() == 0 {
		return 0
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	return table.inodes[hashName(name)]
}

// checkLostCreate fails the next create of name after a lost one, if openFlags shows that it may continue the lost content.
// A lost create without a write counts too, since its descriptor can attempt the write after the loss.
// It never fails the repetition of a refused create, so a program that has seen the first error can still start again.
func (table *Table) checkLostCreate(ctx context.Context, name volume.Key, openFlags int) error {
	inode := table.lostCreates.findInode(name)
	if inode == 0 {
		return nil
	}
	if openFlags&(syscall.O_TRUNC|syscall.O_EXCL) != 0 {
		table.lostCreates.remove(inode)
		return nil
	}
	// The create may have committed after all. Its mark then finds the file, and removes the name.
	if err := table.marks.Commit(ctx, inode); err != nil || !table.lostCreates.refuseCreate(inode, openFlags&syscall.O_ACCMODE) {
		return err
	}
	return errPreviousCreateLost
}
