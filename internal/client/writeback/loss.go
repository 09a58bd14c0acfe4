package writeback

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/kivane/kivo/internal/client/lostwrites"
	"github.com/kivane/kivo/internal/volume"
)

var errLostByGateway = errors.New("writes to the file were lost before they reached this client")

// loss is one event in which buffered changes of a file were discarded.
type loss struct {
	err error
	// isTransient is set if only space was lacking, so that descriptors may change the file again.
	isTransient bool
	// isReported is set once any call has returned err, and isReportedToDirectory once the move of a directory has.
	isReported, isReportedToDirectory atomic.Bool
}

// report is getError for a call that returns the result.
func (lost *loss) report() error {
	if lost != nil {
		lost.isReported.Store(true)
	}
	return lost.getError()
}

func (lost *loss) getError() error {
	if lost == nil {
		return nil
	}
	return lost.err
}

// recordLossLocked runs before the lost commit finishes, so that whoever waits for it finds the loss and its mark.
func (file *File) recordLossLocked(err error) {
	table, inode := file.table, file.id
	file.setLoss(&loss{err: err, isTransient: isNoSpace(err)})
	table.metrics.losses.Inc()
	table.config.Logger.Error("buffered changes of a file were lost; its fsync, close, rename and link fail", "inode", file.id, "error", err)
	table.config.OnDiverged(file.id)
	table.config.Marks.Add(inode, lostwrites.MarkIfRegistered)
}

func (file *File) setLoss(lost *loss) {
	table := file.table
	table.mu.Lock()
	defer table.mu.Unlock()
	// A descriptor that takes lost as known finds it in unsyncedLosses.
	table.unsyncedLosses[file.id] = lost
	file.loss.Store(lost)
}

// AddLoss records a loss of changes of inode that the client has never seen, and starts to commit update. The caller reports it itself.
func (table *Table) AddLoss(inode volume.InodeID, update lostwrites.Update) {
	file := table.acquireFile(inode)
	defer table.releaseFile(file)
	file.mu.Lock()
	defer file.mu.Unlock()
	if update == lostwrites.Mark && file.pinCount > 0 {
		// The changes were made under the registration of a pin, so a later truncation by another client voids their mark.
		update = lostwrites.MarkIfRegistered
	}
	lost := &loss{err: errLostByGateway}
	lost.isReported.Store(true)
	file.sharedChangeCount.Add(1)
	file.setLoss(lost)
	table.config.Marks.Add(inode, update)
}

func (table *Table) getUnsyncedLoss(inode volume.InodeID) *loss {
	table.mu.RLock()
	defer table.mu.RUnlock()
	return table.unsyncedLosses[inode]
}

// HasUnsyncedLoss reports whether the first Sync of a new descriptor of inode may report an earlier loss.
func (table *Table) HasUnsyncedLoss(inode volume.InodeID) bool {
	return table.getUnsyncedLoss(inode) != nil
}

// ForgetLoss records that the caller has reported the last loss of inode as Sync would, or that the file no longer exists.
func (table *Table) ForgetLoss(inode volume.InodeID) {
	table.forgetLoss(inode, table.getUnsyncedLoss(inode))
}

func (table *Table) forgetLoss(inode volume.InodeID, lost *loss) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.unsyncedLosses[inode] == lost {
		delete(table.unsyncedLosses, inode)
	}
}

func (table *Table) copyUnsyncedLosses() map[volume.InodeID]*loss {
	table.mu.RLock()
	defer table.mu.RUnlock()
	return maps.Clone(table.unsyncedLosses)
}

// reportUnsyncedLoss fails once for a loss from before the open, unless the content has been replaced since.
func (descriptor *Descriptor) reportUnsyncedLoss(ctx context.Context) error {
	lost, table := descriptor.unsyncedLoss.Load(), descriptor.file.table
	if lost == nil {
		return nil
	}
	isComplete, err := table.config.IsComplete(ctx, descriptor.ID())
	if err != nil {
		return err
	}
	descriptor.unsyncedLoss.Store(nil)
	table.forgetLoss(descriptor.ID(), lost)
	if isComplete {
		return nil
	}
	return lost.report()
}

// ReportLosses fails for each loss that no call has reported yet.
func (table *Table) ReportLosses() error {
	var failures []error
	losses := table.copyUnsyncedLosses()
	for _, inode := range slices.Sorted(maps.Keys(losses)) {
		if lost := losses[inode]; !lost.isReported.Swap(true) {
			failures = append(failures, fmt.Errorf("buffered changes of inode %d were lost: %w", inode, lost.err))
		}
	}
	return errors.Join(failures...)
}

// ReportLossesToDirectory fails if isInside holds for files that still lack writes, whose loss neither Sync nor this has reported.
func (table *Table) ReportLossesToDirectory(ctx context.Context, isInside func(volume.InodeID) (bool, error)) error {
	var failure error
	losses := table.copyUnsyncedLosses()
	for _, inode := range slices.Sorted(maps.Keys(losses)) {
		lost := losses[inode]
		if lost.isReportedToDirectory.Load() {
			continue
		}
		isAffected, err := isInside(inode)
		if err != nil {
			return err
		} else if !isAffected {
			continue
		}
		if isComplete, err := table.config.IsComplete(ctx, inode); err != nil {
			return err
		} else if isComplete {
			table.forgetLoss(inode, lost)
		} else {
			failure = fmt.Errorf("buffered changes of inode %d in the directory were lost: %w", inode, lost.report())
			defer lost.isReportedToDirectory.Store(true)
		}
	}
	return failure
}

// HasUnsyncedLosses reports whether HasUnsyncedLoss holds for any file.
func (table *Table) HasUnsyncedLosses() bool {
	table.mu.RLock()
	defer table.mu.RUnlock()
	return len(table.unsyncedLosses) > 0
}

// getLossSince returns the latest loss, or nil if that is known.
func (file *File) getLossSince(known *loss) *loss {
	if latest := file.loss.Load(); latest != known {
		return latest
	}
	return nil
}

func (descriptor *Descriptor) getLoss() *loss {
	return descriptor.file.getLossSince(descriptor.knownLoss)
}

// Err returns the cause if buffered changes of the file were lost since the open. No call clears it, because
// another thread's fsync or a child's close could then take the error from the caller whose write was lost.
func (descriptor *Descriptor) Err() error { return descriptor.getLoss().getError() }

// checkChange refuses a change after a loss. A transient loss refuses only the next change.
func (descriptor *Descriptor) checkChange() error {
	lost := descriptor.getLoss()
	if lost != nil && lost.isTransient && descriptor.reportedLoss.Swap(lost) == lost {
		return nil
	}
	return lost.report()
}

// countChange attributes a buffered change to the descriptors whose close must report its loss.
// The kernel writes the pages of a mapping through any descriptor.
func (file *File) countChange(made *change) {
	switch {
	case made.isAtomic:
	case made.descriptor != nil && made.pinned == nil:
		made.descriptor.changeCount.Add(1)
	default:
		file.sharedChangeCount.Add(1)
	}
}

// getChangeCount rises with each buffered change that the descriptor may have made.
func (descriptor *Descriptor) getChangeCount() uint64 {
	return descriptor.changeCount.Load() + descriptor.file.sharedChangeCount.Load()
}
