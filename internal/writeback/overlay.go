package writeback

import (
	"context"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/writebuffer"
)

// Overlay is what a client must add to the committed state of an inode to see its own changes.
//
// It is taken before that state is fetched. The state may then include some of the changes
// already, which is harmless for all but appends: their offset is chosen at apply.
type Overlay struct {
	writebuffer.Summary
	// Inode is the number under which the cluster knows the inode.
	Inode volume.InodeID
	// Initial, if not nil, replaces the committed state, because the create is unanswered.
	Initial *metapb.Attributes
	// MinimumIndex is the log index that the committed state must reflect.
	MinimumIndex uint64
	// EntryChangeTime is the time of the last unanswered create in a directory, or nil.
	EntryChangeTime *metapb.Timestamp
	// HasWriter is set if the file is open for writing.
	HasWriter bool

	file        *File
	firstAppend *commit
}

// GetBaseOverlay returns an overlay that says where the committed state of inode is, and has no changes.
func (table *Table) GetBaseOverlay(ctx context.Context, inode volume.InodeID) (Overlay, error) {
	file := table.findFile(inode)
	if file == nil {
		return Overlay{Inode: inode}, nil
	}
	file, err := file.resolve(ctx)
	if err != nil {
		return Overlay{}, err
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	return file.getBaseOverlayLocked(), nil
}

func (file *File) getBaseOverlayLocked() Overlay {
	return Overlay{Inode: file.getInode(), Initial: file.initial, MinimumIndex: file.committedIndex, HasWriter: file.writerCount > 0, file: file}
}

// HasChanges reports whether GetOverlay may add anything to the committed state of inode.
func (table *Table) HasChanges(inode volume.InodeID) bool {
	table.mu.RLock()
	hasPendingNames := table.directories[inode] != nil
	table.mu.RUnlock()
	return hasPendingNames || table.hasCommit(inode, func(*commit) bool { return true })
}

// HasChangesBeyondChangeTime reports whether inode has unfinished changes other than those of SetChangeTime.
func (table *Table) HasChangesBeyondChangeTime(inode volume.InodeID) bool {
	return table.hasCommit(inode, func(unfinished *commit) bool { return !unfinished.batch.HasOnlyChangeTime() })
}

func (table *Table) hasCommit(inode volume.InodeID, isMatch func(*commit) bool) bool {
	file := table.findFile(inode)
	if file == nil {
		return false
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	return slices.ContainsFunc(file.commits, isMatch)
}

// GetOverlay returns the unfinished changes of inode. If read is not nil, it also fills the
// ranges that they cover. It first commits appends that are in flight or that read would need.
func (table *Table) GetOverlay(ctx context.Context, inode volume.InodeID, read *writebuffer.Read) (Overlay, error) {
	table.mu.RLock()
	overlay := Overlay{Inode: inode, file: table.files[inode]}
	if pending := table.directories[inode]; pending != nil {
		overlay.EntryChangeTime = pending.changeTime
	}
	table.mu.RUnlock()
	if overlay.file == nil {
		return overlay, nil
	}
	file, err := overlay.file.resolve(ctx)
	if err != nil {
		return Overlay{}, err
	}
	overlay.file = file
	if overlay.capture(read) {
		return overlay, nil
	}
	return overlay.Commit(ctx)
}

// capture reports false if the changes must commit first: atomic ones, and appends whose effect cannot be predicted.
func (overlay *Overlay) capture(read *writebuffer.Read) bool {
	file := overlay.file
	file.mu.Lock()
	defer file.mu.Unlock()
	if file.binding.Load() != nil || slices.ContainsFunc(file.commits, func(unfinished *commit) bool { return unfinished.isAtomic }) {
		return false
	}
	entryChangeTime := overlay.EntryChangeTime
	*overlay = file.getBaseOverlayLocked()
	overlay.EntryChangeTime = entryChangeTime
	for _, unfinished := range file.commits {
		if overlay.firstAppend == nil && unfinished.batch.HasAppends() {
			overlay.firstAppend = unfinished
		}
		overlay.Add(&unfinished.batch)
	}
	if read == nil {
		return overlay.isExactLocked()
	}
	if overlay.firstAppend != nil {
		return false
	}
	for _, unfinished := range slices.Backward(file.commits) {
		read.Overlay(&unfinished.batch)
	}
	return true
}

// IsExact reports whether the state that was fetched since GetOverlay lacks all appends of the overlay.
func (overlay *Overlay) IsExact() bool {
	if overlay.firstAppend == nil {
		return true
	}
	overlay.file.mu.Lock()
	defer overlay.file.mu.Unlock()
	return overlay.isExactLocked()
}

func (overlay *Overlay) isExactLocked() bool {
	return overlay.firstAppend == nil || overlay.firstAppend.sequence == 0 || overlay.Initial != nil
}

// Commit waits for the changes of the overlay, and returns an overlay without them.
// Later changes are concurrent with the caller, so it need not see them.
func (overlay *Overlay) Commit(ctx context.Context) (Overlay, error) {
	file := overlay.file
	if err := file.startSync().waitForEnd(ctx); err != nil {
		return Overlay{}, err
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	return file.getBaseOverlayLocked(), nil
}
