package check

import (
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kivane/kivo/internal/verify/history"
)

const (
	searchTimeout = 60 * time.Second
	// shrinkTimeout limits the effort spent on making one counter-example small.
	shrinkTimeout = 5 * time.Second
)

// sequentialModel specifies an object whose operations are atomic.
type sequentialModel[State comparable] struct {
	initial State
	// step returns whether o can have its recorded result in state, and the next state.
	step func(state State, o *operation) (bool, State)
	// isRemovable reports whether a linearizable history stays linearizable without o.
	isRemovable func(o *operation, observed map[history.Value]bool) bool
}

func (m sequentialModel[State]) search(operations []*operation, timeout time.Duration) porcupine.CheckResult {
	calls := make([]porcupine.Operation, len(operations))
	for index, o := range operations {
		calls[index] = porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(o.GetEffectDeadline())}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return m.initial },
		Step: func(state, input, _ any) (bool, any) { return m.step(state.(State), input.(*operation)) },
	}, calls, timeout)
}

// check adds a violation to finding unless operations are linearizable.
func (m sequentialModel[State]) check(finding *Finding, operations []*operation) {
	operations = m.dropUninformative(operations)
	switch m.search(operations, searchTimeout) {
	case porcupine.Illegal:
		if finding.ViolationCount < maxViolationsPerCheck {
			operations = m.shrink(operations)
		}
		finding.addViolation(operations, "no order of these operations explains their results")
	case porcupine.Unknown:
		finding.Doubt = "the search for an order of the operations on " + operations[0].Key + " timed out"
	case porcupine.Ok:
	}
}

func collectObserved(operations []*operation) map[history.Value]bool {
	observed := make(map[history.Value]bool)
	for _, o := range operations {
		observed[o.Result.GetValue()] = true
	}
	return observed
}

// dropUninformative removes operations with unknown outcome that may as well never have happened.
func (m sequentialModel[State]) dropUninformative(operations []*operation) []*operation {
	observed := collectObserved(operations)
	return filterOperations(operations, func(o *operation) bool { return o.IsCompleted() || !m.isRemovable(o, observed) })
}

// truncate returns the history as it was at time end.
func (m sequentialModel[State]) truncate(operations []*operation, end history.Time) []*operation {
	var prefix []*operation
	for _, o := range operations {
		if o.Start > end {
			break
		}
		if o.End > end {
			pending := *o
			pending.Outcome, pending.End, pending.Result = history.Pending, 0, history.Result{}
			o = &pending
		}
		prefix = append(prefix, o)
	}
	return m.dropUninformative(prefix)
}

// shrink returns a small part of operations that is not linearizable either. It
// finds the shortest such prefix, then removes ever smaller runs of operations.
func (m sequentialModel[State]) shrink(operations []*operation) []*operation {
	deadline := time.Now().Add(shrinkTimeout)
	isIllegal := func(candidate []*operation) bool {
		remaining := time.Until(deadline)
		return remaining > 0 && m.search(candidate, remaining) == porcupine.Illegal
	}
	var ends []history.Time
	for _, o := range operations {
		ends = append(ends, o.End)
	}
	slices.Sort(ends)
	if index := sort.Search(len(ends), func(index int) bool { return isIllegal(m.truncate(operations, ends[index])) }); index < len(ends) {
		operations = m.truncate(operations, ends[index])
	}
	for previousCount := 0; previousCount != len(operations); {
		previousCount = len(operations)
		for runLength := len(operations); runLength > 0; runLength /= 2 {
			for start := 0; start < len(operations) && time.Now().Before(deadline); start += runLength {
				observed, end := collectObserved(operations), min(len(operations), start+runLength)
				kept := filterOperations(operations[start:end], func(o *operation) bool { return !m.isRemovable(o, observed) })
				if candidate := slices.Concat(operations[:start], kept, operations[end:]); len(kept) < end-start && isIllegal(candidate) {
					operations = candidate
				}
			}
		}
	}
	return operations
}

var registerModel = sequentialModel[history.Value]{
	initial: history.InitialValue,
	step: func(value history.Value, o *operation) (bool, history.Value) {
		if o.Kind == history.Write {
			return true, o.Value
		}
		return o.Result.GetValue() == value, value
	},
	isRemovable: func(o *operation, observed map[history.Value]bool) bool {
		return o.Kind != history.Write || !observed[o.Value]
	},
}

// checkRegister checks a name that always exists and whose value changes atomically.
func checkRegister(finding *Finding, operations []*operation) {
	writes := indexWrites(operations)
	for _, read := range filterOperations(operations, isObservation) {
		write := writes[read.Result.GetValue()]
		if write != nil {
			finding.EvidenceCount++
		}
		if read.Result.Damage != "" || write != nil && write.Size != read.Result.Size {
			finding.addViolation([]*operation{write, read}, "the file is not the complete content of one write")
		}
	}
	registerModel.check(finding, operations)
}

// absent is the state of a name that does not exist.
const absent history.FileType = ""

var nameModel = sequentialModel[history.FileType]{
	initial: absent,
	step: func(current history.FileType, o *operation) (bool, history.FileType) {
		errno, next := predictName(current, o)
		if !o.IsCompleted() {
			return true, next
		}
		return errno == o.Result.Errno && (o.Kind != history.Stat || o.Result.Type == current), next
	},
	isRemovable: func(o *operation, _ map[history.Value]bool) bool { return !o.Kind.IsMutation() || o.Result.Errno != "" },
}

// predictName returns the errno of o on a name of type current, and the type afterwards.
func predictName(current history.FileType, o *operation) (string, history.FileType) {
	switch {
	case o.Kind == history.Create && current == absent:
		return "", o.Type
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

// checkName checks that creates, removals, lookups and listings of one name are atomic and durable.
func checkName(finding *Finding, operations []*operation) {
	finding.EvidenceCount += len(filterOperations(operations, isCompletedKind(history.Create, history.Remove)))
	nameModel.check(finding, operations)
}
