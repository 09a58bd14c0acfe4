package transfer

import (
	"context"
	"fmt"
	"sync"
)

// pendingMarks has the restored files with several names and lost writes. A marked file cannot be linked, so its mark follows the pass.
type pendingMarks struct {
	mu     sync.Mutex
	copies []*entry
}

// needsLostWritesMark reports whether the copy of current must be as impossible to rename or link as its source was.
// Any other copy than a restore is the way to keep what was saved of such a file.
func (t *transfer) needsLostWritesMark(current item) bool {
	return t.command == commandRestore && current.source.HasLostWrites && isInVolume(current.parent.directory)
}

// restoreLostWritesMark marks copied, which has its final name, if current needs that.
func (t *transfer) restoreLostWritesMark(ctx context.Context, current item, copied *entry) error {
	if !t.needsLostWritesMark(current) || t.IsDryRun {
		return nil
	}
	if current.links == nil {
		return markLostWrites(ctx, copied)
	}
	t.pendingMarks.mu.Lock()
	defer t.pendingMarks.mu.Unlock()
	t.pendingMarks.copies = append(t.pendingMarks.copies, copied)
	return nil
}

// commitPendingMarks requires that the pass has made all its links.
func (t *transfer) commitPendingMarks(ctx context.Context) {
	var commits sync.WaitGroup
	for _, copied := range t.pendingMarks.copies {
		t.spawn(&commits, func() { t.reportFailure(ctx, copied.getPath(), markLostWrites(ctx, copied)) })
	}
	commits.Wait()
	t.pendingMarks.copies = nil
}

func markLostWrites(ctx context.Context, copied *entry) error {
	inodes := copied.parent.(*volumeDirectory).inodes
	inodes.MarkLostWrites(copied.Inode)
	// This client has lost nothing, so none of its later calls has a loss to report.
	defer inodes.ForgetUnsyncedLoss(copied.Inode)
	if err := inodes.CommitLostWritesMark(ctx, copied.Inode); err != nil {
		return fmt.Errorf("restore the mark of lost writes: %w", err)
	}
	return nil
}
