package check

import (
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const (
	searchTimeout = 60 * time.Second
	// shrinkTimeout limits the effort spent on making one counter-example small.
	shrinkTimeout = 20 * time.Second
	// shrinkSearchTimeout keeps one hard candidate from using all of shrinkTimeout.
	shrinkSearchTimeout = 500 * time.Millisecond

	// absent is the state of a name that does not exist.
	absent history.FileType = ""
)

// checkName checks that creates, removals, lookups and listings of one name are linearizable.
func checkName(finding *Finding, operations []*operation) {
	finding.EvidenceCount += len(filterOperations(operations, isCompletedKind(history.Create, history.Remove)))
	operations = dropImpliedReads(operations)
	switch searchNameOrder(absent, operations, searchTimeout) {
	case porcupine.Illegal:
		if finding.ViolationCount < maxSimilarViolations {
			operations = shrinkNameHistory(operations)
		}
		finding.addViolation(operations, "no order of these operations explains their results")
	case porcupine.Unknown:
		finding.InconclusiveReason = "the search for an order of the operations on " + operations[0].Key + " timed out"
	case porcupine.Ok:
	}
}

// predictName returns the errno of o on a name of type current, and the type afterwards.
func predictName(current history.FileType, o *operation) (string, history.FileType) {
	switch {
	case o.Kind == history.Create && current == absent:
		return "", o.Type
	case o.Kind == history.Create && current == history.Regular && strings.HasPrefix(o.Method, history.MethodPlainPrefix):
		return "", current
	case o.Kind == history.Create:
		return "EEXIST", current
	case current == absent:
		return errnoNotFound, absent
	case o.Kind != history.Remove:
		return "", current
	case o.Type == history.Directory && current != history.Directory:
		return "ENOTDIR", current
	case o.Type != history.Directory && current == history.Directory:
		return "EISDIR", current
	default:
		return "", absent
	}
}

var nameStates = [...]history.FileType{absent, history.Regular, history.Directory, history.Symlink}

// applyToName returns whether o can have its recorded result on a name of type current, and the type afterwards.
func applyToName(current history.FileType, o *operation) (bool, history.FileType) {
	errno, next := predictName(current, o)
	return !o.IsCompleted() || errno == o.Result.Errno && (o.Kind != history.Stat || o.Result.Type == current), next
}

// mayChangeName is false for reads, which include the mutations that returned an errno.
func mayChangeName(o *operation) bool { return o.Kind.IsMutation() && o.Result.Errno == "" }

func searchModel[State comparable](initial State, apply func(State, *operation) (bool, State), operations []*operation, timeout time.Duration) porcupine.CheckResult {
	calls := make([]porcupine.Operation, len(operations))
	for index, o := range operations {
		calls[index] = porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(o.GetEffectDeadline())}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) { return apply(state.(State), input.(*operation)) },
	}, calls, timeout)
}

func searchNameOrder(initial history.FileType, operations []*operation, timeout time.Duration) porcupine.CheckResult {
	return searchModel(initial, applyToName, operations, timeout)
}

// dropImpliedReads removes reads that failed, and each read that contains the
// interval of another with the same meaning: it can be ordered next to that one.
// The search is exponential in the number of concurrent operations, and these are most of them.
func dropImpliedReads(operations []*operation) (kept []*operation) {
	earliestEnds := make(map[[len(nameStates)]bool]history.Time)
	for _, o := range slices.Backward(operations) {
		if !mayChangeName(o) {
			var acceptedStates [len(nameStates)]bool
			for index, state := range nameStates {
				acceptedStates[index], _ = applyToName(state, o)
			}
			if end, isKnown := earliestEnds[acceptedStates]; !o.IsCompleted() || isKnown && end <= o.End {
				continue
			}
			earliestEnds[acceptedStates] = o.End
		}
		kept = append(kept, o)
	}
	slices.Reverse(kept)
	return kept
}

// nameWindow is the part of a history from start to end. If it is not linearizable, the history is not either.
type nameWindow struct {
	start, end history.Time
	// initialStates are the types that the name can have at start.
	initialStates []history.FileType
	operations    []*operation
}

// newNameWindow returns the window that spans operations[first:last+1].
func newNameWindow(operations []*operation, first, last int) nameWindow {
	window := nameWindow{start: operations[first].Start, initialStates: []history.FileType{absent}}
	for _, o := range operations[first : last+1] {
		window.end = max(window.end, o.Start, o.End)
	}
	if slices.ContainsFunc(operations[:first], mayChangeName) {
		window.initialStates = nameStates[:]
	}
	window.operations = filterOperations(operations, func(o *operation) bool {
		return window.contains(o) || mayChangeName(o) && o.Start <= window.end && o.GetEffectDeadline() >= window.start
	})
	return window
}

func (w nameWindow) contains(o *operation) bool {
	return o.Start >= w.start && o.GetEffectDeadline() <= w.end
}

// isIllegal treats a change that crosses a bound of the window as one that need not take effect inside it.
func (w nameWindow) isIllegal() bool {
	operations := slices.Clone(w.operations)
	for index, o := range operations {
		if !w.contains(o) {
			optional := *o
			optional.Outcome, operations[index] = history.Pending, &optional
		}
	}
	return !slices.ContainsFunc(w.initialStates, func(initial history.FileType) bool {
		return searchNameOrder(initial, operations, shrinkSearchTimeout) != porcupine.Illegal
	})
}

// shrinkNameHistory returns a small part of operations that is not linearizable
// either. It tries ever longer windows, so its cost grows linearly with the length of the history.
func shrinkNameHistory(operations []*operation) []*operation {
	deadline := time.Now().Add(shrinkTimeout)
	for length := 2; length < 4*len(operations); length *= 2 {
		for first := 0; first < len(operations) && time.Now().Before(deadline); first += length / 2 {
			window := newNameWindow(operations, first, min(first+length, len(operations))-1)
			if !window.isIllegal() {
				continue
			}
			for index := len(window.operations) - 1; index >= 0 && time.Now().Before(deadline); index-- {
				candidate := window
				candidate.operations = slices.Delete(slices.Clone(window.operations), index, index+1)
				if !mayChangeName(window.operations[index]) && candidate.isIllegal() {
					window = candidate
				}
			}
			return window.operations
		}
	}
	return operations
}
