package check

import (
	"maps"
	"slices"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// checkSnapshots checks that each snapshot is a state of the volume from within the command that created it.
func checkSnapshots(finding *Finding, run *history.History) {
	isObserved := func(o *operation) bool { return o.Workload == history.Save || o.Workload == history.Spool }
	changes := filterOperations(filterOperations(run.Operations, isObserved), isKind(history.Write, history.Claim))
	replacements := filterOperations(run.Operations, func(o *operation) bool { return o.Workload == history.Replace && o.Kind == history.Write })
	if len(run.Snapshots) == 0 {
		finding.Verdict = NotApplicable
	}
	for _, snapshot := range run.Snapshots {
		cut := &operation{Workload: "snapshot", Kind: history.Read, Key: snapshot.Name, Start: snapshot.Start, End: snapshot.End}
		if cut.Outcome = history.Completed; snapshot.Error != "" {
			finding.addViolation([]*operation{cut}, "the snapshot is unreadable or inconsistent: %s", snapshot.Error)
			continue
		}
		checkSnapshotJobs(finding, snapshot, cut)
		// latest is the change with the latest start among those that the snapshot holds, or the command itself.
		latest := cut
		var absentChanges []*operation
		for _, change := range changes {
			switch isPresent, isComplete := findChange(snapshot, change); {
			case isPresent && cut.Precedes(change):
				finding.addViolation([]*operation{cut, change}, "a snapshot holds a change that started after it was created")
			case !isComplete && change.IsSuccessful():
				absentChanges = append(absentChanges, change)
			case isComplete && change.IsSuccessful():
				if finding.EvidenceCount++; change.Start > latest.Start {
					latest = change
				}
			}
		}
		for _, key := range slices.Sorted(maps.Keys(snapshot.ReplacedFiles)) {
			writes := filterOperations(replacements, func(o *operation) bool { return o.Key == key })
			checkReplacedFile(finding, key, snapshot.ReplacedFiles[key], writes, cut, latest)
		}
		for _, change := range absentChanges {
			if change.Precedes(cut) {
				finding.addViolation([]*operation{change, cut}, "a snapshot lacks a change that was acknowledged before the command")
			} else if change.Precedes(latest) {
				finding.addViolation([]*operation{change, cut, latest}, "a snapshot holds a change without one that preceded it")
			}
		}
	}
	// Without these workloads, only an unreadable snapshot says anything.
	if len(changes) == 0 && finding.ViolationCount == 0 {
		finding.Verdict = NotApplicable
	}
}

// checkReplacedFile checks the content of key in a snapshot against its writes. The snapshot holds all that precedes latest.
func checkReplacedFile(finding *Finding, key string, file history.Result, writes []*operation, cut, latest *operation) {
	if file.Errno != "" || file.Damage != "" || len(file.Values) != 1 {
		finding.addViolation([]*operation{cut}, "a snapshot has no complete content of %s: %s%s", key, file.Errno, file.Damage)
		return
	}
	index := slices.IndexFunc(writes, func(write *operation) bool { return write.Value == file.Values[0] })
	if index < 0 && file.Values[0] != history.InitialValue || index >= 0 && cut.Precedes(writes[index]) {
		finding.addViolation([]*operation{cut}, "a snapshot has value %v in %s, which no earlier call wrote", file.Values[0], key)
		return
	}
	for _, write := range writes {
		if write.IsSuccessful() && write.Precedes(latest) && (index < 0 || writes[index].Precedes(write)) {
			finding.addViolation([]*operation{write, cut, latest}, "a snapshot has value %v in %s, which had been replaced", file.Values[0], key)
			return
		}
	}
}

// findChange reports whether snapshot has any effect of a save, a delivery or a successful claim, and whether it has all.
func findChange(snapshot *history.Snapshot, change *operation) (isPresent, isComplete bool) {
	if change.Workload == history.Save {
		file, isPresent := snapshot.Saves[change.Key]
		return isPresent, file.Damage == "" && file.Size == change.Size && slices.Equal(file.Values, []history.Value{change.Value})
	}
	isPresent = slices.ContainsFunc(snapshot.JobDirectories[change.Value], func(directory string) bool {
		return directory != history.SpoolStaging &&
			(change.Kind == history.Write || directory != history.SpoolQueue && change.IsSuccessful())
	})
	return isPresent, isPresent
}

// checkSnapshotJobs finds a rename that has left both names. One that has left neither shows as a missing delivery or claim.
func checkSnapshotJobs(finding *Finding, snapshot *history.Snapshot, cut *operation) {
	for _, job := range slices.Sorted(maps.Keys(snapshot.JobDirectories)) {
		if directories := snapshot.JobDirectories[job]; len(directories) > 1 {
			finding.addViolation([]*operation{cut}, "a snapshot holds half of a rename: job %v is in %v", job, directories)
		}
	}
}
