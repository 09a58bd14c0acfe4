package check

import (
	"path"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// job is the history of one spool entry.
type job struct {
	delivery *operation
	// claims are the claims that succeeded or have an unknown outcome.
	claims []*operation
	winner *operation
}

// isQueuedDuring reports whether the job was in the queue for the whole of o.
func (j *job) isQueuedDuring(o *operation) bool {
	return j.delivery.Precedes(o) && !slices.ContainsFunc(j.claims, func(claim *operation) bool { return !o.Precedes(claim) })
}

// checkSpool checks that each job is claimed once, has exactly one name at any
// time, and appears exactly once in every listing during which it was left alone.
func checkSpool(finding *Finding, run *history.History) {
	jobs := make(map[history.Value]*job)
	for value, delivery := range indexWrites(run.Operations) {
		jobs[value] = &job{delivery: delivery}
	}
	claims := filterOperations(run.Operations, func(o *operation) bool { return o.Kind == history.Claim && jobs[o.Value] != nil })
	for _, claim := range claims {
		claimed := jobs[claim.Value]
		if claim.Result.Errno == "" {
			claimed.claims = append(claimed.claims, claim)
		}
		if claim.IsSuccessful() {
			finding.EvidenceCount++
			if claimed.winner != nil {
				finding.addViolation([]*operation{claimed.winner, claim}, "a job was claimed twice")
			}
			claimed.winner = claim
		}
	}
	for _, claim := range claims {
		if claimed := jobs[claim.Value]; claim.Result.Errno != "" && claimed.isQueuedDuring(claim) {
			finding.addViolation([]*operation{claimed.delivery, claim}, "a delivered job was missing although no worker had claimed it")
		}
	}
	for _, o := range filterOperations(run.Operations, isCompletedKind(history.List, history.Locate)) {
		if o.Result.Damage != "" {
			finding.addViolation(append(filterOperations(claims, func(claim *operation) bool { return claim.Value == o.Value }), o),
				"a rename was not atomic, or a listing has a foreign name")
		}
		if o.Kind == history.List && o.Key == history.SpoolQueue {
			checkQueueListing(finding, jobs, o)
		}
	}
	for _, end := range filterOperations(run.Operations, isKind(history.AuditEnd)) {
		checkFinalSpool(finding, jobs, filterOperations(run.Operations, func(o *operation) bool {
			return o.IsAudit && o.Mount == end.Mount && isObservation(o)
		}))
	}
}

func checkQueueListing(finding *Finding, jobs map[history.Value]*job, listing *operation) {
	isListed := make(map[history.Value]bool)
	for _, value := range listing.Result.Values {
		switch listed := jobs[value]; {
		case listed == nil || listing.Precedes(listed.delivery):
			finding.addViolation([]*operation{listing}, "a listing has job %v before its delivery", value)
		case listed.winner != nil && listed.winner.Precedes(listing):
			finding.addViolation([]*operation{listed.winner, listing}, "a listing has job %v after it was claimed", value)
		case isListed[value] && listed.isQueuedDuring(listing):
			finding.addViolation([]*operation{listed.delivery, listing}, "a listing has job %v twice", value)
		}
		isListed[value] = true
	}
	for value, queued := range jobs {
		if queued.isQueuedDuring(listing) && !isListed[value] {
			finding.addViolation([]*operation{queued.delivery, listing}, "a listing lacks job %v, which no worker had claimed", value)
		}
	}
}

// checkFinalSpool checks the audit listings of one mount.
func checkFinalSpool(finding *Finding, jobs map[history.Value]*job, listings []*operation) {
	locations := make(map[history.Value][]*operation)
	for _, listing := range listings {
		for _, value := range listing.Result.Values {
			locations[value] = append(locations[value], listing)
		}
	}
	for value, final := range jobs {
		nameCount := len(locations[value])
		if nameCount > 1 || nameCount == 0 && (final.delivery.IsCompleted() || final.winner != nil) {
			finding.addViolation(slices.Concat([]*operation{final.delivery}, final.claims, locations[value]),
				"job %v has %d names at the end, expected 1", value, nameCount)
		}
	}
}

// checkMoves checks that opposing directory moves leave a tree: a loop would
// detach its directories from the root, and half a move would duplicate one.
func checkMoves(finding *Finding, run *history.History) {
	moves := filterOperations(run.Operations, func(o *operation) bool { return o.Kind == history.Move && o.Result.Errno == "" })
	finding.EvidenceCount = len(filterOperations(moves, (*operation).IsSuccessful))
	expected := make([]history.Value, history.MovedDirectoryCount)
	for index := range expected {
		expected[index] = history.Value(index + 1)
	}
	var lastCompleteWalk history.Time
	for _, walk := range filterOperations(run.Operations, isObservation) {
		found := slices.Sorted(slices.Values(walk.Result.Values))
		if slices.Equal(found, expected) {
			lastCompleteWalk = walk.Start
		} else if walk.IsAudit {
			suspects := filterOperations(moves, func(move *operation) bool { return move.GetEffectDeadline() > lastCompleteWalk })
			finding.addViolation(append(suspects[:min(len(suspects), maxExampleOperations-1)], walk),
				"the final tree has the directories %v, expected %v", found, expected)
		}
	}
}

// checkRemovals checks files that are saved while their directory is removed. A save may fail only because of such a removal.
func checkRemovals(finding *Finding, run *history.History) {
	for _, operations := range groupByKey(run.Operations) {
		checkSavedFile(finding, operations)
	}
	removals := make(map[string][]*operation)
	for _, o := range run.Operations {
		if o.Method == history.MethodRemove && o.Result.Errno == "" {
			removals[o.Key] = append(removals[o.Key], o)
		}
	}
	for _, save := range filterOperations(run.Operations, isCompletedKind(history.Write)) {
		isNotFound := save.Result.Errno == errnoNotFound
		if save.IsSuccessful() || !isNotFound && isImpaired(run.Faults, save, save.Start, save.End) {
			continue
		}
		candidates := removals[path.Dir(save.Key)]
		// The open sees a removal that preceded it, so only one that overlaps the save can fail the close.
		if !slices.ContainsFunc(candidates, func(removal *operation) bool {
			return !save.Precedes(removal) && (isNotFound || !removal.Precedes(save))
		}) {
			finding.addViolation(append(candidates, save), "a save failed with %s although no removal of its directory explains that", save.Result.Errno)
		}
	}
}

// timestampResolution bounds the tick of the clock that stamps a change, also on a local file system.
const timestampResolution = 20 * time.Millisecond

// checkDirectoryTimes checks that each change of a directory's entries gives it a new mtime. It compares no clocks:
// an mtime that was seen before a change started must not be seen after it completed.
func checkDirectoryTimes(finding *Finding, operations []*operation) {
	changes := filterOperations(operations, isCompletedKind(history.Write))
	firstStats := make(map[history.Value]*operation)
	for _, stat := range filterOperations(operations, isObservation) {
		if !stat.IsSuccessful() {
			finding.addViolation([]*operation{stat}, "the directory is missing")
			continue
		}
		mtime := stat.Result.GetValue()
		if first := firstStats[mtime]; first == nil || stat.End < first.End {
			firstStats[mtime] = stat
		}
		if len(changes) == 0 || !changes[0].Precedes(stat) {
			continue
		}
		finding.EvidenceCount++
		if first, change := firstStats[mtime], findLatestWrite(changes, stat); change.Start.Sub(first.End) > timestampResolution {
			finding.addViolation([]*operation{first, change, stat}, "a directory has the same mtime before and after a change of its entries")
		}
	}
}
