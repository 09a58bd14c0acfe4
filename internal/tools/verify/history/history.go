// Package history defines the record of a verification run: every operation
// that a worker issued, its result, and every injected fault.
package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Value identifies one write. No two writes of a run share a Value, except in the Permissions workload.
type Value uint64

const (
	// NoValue is the result of a read that found no valid content.
	NoValue Value = 0
	// InitialValue is the content of every register when a run starts.
	InitialValue Value = 1
	// InitialPermissions is the value of every key of the Permissions workload when a run starts.
	InitialPermissions Value = 0o700
)

func (v Value) String() string { return fmt.Sprintf("%x", uint64(v)) }

// Workload names a group of operations that share files and checks.
type Workload string

// The workloads. Package workload describes the system calls of each.
const (
	Save           Workload = "save"
	Edits          Workload = "edits"
	Removals       Workload = "removals"
	Replace        Workload = "replace"
	Overwrite      Workload = "overwrite"
	Relocated      Workload = "relocated"
	Attributes     Workload = "attributes"
	Exclusive      Workload = "exclusive"
	Creates        Workload = "creates"
	Names          Workload = "names"
	Lock           Workload = "lock"
	Append         Workload = "append"
	Spool          Workload = "spool"
	Unlinked       Workload = "unlinked"
	Moves          Workload = "moves"
	Permissions    Workload = "permissions"
	Ranges         Workload = "ranges"
	Heartbeat      Workload = "heartbeat"
	Ordering       Workload = "ordering"
	Publish        Workload = "publish"
	Fence          Workload = "fence"
	DirectoryTimes Workload = "directory-times"
)

// Agreement labels the part of every audit that reads each path of the run. Its keys are relative to the run's directory.
const Agreement Workload = "agreement"

const (
	// SpoolQueue is the Key of operations on the directory of unclaimed jobs.
	SpoolQueue = "new"
	// SpoolStaging is the directory in which a job is written, before its delivery.
	SpoolStaging = "tmp"
	// MovedDirectoryCount is the number of directories in the Moves workload. They are numbered from 1.
	MovedDirectoryCount = 6
	// MethodRemove marks a Stage of the Removals workload that removes or replaces the directory Key.
	MethodRemove = "remove"
	// MethodCloseSaved marks a Browse that closes a descriptor whose writes an fsync has saved.
	MethodCloseSaved = "close"
	// MethodPlainPrefix starts the method of a Create without O_EXCL, which opens an existing file. The rest names the call that ends it.
	MethodPlainPrefix = "open+"
	// MethodFsync marks a Write that ends with fsync.
	MethodFsync = "fsync"
	// MethodUnlock marks a locked Write that nothing but the unlock saves before the next holder reads.
	MethodUnlock = "unlock"
)

// Kind is the type of an operation within its workload.
type Kind string

// Operations that change the volume durably when they succeed.
const (
	Write  Kind = "write"  // stores Value under Key
	Create Kind = "create" // creates Key as Type unless it exists
	Remove Kind = "remove" // rmdir if Type is Directory, else unlink
	Claim  Kind = "claim"  // renames the spool job Value out of the queue
	Move   Kind = "move"   // moves a directory into another
	Stage  Kind = "stage"  // makes a change that no check observes
)

// Operations that observe the volume or take locks.
const (
	Read          Kind = "read"
	Stat          Kind = "stat"
	List          Kind = "list"
	Locate        Kind = "locate"    // looks up both names of a spool job
	Browse        Kind = "browse"    // lists a directory to choose further operations
	AuditEnd      Kind = "audit-end" // the audit has visited every name that its listings returned
	Hold          Kind = "hold"      // uses a descriptor after other mounts may have unlinked its file
	LockExclusive Kind = "lock-exclusive"
	LockShared    Kind = "lock-shared"
)

// IsMutation reports whether a successful operation of this kind needs a quorum.
func (k Kind) IsMutation() bool {
	return slices.Contains([]Kind{Write, Create, Remove, Claim, Move, Stage}, k)
}

// FileType is the type of a directory entry.
type FileType string

// The file types that workloads create.
const (
	Regular   FileType = "file"
	Directory FileType = "directory"
	Symlink   FileType = "symlink"
)

// Outcome says how much is known about the effect of an operation.
type Outcome string

const (
	// Pending operations never returned. They may take effect at any time after Start, or never.
	Pending Outcome = "pending"
	// Failed operations returned an unexpected error. Their effect is as unknown as that of Pending ones.
	Failed Outcome = "failed"
	// Completed operations returned success, or an errno that is an answer, such as EEXIST.
	Completed Outcome = "completed"
)

// Result is what a Completed operation observed.
type Result struct {
	// Errno is the name of an expected errno, or empty on success.
	Errno string `json:"errno,omitempty"`
	// Values are the writes that were observed, in file or listing order.
	Values []Value  `json:"values,omitempty"`
	Size   int64    `json:"size,omitempty"`
	Type   FileType `json:"type,omitempty"`
	// State describes the attributes and the content of a path, for comparison between mounts.
	State string `json:"state,omitempty"`
	// Damage describes data that is not the whole content of one write.
	Damage string `json:"damage,omitempty"`
	// StepEnds split a long sequence of system calls, so that each is timed by itself. They are kept if it fails.
	// In the Ordering workload, the first is when the change had returned.
	StepEnds []Time `json:"step_ends,omitempty"`
	// Renames are the system calls that renamed between two directories. They are kept if the operation fails.
	Renames []Rename `json:"renames,omitempty"`
	// IsUnlinked reports that the file of a Hold had no name left.
	IsUnlinked bool `json:"unlinked,omitempty"`
}

// Rename is one rename between two directories. Linux runs one of these at a time per mount.
type Rename struct {
	Start        Time `json:"start"`
	End          Time `json:"end"`
	IsSuccessful bool `json:"successful,omitempty"`
}

// GetValue returns the first observed value, or NoValue.
func (r Result) GetValue() Value {
	if len(r.Values) == 0 {
		return NoValue
	}
	return r.Values[0]
}

// Operation is a short sequence of system calls with one outcome.
type Operation struct {
	ID       Value    `json:"id"`
	Mount    string   `json:"mount"`
	Region   string   `json:"region"`
	Workload Workload `json:"workload"`
	Kind     Kind     `json:"kind"`
	Key      string   `json:"key"`
	// Method names the system calls, where a Kind has several variants.
	Method string   `json:"method,omitempty"`
	Value  Value    `json:"value,omitempty"`
	Size   int64    `json:"size,omitempty"`
	Type   FileType `json:"type,omitempty"`
	// Mask selects the bits of a value that a read of permissions reveals.
	Mask Value `json:"mask,omitempty"`
	// Index is the number of records that precede a read of an appended file.
	Index int `json:"index,omitempty"`
	// LockID is the lock operation under which this operation ran.
	LockID Value `json:"lock,omitempty"`
	// Previous is the value that a locked write read before it wrote Value.
	Previous Value `json:"previous,omitempty"`
	// StoresData marks an operation that writes file content, which a full volume may refuse.
	StoresData bool `json:"stores_data,omitempty"`
	// IsAudit marks the final reads, which start after all workers have stopped and all faults have ended.
	IsAudit bool `json:"audit,omitempty"`

	Start   Time    `json:"start"`
	End     Time    `json:"end,omitempty"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	Result  Result  `json:"result,omitzero"`
}

// IsCompleted reports whether the effect and the result of the operation are known.
func (o *Operation) IsCompleted() bool { return o.Outcome == Completed }

// IsSuccessful reports whether the operation completed without an errno.
func (o *Operation) IsSuccessful() bool { return o.IsCompleted() && o.Result.Errno == "" }

// IsRefusedRead reports whether the operation is a read whose open failed with EIO.
func (o *Operation) IsRefusedRead() bool {
	return o.Kind == Read && o.Outcome == Failed && strings.HasPrefix(o.Error, "open ") && strings.HasSuffix(o.Error, syscall.EIO.Error())
}

// GetEffectDeadline returns the latest time at which the operation can have taken effect.
func (o *Operation) GetEffectDeadline() Time {
	if o.IsCompleted() {
		return o.End
	}
	return math.MaxInt64
}

// Precedes reports whether o had certainly taken effect when other started.
func (o *Operation) Precedes(other *Operation) bool { return o.GetEffectDeadline() < other.Start }

func (o *Operation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v .. %v %-9s %s %s/%s", o.Start, o.End, o.Mount, o.Kind, o.Workload, o.Key)
	appendField(&text, "method", o.Method)
	appendField(&text, "type", o.Type)
	appendField(&text, "value", o.Value)
	appendField(&text, "mask", o.Mask)
	appendField(&text, "previous", o.Previous)
	appendField(&text, "size", o.Size)
	appendField(&text, "index", o.Index)
	appendField(&text, "audit", o.IsAudit)
	fmt.Fprintf(&text, " -> %s", cmp.Or(o.Result.Errno, string(o.Outcome)))
	appendField(&text, "error", o.Error)
	if values := o.Result.Values; len(values) > 4 {
		fmt.Fprintf(&text, " %d values", len(values))
	} else if len(values) > 0 {
		fmt.Fprintf(&text, " %v", values)
	}
	appendField(&text, "size", o.Result.Size)
	appendField(&text, "type", o.Result.Type)
	appendField(&text, "state", o.Result.State)
	appendField(&text, "damage", o.Result.Damage)
	return text.String()
}

func appendField[T comparable](text *strings.Builder, name string, value T) {
	var zero T
	if value != zero {
		fmt.Fprintf(text, " %s=%v", name, value)
	}
}

// AllMounts in Fault.Impaired selects every mount.
const AllMounts = "*"

// Fault is one injected fault. It is possibly in effect from Start to End, and
// certainly from Injected to Healing.
type Fault struct {
	Kind     string `json:"kind"`
	Target   string `json:"target"`
	Start    Time   `json:"start"`
	Injected Time   `json:"injected,omitempty"`
	Healing  Time   `json:"healing,omitempty"`
	End      Time   `json:"end"`
	// Impaired names the mounts or regions whose calls may fail because of this fault.
	Impaired []string `json:"impaired,omitempty"`
	// Isolated names the mounts or regions that cannot reach a quorum.
	Isolated []string `json:"isolated,omitempty"`
	// IsVolumeFull allows calls that store data to fail with ENOSPC.
	IsVolumeFull bool `json:"volume_full,omitempty"`
}

// Impairs reports whether the fault allows calls on the mount of operation to fail.
func (f *Fault) Impairs(operation *Operation) bool {
	return selectsMount(f.Impaired, operation) || f.Isolates(operation)
}

// Isolates reports whether the fault cuts the mount of operation off from a quorum.
func (f *Fault) Isolates(operation *Operation) bool { return selectsMount(f.Isolated, operation) }

func selectsMount(names []string, operation *Operation) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return name == AllMounts || name == operation.Mount || name == operation.Region
	})
}

func (f *Fault) String() string {
	return fmt.Sprintf("%v .. %v fault %s %s", f.Start, f.End, f.Kind, f.Target)
}

// Session is a period in which a mount kept its daemon, and opened no new session.
type Session struct {
	Mount string `json:"mount"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
	// IsInitial marks a session that was open when the run began.
	IsInitial bool `json:"initial,omitempty"`
}

// History is a whole run. Operations and Faults are sorted by Start.
type History struct {
	Operations []*Operation
	Faults     []*Fault
	Sessions   []*Session
	Snapshots  []*Snapshot
	Watches    []*Watch
}

// Sort restores the order of Operations and Faults.
func (h *History) Sort() {
	SortOperations(h.Operations)
	slices.SortStableFunc(h.Faults, func(a, b *Fault) int { return cmp.Compare(a.Start, b.Start) })
}

// SortOperations sorts operations by Start.
func SortOperations(operations []*Operation) {
	slices.SortStableFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
}

// Widen extends every operation by uncertainty in both directions, so that an
// order in the history is an order in real time although each clock is off by
// up to uncertainty.
func (h *History) Widen(uncertainty time.Duration) {
	for _, snapshot := range h.Snapshots {
		snapshot.Start, snapshot.End = snapshot.Start.Add(-uncertainty), snapshot.End.Add(uncertainty)
	}
	for _, operation := range h.Operations {
		operation.Start = operation.Start.Add(-uncertainty)
		if operation.Outcome != Pending {
			operation.End = operation.End.Add(uncertainty)
		}
		for index, end := range operation.Result.StepEnds {
			operation.Result.StepEnds[index] = end.Add(uncertainty)
		}
		// Renames are compared only within one mount, and so on one clock.
		for index, rename := range operation.Result.Renames {
			operation.Result.Renames[index] = Rename{rename.Start.Add(uncertainty), rename.End.Add(uncertainty), rename.IsSuccessful}
		}
	}
}
