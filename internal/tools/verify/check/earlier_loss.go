package check

import (
	"slices"
	"strings"
	"syscall"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// A mount reports a lost write to a later fsync or rename, however long after the fault that comes.

func isExcusedFailure(run *history.History, o *operation) bool {
	return o.Outcome == history.Failed && (isImpaired(run.Faults, o, o.Start, o.End) || isRefusedByFullVolume(run.Faults, o))
}

// mayReportEarlierLoss reports whether o is the first fsync of its file on its mount since a fault made a write of it fail there.
// Only EIO from the fsync itself qualifies, and no error of the operation's open, write, unlock or close.
func mayReportEarlierLoss(run *history.History, o *operation) bool {
	if !strings.HasPrefix(o.Error, "sync ") || !strings.HasSuffix(o.Error, syscall.EIO.Error()) || strings.Contains(o.Error, "\n") {
		return false
	}
	earlier := filterOperations(run.Operations, func(other *operation) bool {
		return other != o && other.Kind == history.Write && other.Mount == o.Mount && other.Workload == o.Workload && other.Key == o.Key && other.Start < o.End
	})
	return o.Method == history.MethodFsync && slices.ContainsFunc(earlier, func(lost *operation) bool {
		return isExcusedFailure(run, lost) && !slices.ContainsFunc(earlier, func(sync *operation) bool {
			return sync.Method == history.MethodFsync && !isExcusedFailure(run, sync) && lost.End < sync.Start && sync.End < o.Start
		})
	})
}

// mayRefuseUnsavedFile reports whether o is the refused open of a new file, whose write a fault has made
// fail on that mount, and that no mount had saved when o started. An fsync that reports the loss ends that excuse.
// It lasts RecoveryLimit from that failure or from the start of the mount's session, and never covers the audit.
func mayRefuseUnsavedFile(run *history.History, o *operation) bool {
	workloads := []history.Workload{history.Save, history.Edits, history.Append, history.Removals}
	if !o.IsRefusedRead() || o.IsAudit || !slices.Contains(workloads, o.Workload) {
		return false
	}
	var sessionStart history.Time
	for _, session := range run.Sessions {
		if session.Mount == o.Mount && session.Start <= o.End {
			sessionStart = max(sessionStart, session.Start)
		}
	}
	writes := filterOperations(run.Operations, func(write *operation) bool { return write.Kind == history.Write && isSameFile(write, o) })
	return !slices.ContainsFunc(writes, func(write *operation) bool { return write.IsSuccessful() && write.Precedes(o) }) &&
		slices.ContainsFunc(writes, func(lost *operation) bool {
			return lost.Mount == o.Mount && lost.Start < o.End && o.Start <= max(lost.End, sessionStart).Add(RecoveryLimit) &&
				isExcusedFailure(run, lost) && !isReportedByFsync(run, lost, o)
		})
}

// mayRefuseAfterLoss reports whether an earlier loss of writes on its mount explains the failure of o.
func mayRefuseAfterLoss(run *history.History, o *operation) bool {
	return mayRefuseIncompleteTree(run, o) || mayRefuseUnsavedFile(run, o)
}

// listLaterWrites returns the writes of the file of lost, on its mount, that started after start and ended before end.
func listLaterWrites(run *history.History, lost *operation, start, end history.Time) []*operation {
	return filterOperations(run.Operations, func(write *operation) bool {
		return write.Kind == history.Write && write.Outcome != history.Pending && write.Mount == lost.Mount &&
			start < write.Start && write.End < end && isSameFile(write, lost)
	})
}

// isReportedByFsync reports whether the fsync of lost, or a later one, had certainly ended the mount's record of that loss when o started.
// A daemon's successor can inherit a reported loss, and only a partition is known to restart no daemon.
func isReportedByFsync(run *history.History, lost, o *operation) bool {
	return slices.ContainsFunc(append(listLaterWrites(run, lost, lost.End, o.Start), lost), func(sync *operation) bool {
		return sync.Method == history.MethodFsync && (sync.IsSuccessful() || strings.HasPrefix(sync.Error, "sync ")) &&
			sync.End < o.Start && !slices.ContainsFunc(run.Faults, func(fault *history.Fault) bool {
			return fault.Impairs(o) && !strings.HasPrefix(fault.Kind, "partition-") && fault.Start <= o.End && sync.Start <= fault.End
		})
	})
}

// mayRefuseIncompleteTree reports whether o is the first refused rename of the relocated tree since a fault
// made a write in it fail on that mount. An fsync that reports the loss ends that excuse.
func mayRefuseIncompleteTree(run *history.History, o *operation) bool {
	if o.Workload != history.Relocated || o.Kind != history.Stage || !strings.HasSuffix(o.Error, syscall.EIO.Error()) {
		return false
	}
	earlier := filterOperations(run.Operations, func(other *operation) bool {
		return other != o && other.Mount == o.Mount && other.Workload == o.Workload && other.Start < o.End
	})
	return slices.ContainsFunc(earlier, func(lost *operation) bool {
		switch {
		case lost.Kind != history.Write || strings.HasPrefix(lost.Error, "open ") || !isExcusedFailure(run, lost):
			return false
		case strings.HasPrefix(lost.Error, "write ") && isOutOfSpace(lost) && !strings.Contains(lost.Error, "\n"):
			return false // Only the write itself was refused.
		}
		return !isReportedByFsync(run, lost, o) && !slices.ContainsFunc(earlier, func(rename *operation) bool {
			hasEndedExcuse := rename.IsSuccessful() || rename.Outcome == history.Failed && !isExcusedFailure(run, rename)
			return rename.Kind == o.Kind && hasEndedExcuse && lost.End < rename.Start && rename.End < o.Start
		})
	})
}
