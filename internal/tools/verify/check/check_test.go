package check

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func getTime(seconds float64) history.Time {
	return history.Time((1000 + seconds) * float64(time.Second))
}

type option func(*operation)

func newOperation(kind history.Kind, start, end float64, options ...option) *operation {
	o := &operation{
		ID: history.Value(getTime(start)), Kind: kind, Key: history.SpoolQueue, Mount: "east-0", Region: "east",
		Start: getTime(start), End: getTime(end), Outcome: history.Completed,
	}
	for _, apply := range options {
		apply(o)
	}
	return o
}

func withValue(value history.Value) option { return func(o *operation) { o.Value = value } }
func withErrno(errno string) option        { return func(o *operation) { o.Result.Errno = errno } }
func withMethod(method string) option      { return func(o *operation) { o.Method = method } }
func withKey(key string) option            { return func(o *operation) { o.Key = key } }
func withMask(mask history.Value) option   { return func(o *operation) { o.Mask = mask } }
func withIndex(index int) option           { return func(o *operation) { o.Index = index } }
func withPrevious(v history.Value) option  { return func(o *operation) { o.Previous = v } }
func withType(t history.FileType) option   { return func(o *operation) { o.Type = t } }
func withResult(v ...history.Value) option { return func(o *operation) { o.Result.Values = v } }

func withStepEnd(seconds float64) option {
	return func(o *operation) { o.Result.StepEnds = []history.Time{getTime(seconds)} }
}

// withLock runs the operation under the lock that was requested at start.
func withLock(start float64) option {
	return func(o *operation) { o.LockID = history.Value(getTime(start)) }
}

func markPlain(o *operation) { o.Method = history.MethodPlainPrefix + "close" }

func markFailed(o *operation)      { o.Outcome = history.Failed }
func markPending(o *operation)     { o.Outcome, o.End = history.Pending, 0 }
func markDamaged(o *operation)     { o.Result.Damage = "torn" }
func markAudit(o *operation)       { o.IsAudit = true }
func markStoringData(o *operation) { o.StoresData = true }
func markOutOfSpace(o *operation) {
	o.Outcome, o.Error = history.Failed, "close: no space left on device"
}
func markWest(o *operation) { o.Mount, o.Region = "west-0", "west" }

func newWrite(start, end float64, value history.Value, options ...option) *operation {
	return newOperation(history.Write, start, end, append(options, withValue(value))...)
}

func newRead(start, end float64, value history.Value, options ...option) *operation {
	return newOperation(history.Read, start, end, append(options, withResult(value))...)
}

func newAudit(kind history.Kind, values ...history.Value) *operation {
	return newOperation(kind, 100, 101, markAudit, withResult(values...))
}

func newCreate(start, end float64, options ...option) *operation {
	return newOperation(history.Create, start, end, append(options, withType(history.Regular))...)
}

func newPathRead(state string, options ...option) *operation {
	return newOperation(history.Read, 100, 101, append(options, markAudit, func(o *operation) { o.Result.State = state })...)
}

func newRemoval(start, end float64, options ...option) *operation {
	return newOperation(history.Stage, start, end, append(options, withKey("."), withMethod(history.MethodRemove))...)
}

func evaluateCheck(t require.TestingT, name string, faults []*history.Fault, operations []*operation) Finding {
	index := slices.IndexFunc(definitions, func(check definition) bool { return check.name == name })
	require.GreaterOrEqual(t, index, 0)
	run := &history.History{Operations: slices.Clone(operations), Faults: faults}
	for _, o := range operations {
		o.Workload = definitions[index].workload
	}
	run.Sort()
	return definitions[index].evaluate(run)
}

type operations = []*operation

// promiseCase holds a history that breaks a promise, and a similar one that keeps it.
type promiseCase struct {
	check, name    string
	faults         []*history.Fault
	invalid, valid operations
}

func listPromiseCases() []promiseCase {
	const read, stat, list, claim = history.Read, history.Stat, history.List, history.Claim
	const exclusive, shared = history.LockExclusive, history.LockShared
	missing, exists := withErrno("ENOENT"), withErrno("EEXIST")
	auditEnd := func() *operation { return newOperation(history.AuditEnd, 102, 102, markAudit) }
	eastCut := []*history.Fault{{Start: getTime(10), Injected: getTime(11), Healing: getTime(60), End: getTime(61), Isolated: []string{"east"}}}
	fullVolume := []*history.Fault{{Start: getTime(10), End: getTime(20), IsVolumeFull: true}}
	return []promiseCase{
		{"edits", "own write is invisible", nil,
			operations{newWrite(1, 2, 0, markDamaged)},
			operations{newWrite(1, 2, 0)}},
		{"directory-removals", "saved in a removed directory", nil,
			operations{newWrite(1, 2, 7), auditEnd()},
			operations{newWrite(1, 2, 7, withErrno("EIO")), newRemoval(1, 2), auditEnd()}},
		{"directory-removals", "EIO after a removal that failed", nil,
			operations{newWrite(1, 2, 7, withErrno("EIO")), newRemoval(1, 2, withErrno("ENOTEMPTY"))},
			operations{newWrite(1, 2, 7, withErrno("EIO")), newRemoval(1, 2, markFailed)}},
		{"directory-removals", "EIO long after the removal", nil,
			operations{newRemoval(1, 2), newWrite(3, 4, 7, withErrno("EIO"))},
			operations{newRemoval(1, 2), newWrite(3, 4, 7, missing)}},
		{"directory-removals", "ENOENT before the removal", nil,
			operations{newWrite(1, 2, 7, missing), newRemoval(3, 4)},
			operations{newWrite(1, 3.5, 7, missing), newRemoval(3, 4)}},
		{"directory-removals", "EIO on a healthy mount", eastCut,
			operations{newWrite(12, 13, 7, withErrno("EIO"), markWest)},
			operations{newWrite(12, 13, 7, withErrno("EIO"))}},
		{"directory-times", "mtime lags", nil,
			operations{newRead(1, 2, 7), newWrite(3, 4, 0, markWest), newRead(5, 6, 7)},
			operations{newRead(1, 2, 7), newWrite(3, 4, 0, markWest), newRead(3.5, 6, 7), newRead(5, 6, 8)}},
		{"directory-times", "mtime that only another mount had seen", nil,
			operations{newRead(1, 2, 7, markWest), newWrite(3, 4, 0), newRead(5, 6, 7)},
			operations{newRead(1, 2, 7, markWest), newWrite(3, 4, 0, markFailed), newRead(5, 6, 7)}},
		{"ordering", "late close undoes a later change", nil,
			operations{newWrite(1, 6, 7, withStepEnd(2)), newWrite(3, 4, 8, markWest), newRead(7, 8, 7)},
			operations{newWrite(1, 6, 7, withStepEnd(3.5)), newWrite(3, 4, 8, markWest), newRead(7, 8, 7)}},
		{"ordering", "change lands after its lease expired", eastCut,
			operations{newWrite(9, 62, 7, withStepEnd(9.5), markFailed), newWrite(12, 15, 8, markWest), newAudit(read, 7)},
			operations{newWrite(9, 62, 7, withStepEnd(9.5), markFailed), newWrite(12, 15, 8, markWest), newAudit(read, 8)}},
		{"ordering", "close succeeds although the change was dropped", eastCut,
			operations{newWrite(9, 62, 7, withStepEnd(9.5)), newAudit(read, history.InitialValue)},
			operations{newWrite(9, 62, 7, withStepEnd(9.5), markFailed), newAudit(read, history.InitialValue)}},
		{"publish", "file without its writes replaces another", nil,
			operations{newWrite(1, 2, 7), newOperation(read, 3, 4, markDamaged)},
			operations{newWrite(1, 2, 7, markFailed), newRead(3, 4, history.InitialValue)}},
		{"publish", "truncated file replaces another, and the rename fails", nil,
			operations{newWrite(1, 2, 7, markFailed), newRead(3, 4, 7, markDamaged)},
			operations{newWrite(1, 2, 7, markFailed), newRead(3, 4, 7)}},
		{"lock-handover", "unclosed write is invisible", nil,
			operations{newOperation(exclusive, 1, 2), newWrite(3, 9, 7, withLock(1), withPrevious(1)), newOperation(shared, 2, 5, markWest), newRead(6, 7, 1, withLock(2), markWest)},
			operations{newOperation(exclusive, 1, 2), newWrite(3, 9, 7, withLock(1), withPrevious(1)), newOperation(shared, 2, 5, markWest), newRead(6, 7, 7, withLock(2), markWest)}},
		{"fencing", "late write lands under the next holder", eastCut,
			operations{newWrite(9, 20, 7, markFailed), newOperation(exclusive, 12, 21, markWest), newRead(22, 23, 1, withLock(12), markWest), newRead(24, 25, 7, withLock(12), markWest)},
			operations{newWrite(9, 20, 7, markFailed), newOperation(exclusive, 12, 21, markWest), newRead(22, 23, 7, withLock(12), markWest), newRead(24, 25, 7, withLock(12), markWest)}},
		{"full-volume", "chmod refused", fullVolume,
			operations{newWrite(12, 13, 7, markOutOfSpace)},
			operations{newWrite(12, 13, 7, markOutOfSpace, markStoringData)}},
		{"full-volume", "rmdir refused", fullVolume,
			operations{newRemoval(12, 13, markOutOfSpace)},
			operations{newOperation(history.Stage, 12, 13, markOutOfSpace, markStoringData)}},
		{"ranges", "neighbour's write-back restores old data", nil,
			operations{newWrite(1, 2, 7), newRead(5, 6, history.InitialValue)},
			operations{newWrite(1, 2, 7), newRead(5, 6, 7)}},
		{"permissions", "access after its revocation", nil,
			operations{newWrite(1, 2, 0o644), newWrite(3, 4, 0o600), newRead(5, 6, 0o4, withMask(0o4))},
			operations{newWrite(1, 2, 0o644), newWrite(3, 6, 0o600), newRead(5, 6, 0o4, withMask(0o4))}},
		{"permissions", "denial long after a failed revocation", nil,
			operations{newWrite(1, 2, 0o700, markFailed), newWrite(40, 41, 0o755), newRead(50, 60, 0, withMask(0o1))},
			operations{newWrite(1, 2, 0o700, markFailed), newWrite(3, 4, 0o755), newRead(5, 6, 0, withMask(0o1))}},
		{"full-volume", "delete refused", fullVolume,
			operations{newOperation(history.Remove, 12, 13, markOutOfSpace)},
			operations{newWrite(12, 13, 7, markOutOfSpace, markStoringData)}},
		{"full-volume", "space does not return", fullVolume,
			operations{newWrite(51, 52, 7, markOutOfSpace, markStoringData)},
			operations{newWrite(49, 52, 7, markOutOfSpace, markStoringData)}},
		{"availability", "other error on a full volume", fullVolume,
			operations{newWrite(12, 13, 7, markFailed, markStoringData)},
			operations{newWrite(12, 13, 7, markOutOfSpace, markStoringData)}},
		{"saved-files", "missing after close", nil,
			operations{newWrite(1, 2, 7), newOperation(read, 3, 4, missing)},
			operations{newWrite(1, 2, 7, markFailed), newOperation(read, 3, 4, missing)}},
		{"saved-files", "partial after close", nil,
			operations{newWrite(1, 2, 7), newRead(3, 4, 7, markDamaged)},
			operations{newWrite(1, 4, 7), newRead(3, 4, 7, markDamaged)}},
		{"saved-files", "foreign data", nil,
			operations{newWrite(1, 5, 7), newRead(3, 4, 8)},
			operations{newWrite(1, 5, 7), newRead(3, 4, 7)}},
		{"saved-files", "absent from the final listing", nil,
			operations{newWrite(1, 2, 7), auditEnd()},
			operations{newWrite(1, 2, 7), newAudit(read, 7), auditEnd()}},
		{"overwrite", "stale read", nil,
			operations{newWrite(1, 2, 7), newWrite(3, 4, 8), newRead(5, 6, 7)},
			operations{newWrite(1, 2, 7, markFailed), newWrite(3, 4, 8), newRead(5, 6, 7)}},
		{"relocated", "stale read", nil,
			operations{newWrite(1, 2, 7), newRead(5, 6, history.InitialValue)},
			operations{newWrite(1, 6, 7), newRead(5, 6, history.InitialValue)}},
		{"availability", "lock stays with a dead holder", eastCut,
			operations{newOperation(exclusive, 12, 45, markWest)},
			operations{newOperation(exclusive, 12, 45, markWest), newOperation(exclusive, 11, 25, markWest)}},
		{"overwrite", "torn with no writer", nil,
			operations{newWrite(1, 2, 7), newRead(5, 6, 7, markDamaged)},
			operations{newWrite(1, 2, 7), newWrite(4, 7, 8), newRead(5, 6, 7, markDamaged)}},
		{"overwrite", "mounts diverge", nil,
			operations{newWrite(1, 3, 7), newWrite(2, 3, 8), newAudit(read, 7), newRead(100, 101, 8, markAudit, markWest)},
			operations{newWrite(1, 3, 7), newWrite(2, 3, 8), newAudit(read, 7), newRead(100, 101, 7, markAudit, markWest)}},
		{"replace", "new value, then old", nil,
			operations{newWrite(1, 9, 7), newRead(2, 3, 7), newRead(4, 5, history.InitialValue)},
			operations{newWrite(1, 9, 7), newRead(2, 3, history.InitialValue), newRead(4, 5, 7)}},
		{"replace", "name missing during rename", nil,
			operations{newWrite(1, 9, 7), newOperation(read, 2, 3, missing)},
			operations{newWrite(1, 9, 7), newOperation(read, 2, 3, markFailed)}},
		{"replace", "renamed before its data", nil,
			operations{newWrite(1, 9, 7), newRead(2, 3, 7, markDamaged)},
			operations{newWrite(1, 0, 7, markPending), newRead(20, 30, 7)}},
		{"attributes", "change rolled back", nil,
			operations{newWrite(1, 2, 7), newOperation(stat, 3, 4, withResult(history.InitialValue))},
			operations{newWrite(1, 2, 7, markFailed), newOperation(stat, 3, 4, withResult(history.InitialValue))}},
		{"exclusive-create", "two winners", nil,
			operations{newCreate(1, 3), newCreate(2, 3)},
			operations{newCreate(1, 3), newCreate(2, 3, exists)}},
		{"exclusive-create", "no winner", nil,
			operations{newCreate(1, 3, exists), newCreate(2, 3, exists)},
			operations{newCreate(1, 3, markFailed), newCreate(2, 3, exists)}},
		{"exclusive-create", "not durable", nil,
			operations{newCreate(1, 3), auditEnd()},
			operations{newCreate(1, 3, markFailed), auditEnd()}},
		{"plain-create", "absent after close", nil,
			operations{newCreate(1, 3, markPlain), newOperation(stat, 4, 5, missing)},
			operations{newCreate(1, 3, markPlain), newOperation(stat, 2, 5, missing)}},
		{"plain-create", "racing create fails", nil,
			operations{newCreate(1, 3, markPlain), newCreate(2, 3, markPlain, exists)},
			operations{newCreate(1, 3, markPlain), newCreate(2, 3, markPlain)}},
		{"names", "listed after unlink", nil,
			operations{newCreate(1, 2), newOperation(history.Remove, 3, 4), newOperation(list, 5, 6)},
			operations{newCreate(1, 2), newOperation(history.Remove, 3, 4), newOperation(list, 5, 6, missing)}},
		{"names", "rmdir of a file", nil,
			operations{newCreate(1, 2), newOperation(history.Remove, 3, 4, withType(history.Directory))},
			operations{newCreate(1, 2), newOperation(history.Remove, 3, 4, withType(history.Directory), withErrno("ENOTDIR"))}},
		{"append", "lost record", nil,
			operations{newWrite(1, 2, 7), newWrite(1, 2, 8), newAudit(read, 8)},
			operations{newWrite(1, 2, 7, markFailed), newWrite(1, 2, 8), newAudit(read, 8)}},
		{"append", "duplicate record", nil,
			operations{newWrite(1, 2, 7, markFailed), newAudit(read, 7, 7)},
			operations{newWrite(1, 2, 7, markFailed), newAudit(read, 7)}},
		{"append", "records out of order", nil,
			operations{newWrite(1, 2, 7), newWrite(3, 4, 8), newAudit(read, 8, 7)},
			operations{newWrite(1, 3, 7), newWrite(2, 4, 8), newAudit(read, 8, 7)}},
		{"append", "torn record", nil,
			operations{newWrite(1, 5, 7), newOperation(read, 2, 3, markDamaged), newAudit(read, 7)},
			operations{newWrite(1, 5, 7), newOperation(read, 2, 3), newAudit(read, 7)}},
		{"append", "record moved", nil,
			operations{newWrite(1, 5, 7), newWrite(1, 5, 8), newRead(2, 3, 8), newAudit(read, 7, 8)},
			operations{newWrite(1, 5, 7), newWrite(1, 5, 8), newRead(2, 3, 8, withIndex(1)), newAudit(read, 7, 8)}},
		{"spool", "claimed twice", nil,
			operations{newWrite(1, 2, 7), newOperation(claim, 3, 5, withValue(7)), newOperation(claim, 4, 5, withValue(7))},
			operations{newWrite(1, 2, 7), newOperation(claim, 3, 5, withValue(7)), newOperation(claim, 4, 5, withValue(7), missing)}},
		{"spool", "listing lacks a job", nil,
			operations{newWrite(1, 2, 7), newOperation(list, 3, 4)},
			operations{newWrite(1, 2, 7), newOperation(list, 3, 4), newOperation(claim, 3.5, 5, withValue(7))}},
		{"spool", "listing repeats a job", nil,
			operations{newWrite(1, 2, 7), newOperation(list, 3, 4, withResult(7, 7))},
			operations{newWrite(1, 2, 7), newOperation(list, 3, 4, withResult(7))}},
		{"spool", "listed after its claim", nil,
			operations{newWrite(1, 2, 7), newOperation(claim, 3, 4, withValue(7)), newOperation(list, 5, 6, withResult(7))},
			operations{newWrite(1, 2, 7), newOperation(claim, 3, 4, withValue(7), markFailed), newOperation(list, 5, 6, withResult(7))}},
		{"spool", "neither name", nil,
			operations{newOperation(history.Locate, 1, 2, markDamaged)},
			operations{newOperation(history.Locate, 1, 2)}},
		{"spool", "lost by half a rename", nil,
			operations{newWrite(1, 2, 7), newOperation(claim, 3, 4, withValue(7), markFailed), newAudit(list), auditEnd()},
			operations{newWrite(1, 2, 7), newOperation(claim, 3, 4, withValue(7), markFailed), newAudit(list),
				newOperation(list, 101, 102, markAudit, withKey("claimed/7"), withResult(7)), auditEnd()}},
		{"directory-moves", "loop", nil,
			operations{newOperation(history.Move, 1, 2), newAudit(list, 1, 2, 3, 4)},
			operations{newOperation(list, 1, 2, withResult(1)), newAudit(list, 6, 1, 2, 3, 4, 5)}},
		{"lock-exclusion", "two holders", nil,
			operations{newOperation(exclusive, 1, 2), newOperation(shared, 3, 4), newWrite(5, 6, 7, withLock(1))},
			operations{newOperation(shared, 1, 2), newOperation(shared, 3, 4), newRead(5, 6, 7, withLock(1))}},
		{"lock-exclusion", "waiter granted too early", nil,
			operations{newOperation(exclusive, 1, 2), newOperation(exclusive, 1.5, 3), newRead(3.5, 4, 1, withLock(1.5)), newRead(5, 6, 1, withLock(1))},
			operations{newOperation(exclusive, 1, 2), newOperation(exclusive, 1.5, 7), newRead(7.5, 8, 1, withLock(1.5)), newRead(5, 6, 1, withLock(1))}},
		{"lock-exclusion", "write with a lost lock", eastCut,
			operations{newOperation(exclusive, 1, 2), newOperation(exclusive, 30, 31, markWest), newWrite(62, 63, 7, withLock(1))},
			operations{newOperation(exclusive, 1, 2), newOperation(exclusive, 30, 31, markWest), newRead(62, 63, 1, withLock(1))}},
		{"locked-updates", "lost increment", nil,
			operations{newWrite(1, 4, 7, withPrevious(1)), newWrite(3, 5, 8, withPrevious(1))},
			operations{newWrite(1, 4, 7, withPrevious(1)), newWrite(3, 5, 8, withPrevious(7))}},
		{"locked-updates", "late write of a fenced client", nil,
			operations{newWrite(1, 20, 7, withPrevious(1), markFailed), newWrite(13, 15, 8, withPrevious(1)), newAudit(read, 7)},
			operations{newWrite(1, 20, 7, withPrevious(1), markFailed), newWrite(13, 15, 8, withPrevious(1)), newAudit(read, 8)}},
		{"open-unlinked", "data collected", nil,
			operations{newOperation(history.Hold, 1, 2, markDamaged)},
			operations{newOperation(history.Hold, 1, 2)}},
		{"minority", "write without a quorum", eastCut,
			operations{newWrite(12, 13, 7)},
			operations{newWrite(12, 62, 7), newWrite(12, 13, 8, markWest)}},
		{"minority", "plain create of a new name", eastCut,
			operations{newCreate(9, 10, withKey("other")), newCreate(12, 13, markPlain)},
			operations{newCreate(9, 10), newCreate(12, 13, markPlain)}},
		{"minority", "plain create of a removed name", eastCut,
			operations{newCreate(7, 8), newOperation(history.Remove, 9, 10), newCreate(12, 13, markPlain)},
			operations{newCreate(7, 9.5), newOperation(history.Remove, 9, 10), newCreate(12, 13, markPlain)}},
		{"minority", "exclusive create of an earlier name", eastCut,
			operations{newCreate(9, 10), newCreate(12, 13)},
			operations{newCreate(9, 10), newCreate(12, 13, exists)}},
		{"minority", "open of an earlier file after the lease", eastCut,
			operations{newCreate(9, 10), newCreate(20, 21, markPlain)},
			operations{newCreate(9, 10), newCreate(20, 21, markPlain, markFailed)}},
		{"minority", "listing after the lease", eastCut,
			operations{newOperation(history.Browse, 20, 21)},
			operations{newOperation(history.Browse, 20, 21, withMethod(history.MethodCloseSaved))}},
		{"minority", "save by close", eastCut,
			operations{newWrite(20, 21, 7, withMethod("close"))},
			operations{newWrite(20, 21, 7, withMethod("close"), markFailed)}},
		{"minority", "read after the lease", eastCut,
			operations{newRead(20, 21, 7)},
			operations{newRead(12, 13, 7), newRead(20, 21, 7, markFailed)}},
		{"availability", "error on a healthy mount", eastCut,
			operations{newWrite(12, 13, 7, markFailed, markWest)},
			operations{newWrite(12, 13, 7, markFailed)}},
		{"availability", "no recovery after healing", eastCut,
			operations{newWrite(92, 93, 7, markFailed)},
			operations{newWrite(70, 71, 7, markFailed)}},
		{"availability", "slow takeover", eastCut,
			operations{newWrite(12, 45, 7, markWest)},
			operations{newWrite(12, 40, 7, markWest), newWrite(12, 65, 8)}},
		{"agreement", "different states", nil,
			operations{newPathRead("first"), newPathRead("second", markWest)},
			operations{newPathRead("first"), newPathRead("first", markWest), newPathRead("second", withKey("other"))}},
		{"agreement", "unreadable file after a lost write", eastCut,
			operations{newWrite(12, 13, 7, markFailed), newPathRead("", markFailed)},
			operations{newWrite(12, 13, 7, markFailed), newPathRead("first")}},
		{"availability", "one slow step", nil,
			operations{newWrite(1, 41, 7, withStepEnd(5))},
			operations{newWrite(1, 41, 7, withStepEnd(20))}},
		{"availability", "call hangs", eastCut,
			operations{newWrite(12, 0, 7, markPending)},
			operations{newWrite(12, 13, 7, markFailed)}},
	}
}

func TestEachCheckSeparatesValidFromInvalidHistories(t *testing.T) {
	// Their cases are no lists of operations: see TestCheckSnapshotsFindsEachBrokenPromise and TestWatchesAccountForEveryChange.
	isCovered := map[string]bool{"snapshots": true, "watches": true}
	for _, test := range listPromiseCases() {
		isCovered[test.check] = true
		t.Run(test.check+"/"+test.name, func(t *testing.T) {
			finding := evaluateCheck(t, test.check, test.faults, test.invalid)
			require.Equal(t, Violated, finding.Verdict)
			require.NotEmpty(t, finding.Violations[0].Operations)
			require.Empty(t, evaluateCheck(t, test.check, test.faults, test.valid).Violations)
		})
	}
	for _, check := range definitions {
		require.True(t, isCovered[check.name], "check %s has no case", check.name)
	}
}

func TestCounterExampleIsSmall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const writeCount = 200
		staleIndex := rapid.IntRange(1, writeCount-1).Draw(t, "staleIndex")
		var all operations
		for index := range writeCount {
			start, value := float64(4*index), history.Value(10+index)
			all = append(all, newWrite(start, start+1, value))
			if index == staleIndex {
				value--
			}
			all = append(all, newRead(start+2, start+3, value))
		}
		finding := evaluateCheck(t, "replace", nil, all)
		require.Len(t, finding.Violations, 1)
		require.Equal(t, operations{all[2*staleIndex-2], all[2*staleIndex], all[2*staleIndex+1]}, finding.Violations[0].Operations)
	})
}

func TestClockUncertaintyExemptsOnlyCloseOperations(t *testing.T) {
	for uncertainty, violationCount := range map[time.Duration]int{400 * time.Millisecond: 1, 600 * time.Millisecond: 0} {
		run := &history.History{Operations: operations{newWrite(1, 2, 7), newRead(3, 4, history.InitialValue)}}
		run.Widen(uncertainty)
		require.Equal(t, violationCount, evaluateCheck(t, "replace", nil, run.Operations).ViolationCount)
	}
}

func TestEarlyAuditIsReported(t *testing.T) {
	require.Empty(t, Run(&history.History{Operations: operations{newWrite(1, 2, 7), newAudit(history.Read, 7)}}).InconclusiveReasons)
	require.Len(t, Run(&history.History{Operations: operations{newAudit(history.Read, 7), newWrite(102, 103, 7)}}).InconclusiveReasons, 1)
}

func TestAppendsAreEvidenceOnlyOnceAudited(t *testing.T) {
	var all operations
	var values []history.Value
	for index := range minEvidenceCount {
		values = append(values, history.Value(10+index))
		all = append(all, newWrite(1, 2, values[index]))
	}
	unaudited := evaluateCheck(t, "append", nil, all)
	require.Zero(t, unaudited.EvidenceCount)
	require.False(t, (&Report{Findings: []Finding{unaudited}}).NeedsEvidence(), "a longer run would not help")
	require.Equal(t, minEvidenceCount, evaluateCheck(t, "append", nil, append(all, newAudit(history.Read, values...))).EvidenceCount)
}

func TestTooLittleEvidenceIsInconclusive(t *testing.T) {
	newSaves := func(options ...option) (all operations) {
		for index := range minEvidenceCount {
			key := withKey(history.Value(index).String())
			all = append(all, newWrite(1, 2, 7, append(options, key)...), newRead(100, 101, 7, key, markAudit))
		}
		return append(all, newOperation(history.AuditEnd, 102, 102, markAudit))
	}
	require.Equal(t, Passed, evaluateCheck(t, "saved-files", nil, newSaves()).Verdict)
	require.Equal(t, Inconclusive, evaluateCheck(t, "saved-files", nil, newSaves(markFailed)).Verdict)
	require.Equal(t, Inconclusive, evaluateCheck(t, "saved-files", nil, newSaves()[:2*minEvidenceCount]).Verdict, "no audit")
	require.Equal(t, Inconclusive, Run(&history.History{}).Verdict)
}
