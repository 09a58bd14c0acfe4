package writeback

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/volume"
)

// A create that was accepted before its commit and is then lost may have no inode. Its mark carries its name, by which the shard
// marks the file that continues that name. The name can also hold a whole file of another client, which stays unmarked.
// So this client publishes nothing from that name, until it has itself replaced or removed the content.

// LostCreate is a create whose open has returned, and which is not known to have committed.
type LostCreate struct {
	Name volume.Key
	// Inode is the number that the create has used. The loss of its writes is recorded under that number.
	Inode volume.InodeID
	// holder is the inode that the client has last found under Name, or 0. LostCreates.mu guards it.
	holder volume.InodeID
}

// LostCreates indexes the lost creates of a client. Its mutex is a leaf. Without a lost create no query takes it.
type LostCreates struct {
	count atomic.Int64

	mu                sync.Mutex
	byName            map[volume.Key]*LostCreate
	byInode, byHolder map[volume.InodeID]*LostCreate
	// refusedListings has the directories whose next listing fails, each with the directory at or above it whose move has failed.
	refusedListings map[volume.InodeID]volume.InodeID
}

func newLostCreates() *LostCreates {
	return &LostCreates{
		byName: map[volume.Key]*LostCreate{}, byInode: map[volume.InodeID]*LostCreate{}, byHolder: map[volume.InodeID]*LostCreate{},
		refusedListings: map[volume.InodeID]volume.InodeID{},
	}
}

// LostCreates returns the table's lost creates.
func (table *Table) LostCreates() *LostCreates { return table.lostCreates }

// add supersedes an earlier lost create of name.
func (creates *LostCreates) add(name volume.Key, inode volume.InodeID) {
	creates.remove(creates.FindByName(name))
	creates.mu.Lock()
	defer creates.mu.Unlock()
	added := &LostCreate{Name: name, Inode: inode}
	creates.byName[name], creates.byInode[inode] = added, added
	creates.count.Store(int64(len(creates.byName)))
}

// remove accepts nil, and a create that has been removed.
func (creates *LostCreates) remove(lost *LostCreate) {
	if lost == nil {
		return
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	if creates.byName[lost.Name] == lost {
		creates.setHolderLocked(lost, 0)
		delete(creates.byName, lost.Name)
		delete(creates.byInode, lost.Inode)
		delete(creates.refusedListings, lost.Name.Inode)
		creates.count.Store(int64(len(creates.byName)))
	}
}

func (creates *LostCreates) setHolderLocked(lost *LostCreate, holder volume.InodeID) {
	if creates.byHolder[lost.holder] == lost {
		delete(creates.byHolder, lost.holder)
	}
	if lost.holder = holder; holder != 0 {
		creates.byHolder[holder] = lost
	}
}

func findLostCreate[Key comparable](creates *LostCreates, index map[Key]*LostCreate, key Key) *LostCreate {
	if creates.count.Load() == 0 {
		return nil
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	return index[key]
}

// FindByName returns the lost create of name, or nil.
func (creates *LostCreates) FindByName(name volume.Key) *LostCreate {
	return findLostCreate(creates, creates.byName, name)
}

// FindByInode returns the lost create that has used the number inode, or nil.
func (creates *LostCreates) FindByInode(inode volume.InodeID) *LostCreate {
	return findLostCreate(creates, creates.byInode, inode)
}

// FindByHolder returns the lost create under whose name NoteHolder has last found inode, or nil.
func (creates *LostCreates) FindByHolder(inode volume.InodeID) *LostCreate {
	return findLostCreate(creates, creates.byHolder, inode)
}

// NoteHolder records that name holds inode, which is 0 if it is absent.
func (creates *LostCreates) NoteHolder(name volume.Key, inode volume.InodeID) {
	if creates.count.Load() == 0 {
		return
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	if lost := creates.byName[name]; lost != nil {
		creates.setHolderLocked(lost, inode)
	}
}

// refuseListing follows a move of the directory moved that has failed for the loss of inode. Its caller may copy the tree instead,
// and a lost create has no file whose read could fail.
func (creates *LostCreates) refuseListing(inode, moved volume.InodeID) {
	creates.mu.Lock()
	defer creates.mu.Unlock()
	if lost := creates.byInode[inode]; lost != nil {
		creates.refusedListings[lost.Name.Inode] = moved
	}
}

// allowListings undoes refuseListing for a caller that repeats the move.
func (creates *LostCreates) allowListings(moved volume.InodeID) {
	creates.mu.Lock()
	defer creates.mu.Unlock()
	maps.DeleteFunc(creates.refusedListings, func(_, refused volume.InodeID) bool { return refused == moved })
}

// CheckListing fails once after a lost create in directory has failed a move.
func (creates *LostCreates) CheckListing(directory volume.InodeID) error {
	if creates.count.Load() == 0 {
		return nil
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	if creates.refusedListings[directory] == 0 {
		return nil
	}
	delete(creates.refusedListings, directory)
	return fmt.Errorf("a create in directory %d was lost, and has failed its move", directory)
}

// EndLostCreate records that the client has replaced or removed the content under the name of lost, which may be nil.
func (table *Table) EndLostCreate(lost *LostCreate) {
	if lost != nil {
		table.lostCreates.remove(lost)
		table.ForgetLoss(lost.Inode)
	}
}

// ReportLostCreate fails for lost, which may be nil, unless a Sync has reported it. It counts as such a Sync.
func (table *Table) ReportLostCreate(lost *LostCreate) error {
	if lost == nil {
		return nil
	}
	unsynced := table.getUnsyncedLoss(lost.Inode)
	table.forgetLoss(lost.Inode, unsynced)
	return unsynced.report()
}
