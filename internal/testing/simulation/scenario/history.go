package main

import (
	"fmt"
	"math"
	"time"
)

// never is the end of an operation whose outcome is unknown. It may take effect at any later time, or not at all.
const never = time.Duration(math.MaxInt64)

type operationKind string

const (
	kindRead operationKind = "read"
	// kindWrite gives a name or a register its value, whatever it had.
	kindWrite operationKind = "write"
	// kindCreate gives an absent name its value.
	kindCreate   operationKind = "create"
	kindRemove   operationKind = "remove"
	kindRename   operationKind = "rename"
	kindExchange operationKind = "exchange"
	// kindList reads whether a name is present.
	kindList   operationKind = "list"
	kindAppend operationKind = "append"
)

// operation is one call, or one sequence of calls that must appear atomic. Its times are true times.
type operation struct {
	actor      string
	kind       operationKind
	start, end time.Duration
	// failureTime, unless 0, is when the call failed. Its end is then never, and it has taken effect by that time or never does.
	failureTime time.Duration
	// directory numbers the directory of a workload that has several, each with a history of its own.
	directory int
	// name and targetName are indexes of names.
	name, targetName int
	// value is unique among the values written. 0 is the initial value, which for a name means absent.
	value uint32
	// isRefused is set if the operation failed with ENOENT or EEXIST.
	isRefused bool
	// bufferStart and bufferEnd enclose the call that buffered a write. For a create, bufferEnd is when its open returned.
	bufferStart, bufferEnd time.Duration
	// records is the result of reading a log.
	records []record
}

func (current *operation) isRead() bool { return current.kind == kindRead || current.kind == kindList }

func (current *operation) String() string {
	text := fmt.Sprintf("%s by %s: name %d", current.kind, current.actor, current.name)
	if current.kind == kindRename || current.kind == kindExchange {
		text += fmt.Sprint(" to ", current.targetName)
	} else if current.kind != kindRemove {
		text += fmt.Sprint(", value ", current.value)
	}
	if current.isRefused {
		text += ", refused"
	}
	if current.failureTime != 0 {
		return fmt.Sprintf("%s, from %.6f, failed at %.6f", text, current.start.Seconds(), current.failureTime.Seconds())
	}
	if current.end == never {
		return fmt.Sprintf("%s, from %.6f, outcome unknown", text, current.start.Seconds())
	}
	return fmt.Sprintf("%s, from %.6f to %.6f", text, current.start.Seconds(), current.end.Seconds())
}
