package writeback

import "github.com/kivane/kivo/internal/volume"

// StartCreate starts to commit an unanswered create of inode, and reports whether there is one.
func (table *Table) StartCreate(inode volume.InodeID) bool {
	file := table.findFile(inode)
	return file != nil && file.startCreate() != nil
}
