package check

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// resolutionLimit is the time by which the event of a rename between shards may trail its return, while its shard reports later changes.
const resolutionLimit = 10 * time.Second

// watchedChange is what an event and the operation that has caused it have in common.
type watchedChange struct{ kind, name string }

// checkWatches checks that each acknowledged change has an event of its own or lies in a gap, and that each event has a change.
func checkWatches(finding *Finding, run *history.History) {
	if len(run.Watches) == 0 {
		finding.Verdict = NotApplicable
	}
	for _, watch := range run.Watches {
		causes, events := map[watchedChange][]*operation{}, map[watchedChange][]history.WatchEvent{}
		for _, o := range run.Operations {
			if change, isWatched := getWatchedChange(watch, o); isWatched && (o.IsSuccessful() || !o.IsCompleted()) {
				causes[change] = append(causes[change], o)
			}
		}
		gaps := findGaps(finding, watch, causes, events)
		for change, operations := range causes {
			remaining := events[change]
			for _, o := range slices.Backward(operations) {
				switch isCovered := slices.ContainsFunc(gaps, func(current gap) bool { return current.mayCover(o) }); {
				case !o.IsSuccessful() || isCovered:
				case len(remaining) == 0 || remaining[len(remaining)-1].Time < o.Start:
					finding.addViolation([]*operation{o}, "a watcher reported neither an acknowledged change nor a gap that covers it")
				default:
					remaining = remaining[:len(remaining)-1]
				}
			}
		}
	}
}

// gap may cover the operations that end after start, and start before end.
type gap struct{ start, end history.Time }

func (g gap) mayCover(o *operation) bool {
	return o.End.Add(resolutionLimit) >= g.start && o.Start <= g.end
}

// findGaps also fills events, and reports those without a cause. A gap starts no earlier than the cause of any event before it.
func findGaps(finding *Finding, watch *history.Watch, causes map[watchedChange][]*operation, events map[watchedChange][]history.WatchEvent) (gaps []gap) {
	var reachedTime history.Time
	for _, event := range watch.Events {
		if event.Kind == history.EventGap {
			gaps = append(gaps, gap{reachedTime, event.Time})
			continue
		}
		change, isChecked := getEventChange(watch, event)
		if !isChecked {
			continue
		}
		finding.EvidenceCount++
		events[change] = append(events[change], event)
		// One save can have several commits. Any other event needs an operation of its own.
		causeIndex := len(events[change]) - 1
		if change.kind == history.EventSaved {
			causeIndex = 0
		}
		if operations := causes[change]; causeIndex < len(operations) && operations[causeIndex].Start <= event.Time {
			reachedTime = max(reachedTime, operations[causeIndex].Start)
		} else {
			line := &operation{Workload: watch.Workload, Kind: history.Kind(event.Kind), Key: path.Join(watch.Directory, change.name), Start: event.Time, End: event.Time}
			line.Outcome = history.Completed
			finding.addViolation(append(slices.Clone(operations), line), "a watcher reported a change twice, or one that no operation made")
		}
	}
	return gaps
}

func getWatchedChange(watch *history.Watch, o *operation) (change watchedChange, isWatched bool) {
	if o.Workload != watch.Workload {
		return change, false
	}
	if o.Workload == history.Spool {
		change.kind = map[history.Kind]string{history.Write: history.EventCreated, history.Claim: history.EventRemoved}[o.Kind]
		return watchedChange{change.kind, o.Value.String()}, change.kind != "" && o.Key == watch.Directory
	}
	change.kind = map[history.Kind]string{history.Write: history.EventSaved, history.Create: history.EventCreated, history.Remove: history.EventRemoved}[o.Kind]
	return watchedChange{change.kind, path.Base(o.Key)}, change.kind != "" && path.Dir(o.Key) == watch.Directory
}

// getEventChange equates renames with creates and removals. In the Save workload only saves are checked, and in the others only names.
func getEventChange(watch *history.Watch, event history.WatchEvent) (change watchedChange, isChecked bool) {
	change.name = strings.TrimRight(event.Name, "_")
	switch event.Kind {
	case history.EventSaved:
		change.kind = history.EventSaved
	case history.EventCreated, history.EventMovedIn:
		change.kind = history.EventCreated
	case history.EventRemoved, history.EventMovedOut:
		change.kind = history.EventRemoved
	}
	return change, change.kind != "" && (change.kind == history.EventSaved) == (watch.Workload == history.Save)
}
