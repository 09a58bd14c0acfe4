package writeback

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/volume"
)

// A create that was accepted before its commit and is then lost may have no inode. If its name is still absent, the client restores
// it as an empty file with a mark, which ends the LostCreate. Otherwise the shard marks the file that continues that name. The name
// can also hold a whole file of another client, which stays unmarked. So this client publishes nothing from that name, until it has
// itself replaced or removed the content.

// CreateRecord is what the restoration of a create needs.
type CreateRecord struct {
	Name           volume.Key
	Mode, UID, GID uint32
}

// LostCreate is a create whose open has returned, and which is not known to have committed.
type LostCreate struct {
	CreateRecord
	// Inode is the number that the create has used. The loss of its writes is recorded under that number.
	Inode volume.InodeID
	// holder is the inode that the client has last found under Name, or 0. LostCreates.mu guards it.
	holder volume.InodeID
	// hasHadHolder is set by the first such inode. Until then a program may take the name for one that it has not used.
	hasHadHolder atomic.Bool
	// isRefusedOnce is set if the holder may be complete, as after a create with O_TRUNC before that. The next refusal ends the LostCreate.
	isRefusedOnce atomic.Bool
}

// LostCreates indexes the lost creates of a client. Its mutex is a leaf. Without a lost create no query takes it.
type LostCreates struct {
	count atomic.Int64

	mu                sync.Mutex
	byName            map[volume.Key]*LostCreate
	byInode, byHolder map[volume.InodeID]*LostCreate
	// byLastComponent has the lost creates with each name, in any directory, oldest first.
	byLastComponent map[string][]*LostCreate
	// unmarked holds the lost creates whose marks are pending.
	unmarked map[*LostCreate]struct{}
	// refusedListings has the directories whose next listing fails, each with the directory at or above it whose move has failed.
	refusedListings map[volume.InodeID]volume.InodeID
}

func newLostCreates() *LostCreates {
	return &LostCreates{
		byName: map[volume.Key]*LostCreate{}, byInode: map[volume.InodeID]*LostCreate{}, byHolder: map[volume.InodeID]*LostCreate{},
		byLastComponent: map[string][]*LostCreate{}, unmarked: map[*LostCreate]struct{}{}, refusedListings: map[volume.InodeID]volume.InodeID{},
	}
}

// LostCreates returns the table's lost creates.
func (table *Table) LostCreates() *LostCreates { return table.lostCreates }

// add supersedes an earlier lost create of the same name.
func (creates *LostCreates) add(record CreateRecord, inode volume.InodeID, isUnmarked bool) *LostCreate {
	creates.remove(creates.FindByName(record.Name))
	creates.mu.Lock()
	defer creates.mu.Unlock()
	added := &LostCreate{CreateRecord: record, Inode: inode}
	creates.byName[record.Name], creates.byInode[inode] = added, added
	creates.byLastComponent[record.Name.Name] = append(creates.byLastComponent[record.Name.Name], added)
	if isUnmarked {
		creates.unmarked[added] = struct{}{}
	}
	creates.count.Store(int64(len(creates.byName)))
	return added
}

// remove reports false for nil, and for a create that has been removed.
func (creates *LostCreates) remove(lost *LostCreate) (isRemoved bool) {
	if lost == nil {
		return false
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	if isRemoved = creates.byName[lost.Name] == lost; isRemoved {
		creates.setHolderLocked(lost, 0)
		delete(creates.byName, lost.Name)
		delete(creates.byInode, lost.Inode)
		delete(creates.refusedListings, lost.Name.Inode)
		delete(creates.unmarked, lost)
		others := slices.DeleteFunc(creates.byLastComponent[lost.Name.Name], func(other *LostCreate) bool { return other == lost })
		if creates.byLastComponent[lost.Name.Name] = others; len(others) == 0 {
			delete(creates.byLastComponent, lost.Name.Name)
		}
		creates.count.Store(int64(len(creates.byName)))
	}
	return isRemoved
}

func (creates *LostCreates) setHolderLocked(lost *LostCreate, holder volume.InodeID) {
	if creates.byHolder[lost.holder] == lost {
		delete(creates.byHolder, lost.holder)
	}
	if lost.holder = holder; holder != 0 {
		creates.byHolder[holder] = lost
		lost.hasHadHolder.Store(true)
	}
}

func (creates *LostCreates) noteMark(lost *LostCreate) {
	creates.mu.Lock()
	defer creates.mu.Unlock()
	delete(creates.unmarked, lost)
}

// listUnmarked returns the inodes of the lost creates with pending marks that change key, which is a name or a listing.
func (creates *LostCreates) listUnmarked(key volume.Key) (inodes []volume.InodeID) {
	if creates.count.Load() == 0 {
		return nil
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	for lost := range creates.unmarked {
		if key == lost.Name || key == volume.ListingKey(lost.Name.Inode) {
			inodes = append(inodes, lost.Inode)
		}
	}
	return inodes
}

// ListByLastComponent returns the lost creates of name in all directories, oldest first.
func (creates *LostCreates) ListByLastComponent(name string) []*LostCreate {
	if creates.count.Load() == 0 {
		return nil
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	return slices.Clone(creates.byLastComponent[name])
}

// MoveToDirectory makes lost, whose directory has been removed, a lost create in directory. It reports false if lost has ended.
// That directory may be an unrelated one, so the first refusal ends it.
func (creates *LostCreates) MoveToDirectory(lost *LostCreate, directory volume.InodeID) bool {
	record := lost.CreateRecord
	record.Name.Inode = directory
	if !creates.remove(lost) {
		return false
	}
	creates.add(record, lost.Inode, false).isRefusedOnce.Store(true)
	return true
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

// refuseListing follows a refused restoration of inode, or a move of the directory moved that has failed for its loss.
// A program may go on with the files of a listing, and a lost create has none whose read could fail.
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

// CheckListing fails once after refuseListing.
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
	return fmt.Errorf("a create in directory %d was lost, and the listing lacks its file", directory)
}

// noteCreate follows the client's own create of holder under the name of lost, which may be nil.
func (table *Table) noteCreate(lost *LostCreate, holder volume.InodeID, continuesName bool) {
	switch {
	case lost == nil:
	case !continuesName && lost.hasHadHolder.Load():
		table.EndLostCreate(lost)
	default:
		lost.isRefusedOnce.CompareAndSwap(false, !continuesName)
		table.lostCreates.NoteHolder(lost.Name, holder)
	}
}

// RefusePublication returns the error of a rename or link of the file under the name of lost, or nil if lost is nil.
func (table *Table) RefusePublication(lost *LostCreate) error {
	if lost != nil && lost.isRefusedOnce.Load() {
		table.EndLostCreate(lost)
	}
	return lost.Err()
}

// Err returns nil for a nil receiver.
func (lost *LostCreate) Err() error {
	if lost == nil {
		return nil
	}
	return fmt.Errorf("this client has lost a create of %q in directory %d", lost.Name.Name, lost.Name.Inode)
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
