package writeback

// loss is one event in which buffered changes of a file were discarded.
type loss struct {
	err error
	// isTransient is set if only space was lacking, so that descriptors may change the file again.
	isTransient bool
}

func (lost *loss) getError() error {
	if lost == nil {
		return nil
	}
	return lost.err
}

// recordLossLocked runs before lost finishes, so that whoever waits for that commit finds the loss and its mark.
func (file *File) recordLossLocked(lost *commit, err error) {
	table, inode := file.table, file.id
	file.loss.Store(&loss{err: err, isTransient: isNoSpace(err)})
	table.metrics.losses.Inc()
	table.config.Logger.Error("buffered changes of a file were lost; its fsync, close, rename and link fail", "inode", file.id, "error", err)
	table.config.OnDiverged(file.id)
	table.config.Marks.Add(inode)
	// Another client's rename waits for the lease, and must then find the mark.
	if lease := lost.lease; lease != nil {
		lease.Retain()
		table.goroutines.Go(func() {
			defer lease.Release()
			_ = table.config.Marks.Commit(lost.session.Context(), inode)
		})
	}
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
	return lost.getError()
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
