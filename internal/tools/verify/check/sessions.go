package check

import (
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// listLivePeriods returns the periods in which a mount certainly had a live session, and no effect of an earlier one's end remained.
// A session that has ended looks unchanged until its successor opens, so a period ends at the last change that the session made.
func listLivePeriods(run *history.History) (periods []history.Session) {
	for _, session := range run.Sessions {
		period := history.Session{Mount: session.Mount, Start: session.Start}
		if !session.IsInitial {
			period.Start = session.Start.Add(RecoveryLimit)
		}
		for _, o := range run.Operations {
			if o.Mount == session.Mount && o.Kind.IsMutation() && o.IsSuccessful() && o.End <= session.End {
				period.End = max(period.End, o.Start)
			}
		}
		for _, fault := range run.Faults {
			// A daemon that is unmounting refuses to fill pages, while it still commits changes.
			if fault.Kind == "stop-mount" && fault.Target == session.Mount && session.Start < fault.Injected {
				period.End = min(period.End, fault.Start)
			}
		}
		periods = append(periods, period)
	}
	return periods
}

// mustSucceedInSession reports whether o, whose descriptor or lock dates from start, ran within one of livePeriods and buffered no change.
// Only the expiry of a write lease may fail a call while its session lives.
func mustSucceedInSession(livePeriods []history.Session, o *operation, start history.Time) bool {
	return o.Kind != history.Write && !o.StoresData && slices.ContainsFunc(livePeriods, func(period history.Session) bool {
		return period.Mount == o.Mount && period.Start <= start && o.End <= period.End
	})
}

// mayFollowExpiredLease reports whether a buffered change of the file of o failed on its mount at about that time. Such a loss also fails reads and locks.
func mayFollowExpiredLease(run *history.History, o *operation) bool {
	return o.Kind != history.Stat && o.Kind != history.List && strings.Contains(o.Error, syscall.EIO.Error()) && slices.ContainsFunc(run.Operations, func(write *operation) bool {
		return write.Outcome == history.Failed && mayBufferChange(write) && write.Mount == o.Mount && isSameFile(write, o) &&
			write.Start < o.End && o.Start < write.End.Add(RecoveryLimit)
	})
}

// mayHaveLostName reports whether o is a plain create that failed with EIO after its open, while another mount was creating its name.
// The create was then a buffered change under an expired lease.
func mayHaveLostName(run *history.History, o *operation) bool {
	isBuffered := strings.HasPrefix(o.Method, history.MethodPlainPrefix) && !strings.HasPrefix(o.Error, "open ")
	return isBuffered && strings.HasSuffix(o.Error, syscall.EIO.Error()) && slices.ContainsFunc(run.Operations, func(other *operation) bool {
		isConcurrent := other.Start < o.End && (other.Outcome != history.Completed || o.Start < other.End)
		return other.Kind == history.Create && other.Result.Errno == "" && other.Mount != o.Mount && isSameFile(other, o) && isConcurrent
	})
}

// mayBufferChange reports whether o changes the file of its Key through a descriptor. The Publish workload changes a temporary file instead.
func mayBufferChange(o *operation) bool {
	return o.StoresData && o.Workload != history.Publish || o.Kind == history.Write && o.Workload == history.Ordering
}

func isSameFile(first, second *operation) bool {
	return first.Workload == second.Workload &&
		(first.Key == second.Key || isRange(first) && isRange(second) && path.Dir(first.Key) == path.Dir(second.Key))
}

// isRange reports whether the Key of o is a numbered range. Those of one directory are parts of one file.
func isRange(o *operation) bool {
	_, err := strconv.Atoi(path.Base(o.Key))
	return err == nil && (o.Workload == history.Ranges || o.Workload == history.Ordering)
}
