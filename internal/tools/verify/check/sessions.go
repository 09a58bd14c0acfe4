package check

import (
	"slices"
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

// mayFollowExpiredLease reports whether a write failed on the mount of o at about that time. Such a loss also fails renames, unlocks and opens.
func mayFollowExpiredLease(run *history.History, o *operation) bool {
	return o.Kind != history.Stat && o.Kind != history.List && strings.Contains(o.Error, syscall.EIO.Error()) && slices.ContainsFunc(run.Operations, func(write *operation) bool {
		return write.Outcome == history.Failed && (write.Kind == history.Write || write.StoresData) && write.Mount == o.Mount &&
			write.Start < o.End && o.Start < write.End.Add(RecoveryLimit)
	})
}
