package importer

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kivane/kivo/client"
)

type sourceID struct{ device, inode uint64 }

// linkGroup is a source inode with several names. The first name that the import reaches copies it.
type linkGroup struct {
	// inode and err are set before done is closed.
	done  chan struct{}
	inode client.Inode
	err   error
	// nameCount is guarded by hardLinkTable.mu.
	nameCount uint64
}

type hardLinkTable struct {
	mu sync.Mutex
	// groups holds the inodes with names that the import has yet to reach.
	groups map[sourceID]*linkGroup
	// isTaken marks the destination inodes that some group has reused.
	isTaken map[client.Inode]bool
}

// join returns the group of current. Its first member may reuse the destination's
// inode unless another group has, which happens when the source's links have changed.
func (table *hardLinkTable) join(current item) (group *linkGroup, isFirst, mayReuse bool) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.groups == nil {
		table.groups, table.isTaken = map[sourceID]*linkGroup{}, map[client.Inode]bool{}
	}
	id := sourceID{current.stat.Dev, current.stat.Ino}
	if group = table.groups[id]; group == nil {
		group, isFirst = &linkGroup{done: make(chan struct{})}, true
		table.groups[id] = group
		if current.existing != nil {
			mayReuse, table.isTaken[current.existing.Inode] = !table.isTaken[current.existing.Inode], true
		}
	}
	if group.nameCount++; group.nameCount >= current.getLinkCount() {
		delete(table.groups, id)
	}
	return group, isFirst, mayReuse
}

func (i *importer) importHardLink(ctx context.Context, current item) error {
	group, isFirst, mayReuse := i.hardLinks.join(current)
	if isFirst {
		defer close(group.done)
		group.inode, group.err = i.importFile(ctx, current, mayReuse)
		return errors.Join(group.err, current.checkACL())
	}
	if <-group.done; group.err != nil {
		return fmt.Errorf("another name of the file failed: %w", group.err)
	}
	if current.existing != nil && current.existing.Inode == group.inode {
		i.progress.Unchanged.Add(1)
		return nil
	}
	if err := i.removeExisting(ctx, current); err != nil {
		return err
	}
	if _, err := i.inodes.Link(ctx, group.inode, current.directory, current.name); err != nil {
		return err
	}
	i.progress.Copied.Add(1)
	return nil
}
