package check

import "github.com/kivane/kivo/internal/tools/verify/history"

// renameQueuePassCount is the number of times that one rename can queue. The kernel repeats it once after ESTALE.
const renameQueuePassCount = 2

// listRenameQueueAdvances returns the times at which a rename of o advanced in its mount's queue, in any order.
//
// Linux holds s_vfs_rename_mutex throughout a rename between two directories, so the file system sees one at a time, and
// the others wait in the order of their arrival. Only the success of a rename that was ahead is an advance. So a holder
// that the volume does not serve stalls itself and all waiters, and so does a rename that later ones keep passing.
func listRenameQueueAdvances(run *history.History, o *operation) (advances []history.Time) {
	for _, waiting := range o.Result.Renames {
		var finished []history.Rename
		for _, other := range run.Operations {
			for _, rename := range other.Result.Renames {
				if other.Mount == o.Mount && rename.IsSuccessful && waiting.Start < rename.End && rename.End < waiting.End {
					finished = append(finished, rename)
				}
			}
		}
		arrival := waiting.Start
		for range renameQueuePassCount {
			departure := arrival
			for _, rename := range finished {
				if rename.Start < arrival && arrival < rename.End {
					advances, departure = append(advances, rename.End), max(departure, rename.End)
				}
			}
			arrival = departure
		}
	}
	return advances
}
