package check

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func TestOnlyTheFirstFsyncMayReportAnEarlierLoss(t *testing.T) {
	syncError := &os.PathError{Op: "sync", Path: "file", Err: syscall.EIO}
	newFailure := func(start time.Duration, method, key string) *operation {
		return &operation{
			Mount: "east-0", Region: "east", Kind: history.Write, Key: key, Method: method, Outcome: history.Failed, Error: syncError.Error(),
			Start: history.Time(0).Add(start), End: history.Time(0).Add(start + time.Second),
		}
	}
	first, second := newFailure(time.Minute, history.MethodFsync, "file"), newFailure(2*time.Minute, history.MethodFsync, "file")
	otherFile, closed := newFailure(time.Minute, history.MethodFsync, "other"), newFailure(50*time.Second, "close", "file")
	run := &history.History{
		Faults:     []*history.Fault{{End: history.Time(0).Add(time.Second), Isolated: []string{"east"}}},
		Operations: []*operation{newFailure(0, "close", "file"), closed, first, otherFile, second},
	}
	require.True(t, mayReportEarlierLoss(run, first))
	for _, unexcused := range []*operation{second, otherFile, closed} {
		require.False(t, mayReportEarlierLoss(run, unexcused))
	}
	for _, err := range []error{
		&os.PathError{Op: "open", Path: "file", Err: syscall.EIO},
		&os.PathError{Op: "write", Path: "file", Err: syscall.EIO},
		&os.PathError{Op: "sync", Path: "file", Err: syscall.ESTALE},
		errors.Join(syncError, &os.PathError{Op: "close", Path: "file", Err: syscall.EIO}),
	} {
		first.Error = err.Error()
		require.False(t, mayReportEarlierLoss(run, first), first.Error)
	}
}

func TestIncompleteTreeMayBeRefusedOnlyOnce(t *testing.T) {
	newFailure := func(minuteCount int, kind history.Kind, key, call string) *operation {
		start := history.Time(0).Add(time.Duration(minuteCount) * time.Minute)
		return &operation{
			Mount: "east-0", Region: "east", Workload: history.Relocated, Kind: kind, Key: key, Outcome: history.Failed,
			Error: call + " path: input/output error", Start: start, End: start.Add(time.Second),
		}
	}
	rename, open := newFailure(2, history.Stage, "tree", "rename"), newFailure(3, history.Read, "file", "open")
	unexcused := []*operation{
		newFailure(1, history.Read, "file", "open"), newFailure(3, history.Read, "other", "open"), newFailure(3, history.Read, "file", "read"),
		newFailure(5, history.Read, "file", "open"), newFailure(6, history.Stage, "tree", "rename"),
	}
	run := &history.History{
		Faults:     []*history.Fault{{End: history.Time(0).Add(time.Second), Isolated: []string{"east"}}},
		Operations: append([]*operation{newFailure(0, history.Write, "file", "close"), rename, open}, unexcused...),
	}
	require.True(t, mayRefuseIncompleteTree(run, rename))
	require.False(t, mayRefuseIncompleteTree(run, open), "a file with saved bytes can always be read")
	for _, o := range unexcused {
		require.False(t, mayRefuseIncompleteTree(run, o), o)
	}
	lost := run.Operations[0]
	lossError := lost.Error
	for _, lost.Error = range []string{"open path: input/output error", "write path: no space left on device"} {
		require.False(t, mayRefuseIncompleteTree(run, rename), lost.Error)
	}
	lost.Error = lossError
	success := newFailure(1, history.Stage, "tree", "rename")
	success.Outcome, success.Error = history.Completed, ""
	require.False(t, mayRefuseIncompleteTree(&history.History{Faults: run.Faults, Operations: []*operation{lost, success, rename}}, rename))
	run.Operations = run.Operations[1:]
	require.False(t, mayRefuseIncompleteTree(run, rename), "no write was lost")
}

func TestFsyncEndsTheExcuseOfAnIncompleteTree(t *testing.T) {
	for _, test := range []struct {
		name                          string
		faultKind, method, failedCall string
		start                         time.Duration
		isRenameExcused               bool
	}{
		{"reporting fsync", "kill-mount", history.MethodFsync, "sync", time.Minute, false},
		{"successful fsync", "kill-mount", history.MethodFsync, "", time.Minute, false},
		{"fsync during a partition", "partition-mount", history.MethodFsync, "sync", 5 * time.Second, false},
		{"fsync during a restart", "kill-mount", history.MethodFsync, "sync", 5 * time.Second, true},
		{"failure before the fsync", "kill-mount", history.MethodFsync, "open", time.Minute, true},
		{"save before the rename", "kill-mount", "close", "", time.Minute, true},
	} {
		newOperation := func(start time.Duration, kind history.Kind, key, method, failedCall string) *operation {
			o := &operation{
				Mount: "east-0", Workload: history.Relocated, Kind: kind, Key: key, Method: method, Outcome: history.Completed,
				Start: history.Time(0).Add(start), End: history.Time(0).Add(start + time.Second),
			}
			if failedCall != "" {
				o.Outcome, o.Error = history.Failed, failedCall+" path: input/output error"
			}
			return o
		}
		rename, open := newOperation(2*time.Minute, history.Stage, "tree", "", "rename"), newOperation(3*time.Minute, history.Read, "file", "", "open")
		run := &history.History{
			Faults: []*history.Fault{{Kind: test.faultKind, End: history.Time(0).Add(10 * time.Second), Impaired: []string{"east-0"}}},
			Operations: []*operation{
				newOperation(0, history.Write, "file", "close", "close"), newOperation(test.start, history.Write, "file", test.method, test.failedCall), rename, open,
			},
		}
		require.Equal(t, test.isRenameExcused, mayRefuseIncompleteTree(run, rename), test.name)
		require.False(t, mayRefuseIncompleteTree(run, open), test.name)
	}
}

func TestOnlyTheMountThatLostAnUnsavedFileMayRefuseIt(t *testing.T) {
	for name, test := range map[string]struct {
		adjust    func(lost, save, read *operation)
		isExcused bool
	}{
		"never saved":            {func(_, _, _ *operation) {}, true},
		"saved after the read":   {func(_, save, read *operation) { save.Key, save.End = read.Key, read.End }, true},
		"saved by another mount": {func(_, save, read *operation) { save.Key = read.Key }, false},
		"read on another mount":  {func(_, _, read *operation) { read.Mount = "west-0" }, false},
		"read of another file":   {func(_, _, read *operation) { read.Key = "third" }, false},
		"failure after the open": {func(_, _, read *operation) { read.Error = "read path: input/output error" }, false},
		"failed open":            {func(lost, _, _ *operation) { lost.Error = "open path: input/output error" }, true},
		"read of the audit":      {func(_, _, read *operation) { read.IsAudit = true }, false},
		"read after the limit":   {func(lost, _, read *operation) { read.Start = lost.End.Add(RecoveryLimit + 1) }, false},
		"loss reported by a later fsync": {func(lost, sync, _ *operation) {
			sync.Mount, sync.Key, sync.Method = lost.Mount, lost.Key, history.MethodFsync
			sync.Outcome, sync.Error = history.Failed, "sync path: input/output error"
		}, false},
		"file with initial bytes": {func(lost, _, read *operation) { lost.Workload, read.Workload = history.Overwrite, history.Overwrite }, false},
	} {
		newOperation := func(start time.Duration, kind history.Kind, failure string) *operation {
			return &operation{
				Mount: "east-0", Workload: history.Append, Kind: kind, Key: "file", Outcome: history.Failed, Error: failure,
				Start: history.Time(0).Add(start), End: history.Time(0).Add(start + time.Second),
			}
		}
		lost, save := newOperation(0, history.Write, "close path: input/output error"), newOperation(10*time.Second, history.Write, "")
		save.Mount, save.Key, save.Outcome = "west-0", "other", history.Completed
		read := newOperation(20*time.Second, history.Read, "open path: input/output error")
		test.adjust(lost, save, read)
		run := &history.History{
			Faults:     []*history.Fault{{Kind: "kill-mount", End: history.Time(0).Add(time.Second), Impaired: []string{"east-0"}}},
			Operations: []*operation{lost, save, read},
		}
		require.Equal(t, test.isExcused, mayRefuseUnsavedFile(run, read), name)
	}
}
