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
	require.True(t, mayRefuseIncompleteTree(run, open))
	require.True(t, mayRefuseIncompleteTree(run, newFailure(4, history.Read, "file", "open")))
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
