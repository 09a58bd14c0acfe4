package writeback

import "github.com/kivane/kivo/internal/volume"

// HasAppends reports whether inode has unfinished appends. It never waits.
func (table *Table) HasAppends(inode volume.InodeID) bool {
	return table.hasCommit(inode, func(owner *commit) bool { return owner.batch.HasAppends() })
}

// HasPositionalChanges reports whether an unfinished change of inode can affect its committed bytes. It never waits.
func (table *Table) HasPositionalChanges(inode volume.InodeID) bool {
	return table.hasCommit(inode, func(owner *commit) bool { return owner.batch.HasPositionalChanges() })
}
