package check

import (
	"github.com/kivane/kivo/internal/tools/verify/history"
)

// checkAgreement checks that every mount has read every listed path, with the same result. No fault excuses a failure.
// The state of a directory covers its names, so a path that one mount lacks is a difference in its parent.
func checkAgreement(finding *Finding, run *history.History) {
	firstReads := make(map[string]*operation)
	for _, read := range filterOperations(run.Operations, isKind(history.Read)) {
		finding.EvidenceCount++
		switch first := firstReads[read.Key]; {
		case !read.IsCompleted():
			finding.addViolation([]*operation{read}, "a listed path cannot be read")
		case first == nil:
			firstReads[read.Key] = read
		case read.Result.State != first.Result.State || read.Result.Size != first.Result.Size || read.Result.Errno != first.Result.Errno:
			finding.addViolation([]*operation{first, read}, "two mounts disagree about a path")
		}
	}
}
