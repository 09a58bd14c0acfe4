package check

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const (
	// RecoveryLimit is the promised time for service to resume after a fault begins or ends.
	RecoveryLimit = 30 * time.Second
	// leaseLimit is the promised lease. A mount drops the kernel's caches before it ends.
	leaseLimit = 3 * time.Second
)

// isImpaired reports whether a fault allows calls on the mount of o to fail between start and end.
func isImpaired(faults []*history.Fault, o *operation, start, end history.Time) bool {
	return slices.ContainsFunc(faults, func(fault *history.Fault) bool {
		return fault.Start <= end && start <= fault.End.Add(RecoveryLimit) && fault.Impairs(o)
	})
}

// checkMinority checks that an isolated mount saves nothing, and answers nothing after its lease.
func checkMinority(finding *Finding, run *history.History) {
	if !slices.ContainsFunc(run.Faults, func(fault *history.Fault) bool { return len(fault.Isolated) > 0 }) {
		finding.Verdict = NotApplicable
		return
	}
	for _, fault := range run.Faults {
		for _, o := range run.Operations {
			if o.Start < fault.Injected || o.Start > fault.Healing || !fault.Isolates(o) {
				continue
			}
			isChange := o.Kind.IsMutation() && o.Result.Errno == "" && !mayOpenEarlierFile(run, o, fault.Injected)
			isForbidden := isChange || o.Start > fault.Injected.Add(leaseLimit)
			// Such a close neither saves nor observes anything.
			if !isForbidden || o.Kind == history.Browse && o.Method == history.MethodCloseSaved {
				continue
			}
			finding.EvidenceCount++
			if o.IsCompleted() && o.End < fault.Healing {
				finding.addViolation([]*operation{o}, "a mount without a quorum saved a change, or answered %v after it was cut off",
					o.Start.Sub(fault.Injected).Round(time.Millisecond))
			}
		}
	}
}

// mayOpenEarlierFile reports whether o is a create without O_EXCL of a name that another create may have added before cutTime,
// and that no removal has certainly ended since. It then changes nothing, and needs only the leases of a read.
func mayOpenEarlierFile(run *history.History, o *operation, cutTime history.Time) bool {
	if o.Kind != history.Create || !strings.HasPrefix(o.Method, history.MethodPlainPrefix) {
		return false
	}
	changes := filterOperations(run.Operations, func(other *operation) bool {
		return other.Workload == o.Workload && other.Key == o.Key && other.Result.Errno == ""
	})
	return slices.ContainsFunc(changes, func(create *operation) bool {
		return create.Kind == history.Create && create.Start < cutTime && !slices.ContainsFunc(changes, func(removal *operation) bool {
			return removal.Kind == history.Remove && create.Precedes(removal) && removal.Precedes(o)
		})
	})
}

// isRefusedByFullVolume reports whether o stores data, and got ENOSPC while the volume was full or shortly after.
func isRefusedByFullVolume(faults []*history.Fault, o *operation) bool {
	return o.StoresData && isOutOfSpace(o) && slices.ContainsFunc(faults, func(fault *history.Fault) bool {
		return fault.IsVolumeFull && fault.Start <= o.End && o.Start <= fault.End.Add(RecoveryLimit)
	})
}

func isOutOfSpace(o *operation) bool { return strings.Contains(o.Error, syscall.ENOSPC.Error()) }

// checkFullVolume checks that ENOSPC hits only calls that store data, and ends when files are deleted.
// The other checks see whether a call that succeeded meanwhile lost its data.
func checkFullVolume(finding *Finding, run *history.History) {
	if !slices.ContainsFunc(run.Faults, func(fault *history.Fault) bool { return fault.IsVolumeFull }) {
		finding.Verdict = NotApplicable
		return
	}
	for _, o := range filterOperations(run.Operations, isOutOfSpace) {
		finding.EvidenceCount++
		if !isRefusedByFullVolume(run.Faults, o) {
			finding.addViolation([]*operation{o}, "a call got ENOSPC although it stores no data, or space had been freed over %v earlier", RecoveryLimit)
		}
	}
}

// checkAvailability checks that no call fails unless a fault impairs its own
// mount and may have ended its session or write lease, and that every call returns within RecoveryLimit of the last change of
// the faults. It can see a slow takeover only under a fault that lasts longer than that.
func checkAvailability(finding *Finding, run *history.History) {
	starts := make(map[history.Value]history.Time)
	grants, livePeriods := filterOperations(run.Operations, isLockRequest), listLivePeriods(run)
	for _, o := range run.Operations {
		starts[o.ID] = o.Start
		if o.Outcome == history.Pending {
			finding.addViolation([]*operation{o}, "a call never returned")
			continue
		}
		start := o.Start
		if o.LockID != history.NoValue {
			start = starts[o.LockID]
		}
		// A descriptor that lost its session keeps failing, however late it is used.
		if o.Kind == history.Hold {
			start = start.Add(-RecoveryLimit)
		}
		if !isImpaired(run.Faults, o, start, o.End) {
			finding.EvidenceCount++
			if o.Outcome == history.Failed && !isRefusedByFullVolume(run.Faults, o) && !mayReportEarlierLoss(run, o) && !mayRefuseAfterLoss(run, o) {
				finding.addViolation([]*operation{o}, "a call failed although no fault impaired its mount")
			}
		} else if o.Outcome == history.Failed && mustSucceedInSession(livePeriods, o, start) && !mayFollowExpiredLease(run, o) &&
			!mayHaveLostName(run, o) && !mayRefuseAfterLoss(run, o) {
			finding.addViolation([]*operation{o}, "a call that buffers no change failed although its mount kept its session")
		}
		waiting := *o
		if isLockRequest(o) && o.End.Sub(o.Start) > RecoveryLimit {
			// A waiter is not stalled while the lock goes to others.
			for _, grant := range grants {
				if grant.Key == o.Key && grant.IsSuccessful() && grant.End < o.End {
					waiting.Start = max(waiting.Start, grant.End)
				}
			}
		}
		if o.End.Sub(o.Start) > RecoveryLimit {
			waiting.Result.StepEnds = slices.Sorted(slices.Values(slices.Concat(o.Result.StepEnds, listRenameQueueAdvances(run, o))))
		}
		if stall := measureStall(run.Faults, &waiting); stall > RecoveryLimit {
			finding.addViolation([]*operation{o}, "a call was still waiting %v after the last change of the faults, limit %v",
				stall.Round(time.Millisecond), RecoveryLimit)
		}
	}
}

// measureStall returns the longest time for which one step of o waited while no fault began and none impaired its mount.
func measureStall(faults []*history.Fault, o *operation) (longest time.Duration) {
	start := o.Start
	for _, end := range append(slices.Clone(o.Result.StepEnds), o.End) {
		since := start
		for _, fault := range faults {
			if fault.Start > end {
				break
			}
			longest, since = max(longest, fault.Start.Sub(since)), max(since, fault.Start)
			if fault.Impairs(o) {
				since = max(since, fault.End)
			}
		}
		longest, start = max(longest, end.Sub(since)), end
	}
	return longest
}
