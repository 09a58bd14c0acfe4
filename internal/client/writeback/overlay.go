package writeback

import (
	"context"
	"slices"

	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Overlay is what a client must add to the committed state of an inode to see its own changes.
//
// It is taken before that state is fetched. The state may then include some of the changes
// already, which is harmless because they are idempotent. Apply chooses the offset of
// an append, so only [Descriptor.PredictAppends] overlays those.
type Overlay struct {
	writebuffer.Summary
	// MinimumIndex is the log index that the committed state must reflect.
	MinimumIndex uint64
	// HasWriter is set if the file is open for writing.
	HasWriter bool
	// AcceptedAttributes replaces the committed state while the file's create is accepted and unfinished.
	AcceptedAttributes *metapb.Attributes

	// lastCommit is the newest commit with a positional change, or nil.
	lastCommit *commit
}

// GetBaseOverlay returns an overlay that says which committed state of inode is current, and has no changes.
func (table *Table) GetBaseOverlay(inode volume.InodeID) Overlay {
	if file := table.findFile(inode); file != nil {
		return file.getBaseOverlay()
	}
	return Overlay{}
}

func (file *File) getBaseOverlay() Overlay {
	file.mu.Lock()
	defer file.mu.Unlock()
	return file.getBaseOverlayLocked()
}

func (file *File) getBaseOverlayLocked() Overlay {
	overlay := Overlay{MinimumIndex: file.committedIndex, HasWriter: file.writerCount > 0}
	if accepted := file.getAcceptedCreateLocked(); accepted != nil {
		overlay.AcceptedAttributes = accepted.create.attributes
	}
	return overlay
}

// HasChanges reports whether GetOverlay may add anything to the committed state of inode.
func (table *Table) HasChanges(inode volume.InodeID) bool {
	return table.hasCommit(inode, func(*commit) bool { return true })
}

// HasExplicitChange reports whether inode has an uncommitted change that is not part of an open. It never waits.
func (table *Table) HasExplicitChange(inode volume.InodeID) bool {
	return table.hasCommit(inode, func(unfinished *commit) bool { return unfinished.batch.HasExplicitChange() })
}

func (table *Table) hasCommit(inode volume.InodeID, isMatch func(*commit) bool) bool {
	file := table.findFile(inode)
	if file == nil {
		return false
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	return slices.ContainsFunc(file.queue.Commits(), isMatch)
}

// GetOverlay returns the unfinished changes of inode. If read is not nil, it also fills the ranges that they cover.
// If a change must not be seen before its commit, GetOverlay waits for all changes, and returns an overlay without them.
func (table *Table) GetOverlay(ctx context.Context, inode volume.InodeID, read *writebuffer.Read) (Overlay, error) {
	file := table.findFile(inode)
	if file == nil {
		return Overlay{}, nil
	}
	if overlay, isCaptured := file.captureOverlay(read); isCaptured {
		return overlay, nil
	}
	return file.drainOverlay(ctx)
}

// DrainOverlay is GetOverlay that waits for the commit of the buffered changes, and so returns an empty overlay.
func (table *Table) DrainOverlay(ctx context.Context, inode volume.InodeID) (Overlay, error) {
	if file := table.findFile(inode); file != nil {
		return file.drainOverlay(ctx)
	}
	return Overlay{}, nil
}

func (file *File) drainOverlay(ctx context.Context) (Overlay, error) {
	// Changes that are made during the wait are concurrent with the caller, so it need not see them.
	if err := file.startSync().waitForEnd(ctx); err != nil {
		return Overlay{}, err
	}
	return file.getBaseOverlay(), nil
}

// HasTruncation reports whether a truncation of inode is buffered. It never waits.
func (table *Table) HasTruncation(inode volume.InodeID) bool {
	return table.hasCommit(inode, func(unfinished *commit) bool { return unfinished.batch.HasTruncation() })
}

// isUnpredictable reports whether only the shard can tell the effect of the commit.
// After its lease has expired, another client may have saved content that the commit must not hide.
func (owner *commit) isUnpredictable() bool {
	return owner.isAtomic || owner.batch.HasAppends() || !owner.lease.IsValid()
}

func (file *File) captureOverlay(read *writebuffer.Read) (overlay Overlay, isCaptured bool) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if slices.ContainsFunc(file.queue.Commits(), (*commit).isUnpredictable) {
		return Overlay{}, false
	}
	overlay = file.getBaseOverlayLocked()
	for _, unfinished := range file.queue.Commits() {
		if overlay.Add(&unfinished.batch); unfinished.batch.HasPositionalChanges() {
			overlay.lastCommit = unfinished
		}
	}
	if read != nil {
		for _, unfinished := range slices.Backward(file.queue.Commits()) {
			read.Overlay(&unfinished.batch)
		}
	}
	return overlay, true
}
