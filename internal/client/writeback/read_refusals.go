package writeback

import "context"

// CheckFirstSaves is CheckFirstSave for every file.
func (table *Table) CheckFirstSaves(ctx context.Context) error {
	for inode := range table.copyUnsyncedLosses() {
		if err := table.CheckFirstSave(ctx, inode); err != nil {
			return err
		}
	}
	return nil
}
