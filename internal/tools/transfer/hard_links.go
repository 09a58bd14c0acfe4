package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
)

// linkGroup is a source inode with several names. The first name that the run reaches copies it.
type linkGroup struct {
	// source, copied and err are set before done is closed. copied is nil in a dry run, unless the destination's inode is reused.
	done   chan struct{}
	source *entry
	copied *entry
	err    error
	// nameCount is guarded by hardLinkTable.mu.
	nameCount uint32
}

type hardLinkTable struct {
	mu sync.Mutex
	// groups holds the inodes with names that the run has yet to reach.
	groups map[fileID]*linkGroup
	// isTaken marks the destination inodes that some group has reused.
	isTaken map[fileID]bool
}

// join sets the group of current, if it has one, and reports whether another name came first. The first may reuse
// the destination's inode unless another group has, which happens when the source's links have changed.
func (table *hardLinkTable) join(current *item) (isFurtherName bool) {
	source := current.source
	if !source.isHardLinked() {
		return false
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	if current.links, isFurtherName = table.groups[source.id]; !isFurtherName {
		current.links = &linkGroup{done: make(chan struct{})}
		table.groups[source.id] = current.links
		if existing := current.existing; existing != nil {
			current.mustCopy, table.isTaken[existing.id] = current.mustCopy || table.isTaken[existing.id], true
		}
	}
	if current.links.nameCount++; current.links.nameCount >= source.LinkCount {
		delete(table.groups, source.id)
	}
	return isFurtherName
}

// addFinishedGroup makes copied the inode of the names of source that the run has yet to reach, unless either is in a group.
func (table *hardLinkTable) addFinishedGroup(source, copied *entry) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.groups[source.id] == nil && !table.isTaken[copied.id] {
		group := &linkGroup{done: make(chan struct{}), source: source, copied: copied}
		close(group.done)
		table.groups[source.id], table.isTaken[copied.id] = group, true
	}
}

// linkFile gives the copy of a file a further name.
func (t *transfer) linkFile(ctx context.Context, current item) error {
	group := current.links
	// The first name went to another program's file, so no copy exists.
	if <-group.done; t.isKeptAfter(group.err) {
		current.links = nil
		t.copyAlone(ctx, current)
		return nil
	}
	if group.err != nil {
		return fmt.Errorf("another name of the file failed: %w", group.err)
	}
	// Only the volume never reuses an inode number. Elsewhere a different ctime may mean a different file.
	if !isInVolume(current.source.parent) && !current.source.ChangeTime.Equal(group.source.ChangeTime) {
		return errUnstable
	}
	if current.existing != nil && group.copied != nil && current.existing.id == group.copied.id {
		t.progress.Unchanged.Add(1)
		return nil
	}
	err := t.publishInode(ctx, current, current.existing == nil, func(name string) error { return current.parent.link(ctx, group.copied, name) })
	// No link crosses the boundary of a tenant, although a file that precedes the tenant may have names on both sides.
	if errors.Is(err, syscall.EXDEV) && t.command == commandRestore {
		current.links = nil
		t.copyAlone(ctx, current)
		return nil
	}
	if t.isKeptAfter(err) {
		t.progress.Unchanged.Add(1)
		return nil
	}
	if err == nil {
		t.recordChange(ActionCopy, current.parent, current.name)
	}
	return err
}
