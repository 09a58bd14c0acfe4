package writeback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/volume"
)

// A create that was accepted before its commit and is then lost may have no inode. Its program may ignore the error of close, so:
//
//   - The path of the file never looks absent to this client, unless another file has had the name since.
//   - This client publishes nothing from the name, until it has itself replaced or removed the content.
//
// If the shard proves that the name has stayed absent, the client restores the create as an empty file with a mark, which ends the
// LostCreate. If another file has had the name, the create is superseded. Otherwise it is hidden, and the client shows a placeholder.

// ErrLostCreate is the cause in LostCreate.Err.
var ErrLostCreate = errors.New("this client has lost a create")

// CreateRecord is what outlasts a lost create.
type CreateRecord struct {
	Name volume.Key
	// Path is that of the directory of Name.
	Path           volume.DirectoryPath
	Mode, UID, GID uint32
	// Session has sent the create.
	Session uint64
	// IsSuperseded is set once Name is known to have held a file since the open.
	IsSuperseded bool
}

// LostCreate is a create whose open has returned, and which is not known to have committed. It is immutable.
type LostCreate struct {
	CreateRecord
	// Inode is the number that the create has used. It identifies the create, and the loss of its writes is recorded under it.
	Inode volume.InodeID
	// Placeholder is the inode number of its placeholder, or 0 before that is first shown. No shard has that inode.
	Placeholder volume.InodeID
	// holder is the inode that the client has last found under Name, or 0.
	holder volume.InodeID
	// IsMarkPending is set until the shard has answered the mark, which may restore or supersede the create.
	IsMarkPending bool
}

// pathElement is a name or a directory in a path. Only one of its fields is set.
type pathElement struct {
	name      string
	directory volume.InodeID
}

// listPathElements returns those of a hidden create, and none for a superseded one.
func (lost *LostCreate) listPathElements() (elements []pathElement) {
	if lost.IsSuperseded {
		return nil
	}
	for _, component := range append(lost.Path.ListComponents(), lost.Name) {
		elements = append(elements, pathElement{name: component.Name}, pathElement{directory: component.Inode})
	}
	return elements
}

// formatPath returns the path below the root.
func (lost *LostCreate) formatPath() string {
	path := lost.Name.Name
	for _, component := range lost.Path.ListComponents() {
		path = component.Name + "/" + path
	}
	return path
}

// Err returns nil for a nil receiver.
func (lost *LostCreate) Err() error {
	if lost == nil {
		return nil
	}
	return fmt.Errorf("%w of %q in directory %d", ErrLostCreate, lost.formatPath(), lost.Name.Inode)
}

type lostCreateSet map[volume.InodeID]*LostCreate

// LostCreates indexes the lost creates of a client. Its mutex precedes only that of directoryNames. Without a lost create no query takes it.
type LostCreates struct {
	count atomic.Int64

	mu                                         sync.Mutex
	byName                                     map[volume.Key]*LostCreate
	byInode, byHolder, byPlaceholder, unmarked lostCreateSet
	// byPathElement has the hidden creates under each name and directory in their paths.
	byPathElement map[pathElement]lostCreateSet
	// removedDirectories has directories of those paths that are known to be removed. No lease covers that fact, and it is final.
	removedDirectories map[volume.InodeID]bool
}

func newLostCreates() *LostCreates {
	return &LostCreates{
		byName: map[volume.Key]*LostCreate{}, byInode: lostCreateSet{}, byHolder: lostCreateSet{}, byPlaceholder: lostCreateSet{},
		unmarked: lostCreateSet{}, byPathElement: map[pathElement]lostCreateSet{}, removedDirectories: map[volume.InodeID]bool{},
	}
}

// LostCreates returns the table's lost creates.
func (table *Table) LostCreates() *LostCreates { return table.lostCreates }

// replaceLocked removes previous and adds next, which ends any other lost create of its name. Either may be nil.
func (creates *LostCreates) replaceLocked(previous, next *LostCreate) {
	creates.unindexLocked(previous)
	if next != nil {
		creates.unindexLocked(creates.byName[next.Name])
		creates.indexLocked(next)
	}
	if len(creates.byInode) == 0 {
		clear(creates.removedDirectories)
	}
	creates.count.Store(int64(len(creates.byInode)))
}

func (creates *LostCreates) indexLocked(lost *LostCreate) {
	creates.byName[lost.Name], creates.byInode[lost.Inode] = lost, lost
	if lost.holder != 0 {
		creates.byHolder[lost.holder] = lost
	}
	if lost.Placeholder != 0 {
		creates.byPlaceholder[lost.Placeholder] = lost
	}
	if lost.IsMarkPending {
		creates.unmarked[lost.Inode] = lost
	}
	for _, element := range lost.listPathElements() {
		if creates.byPathElement[element] == nil {
			creates.byPathElement[element] = lostCreateSet{}
		}
		creates.byPathElement[element][lost.Inode] = lost
	}
}

func (creates *LostCreates) unindexLocked(lost *LostCreate) {
	if lost == nil {
		return
	}
	delete(creates.byName, lost.Name)
	delete(creates.byInode, lost.Inode)
	delete(creates.byPlaceholder, lost.Placeholder)
	delete(creates.unmarked, lost.Inode)
	if creates.byHolder[lost.holder] == lost {
		delete(creates.byHolder, lost.holder)
	}
	for _, element := range lost.listPathElements() {
		if delete(creates.byPathElement[element], lost.Inode); len(creates.byPathElement[element]) == 0 {
			delete(creates.byPathElement, element)
		}
	}
}

func (creates *LostCreates) add(record CreateRecord, inode volume.InodeID, isMarkPending bool) {
	creates.mu.Lock()
	defer creates.mu.Unlock()
	creates.replaceLocked(creates.byInode[inode], &LostCreate{CreateRecord: record, Inode: inode, IsMarkPending: isMarkPending})
}

func (creates *LostCreates) remove(inode volume.InodeID) {
	creates.mu.Lock()
	defer creates.mu.Unlock()
	creates.replaceLocked(creates.byInode[inode], nil)
}

// update replaces the lost create of inode by a changed copy, which it returns. It returns nil if that create has ended.
func (creates *LostCreates) update(inode volume.InodeID, change func(*LostCreate)) *LostCreate {
	creates.mu.Lock()
	defer creates.mu.Unlock()
	previous := creates.byInode[inode]
	if previous == nil {
		return nil
	}
	next := *previous
	change(&next)
	creates.replaceLocked(previous, &next)
	return &next
}

// listLostCreates returns the selected members of the result of getSet, by inode.
func (creates *LostCreates) listLostCreates(getSet func() lostCreateSet, isSelected func(*LostCreate) bool) []*LostCreate {
	if creates.count.Load() == 0 {
		return nil
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	selected := slices.DeleteFunc(slices.Collect(maps.Values(getSet())), func(lost *LostCreate) bool { return !isSelected(lost) })
	slices.SortFunc(selected, func(left, right *LostCreate) int { return cmp.Compare(left.Inode, right.Inode) })
	return selected
}

// listUnmarked returns the lost creates with pending marks that change key, which is a name or a listing.
func (creates *LostCreates) listUnmarked(key volume.Key) []*LostCreate {
	return creates.listLostCreates(func() lostCreateSet { return creates.unmarked },
		func(lost *LostCreate) bool { return key == lost.Name || key == volume.ListingKey(lost.Name.Inode) })
}

func isHidden(lost *LostCreate) bool { return !lost.IsSuperseded }

// ListHidden returns the lost creates that are not superseded.
func (creates *LostCreates) ListHidden() []*LostCreate {
	return creates.listLostCreates(func() lostCreateSet { return creates.byInode }, isHidden)
}

// ListByComponent returns the hidden creates that have name anywhere in their paths.
func (creates *LostCreates) ListByComponent(name string) []*LostCreate {
	return creates.listByPathElements(pathElement{name: name})
}

// listByPathElements returns the hidden creates whose paths have any of elements.
func (creates *LostCreates) listByPathElements(elements ...pathElement) []*LostCreate {
	return creates.listLostCreates(func() lostCreateSet {
		union := lostCreateSet{}
		for _, element := range elements {
			maps.Copy(union, creates.byPathElement[element])
		}
		return union
	}, isHidden)
}

// IsEmpty reports whether the client has no lost create.
func (creates *LostCreates) IsEmpty() bool { return creates.count.Load() == 0 }

// NoteRemoval records that directory has been removed, if it is in the path of a hidden create.
func (creates *LostCreates) NoteRemoval(directory volume.InodeID) {
	creates.mu.Lock()
	defer creates.mu.Unlock()
	if creates.byPathElement[pathElement{directory: directory}] != nil {
		creates.removedDirectories[directory] = true
	}
}

// IsRemoved reports whether NoteRemoval has recorded directory.
func (creates *LostCreates) IsRemoved(directory volume.InodeID) bool {
	creates.mu.Lock()
	defer creates.mu.Unlock()
	return creates.removedDirectories[directory]
}

// MayAffect reports whether a lost create can have name, or its placeholder there.
func (creates *LostCreates) MayAffect(name volume.Key) bool {
	if creates.count.Load() == 0 {
		return false
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	return creates.byName[name] != nil || creates.byPathElement[pathElement{name: name.Name}] != nil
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

// FindByPlaceholder returns the lost create whose placeholder has the number inode, or nil.
func (creates *LostCreates) FindByPlaceholder(inode volume.InodeID) *LostCreate {
	return findLostCreate(creates, creates.byPlaceholder, inode)
}

// NoteHolder records that name holds inode, which is 0 if it is absent.
func (creates *LostCreates) NoteHolder(name volume.Key, inode volume.InodeID) {
	if lost := creates.FindByName(name); lost != nil && lost.holder != inode {
		creates.update(lost.Inode, func(lost *LostCreate) { lost.holder, lost.IsSuperseded = inode, lost.IsSuperseded || inode != 0 })
	}
}

// MoveToDirectory makes lost a create in directory, which has the path of its removed one.
func (table *Table) MoveToDirectory(lost *LostCreate, directory volume.InodeID) {
	table.lostCreates.update(lost.Inode, func(lost *LostCreate) {
		lost.Name.Inode = directory
		table.directories.updatePath(&lost.CreateRecord)
	})
}

// GetPlaceholder returns the inode number of the placeholder of lost. That of the create may still be open as a regular file.
func (table *Table) GetPlaceholder(ctx context.Context, lost *LostCreate) (volume.InodeID, error) {
	if lost.Placeholder != 0 {
		return lost.Placeholder, nil
	}
	session, _ := table.config.GetSession()
	unused, err := session.NewInode(ctx, lost.Inode.Shard())
	if err != nil {
		return 0, err
	}
	if updated := table.lostCreates.update(lost.Inode, func(lost *LostCreate) { lost.Placeholder = cmp.Or(lost.Placeholder, unused) }); updated != nil {
		return updated.Placeholder, nil
	}
	return unused, nil
}

// noteCreate follows the client's own create of holder under the name of lost, which may be nil.
func (table *Table) noteCreate(lost *LostCreate, holder volume.InodeID, continuesName bool) {
	switch {
	case lost == nil:
	case !continuesName && lost.IsSuperseded:
		table.EndLostCreate(lost)
	default:
		table.lostCreates.NoteHolder(lost.Name, holder)
	}
}

// EndLostCreate records that the client has replaced or removed the content under the name of lost, which may be nil.
func (table *Table) EndLostCreate(lost *LostCreate) {
	if lost != nil {
		table.lostCreates.remove(lost.Inode)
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
