package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func TestImpairedMountFailsNoReadWhileItsSessionLives(t *testing.T) {
	toTime := func(seconds int) history.Time { return history.Time(0).Add(time.Duration(seconds) * time.Second) }
	for _, test := range []struct {
		name        string
		failedKind  history.Kind
		session     history.Session
		isViolation bool
	}{
		{"read in the initial session", history.Read, history.Session{Mount: "east-0", Start: toTime(40), End: toTime(90), IsInitial: true}, true},
		{"read in an old session", history.Read, history.Session{Mount: "east-0", Start: toTime(10), End: toTime(90)}, true},
		{"read soon after the previous session", history.Read, history.Session{Mount: "east-0", Start: toTime(40), End: toTime(90)}, false},
		{"no later change in the session", history.Read, history.Session{Mount: "east-0", End: toTime(55)}, false},
		{"session of another mount", history.Read, history.Session{Mount: "east-1", End: toTime(90)}, false},
		{"write whose lease may have expired", history.Write, history.Session{Mount: "east-0", End: toTime(90)}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			finding := definition{runAll: checkAvailability}.evaluate(&history.History{
				Faults:   []*history.Fault{{Start: toTime(49), End: toTime(54), Impaired: []string{"east"}}},
				Sessions: []*history.Session{&test.session},
				Operations: []*operation{
					{Mount: "east-0", Region: "east", Kind: test.failedKind, Outcome: history.Failed, Start: toTime(50), End: toTime(51)},
					{Mount: "east-0", Region: "east", Kind: history.Create, Outcome: history.Completed, Start: toTime(60), End: toTime(61)},
				},
			})
			require.Equal(t, test.isViolation, len(finding.Violations) > 0)
		})
	}
}

func TestLivePeriodEndsWhenItsMountBeginsToStop(t *testing.T) {
	toTime := func(seconds int) history.Time { return history.Time(0).Add(time.Duration(seconds) * time.Second) }
	run := &history.History{
		Faults: []*history.Fault{{Kind: "stop-mount", Target: "east-0", Start: toTime(49), Injected: toTime(52), End: toTime(54)}},
		Sessions: []*history.Session{
			{Mount: "east-0", End: toTime(52)}, {Mount: "east-0", Start: toTime(53), End: toTime(90)}, {Mount: "east-1", End: toTime(90)},
		},
	}
	for _, mount := range []string{"east-0", "east-1"} {
		for _, start := range []history.Time{toTime(50), toTime(89)} {
			run.Operations = append(run.Operations, &operation{Mount: mount, Kind: history.Create, Outcome: history.Completed, Start: start, End: start})
		}
	}
	periods := listLivePeriods(run)
	require.Equal(t, []history.Time{toTime(49), toTime(89), toTime(89)}, []history.Time{periods[0].End, periods[1].End, periods[2].End})
}

func TestFailedWriteExcusesOnlyARecentEIOOnItsMount(t *testing.T) {
	run := &history.History{Operations: []*operation{
		{Mount: "east-0", Workload: history.Ordering, Key: "busy/0", Kind: history.Write, Outcome: history.Failed},
		{Mount: "east-0", Workload: history.Publish, Key: "busy/1", Kind: history.Write, Outcome: history.Failed, StoresData: true},
		{Mount: "east-0", Workload: history.Replace, Key: "busy/1", Kind: history.Write, Outcome: history.Failed},
		{Mount: "east-0", Workload: history.Save, Key: "busy/0", Kind: history.Write, Outcome: history.Failed, StoresData: true},
	}}
	excused := operation{Mount: "east-0", Workload: history.Ordering, Key: "busy/1", Kind: history.Read, Error: "input/output error", Start: 1, End: 2}
	require.True(t, mayFollowExpiredLease(run, &excused))
	for _, change := range []func(*operation){
		func(o *operation) { o.Mount = "east-1" },
		func(o *operation) { o.Key = "quiet/1" },
		func(o *operation) { o.Key = "busy/size" },
		func(o *operation) { o.Workload = history.Ranges },
		func(o *operation) { o.Workload = history.Publish },
		func(o *operation) { o.Workload = history.Replace },
		func(o *operation) { o.Workload = history.Save },
		func(o *operation) { o.Kind = history.Stat },
		func(o *operation) { o.Error = "stale file handle" },
		func(o *operation) { o.Start, o.End = o.Start.Add(RecoveryLimit), o.End.Add(RecoveryLimit) },
	} {
		unexcused := excused
		change(&unexcused)
		require.False(t, mayFollowExpiredLease(run, &unexcused), &unexcused)
	}
}

func TestOnlyAConcurrentCreateOfAnotherMountExcusesALostCreate(t *testing.T) {
	isExcused := func(change func(lost, winner *operation)) bool {
		lost := &operation{
			Mount: "europe-0", Key: "file", Kind: history.Create, Method: history.MethodPlainPrefix + "close",
			Outcome: history.Failed, Error: "close file: input/output error", Start: 10, End: 20,
		}
		winner := &operation{Mount: "east-0", Key: "file", Kind: history.Create, Outcome: history.Completed, Start: 12, End: 14}
		change(lost, winner)
		return mayHaveLostName(&history.History{Operations: []*operation{lost, winner}}, lost)
	}
	require.True(t, isExcused(func(_, _ *operation) {}))
	for name, change := range map[string]func(lost, winner *operation){
		"failed open":      func(lost, _ *operation) { lost.Error = "open file: input/output error" },
		"another errno":    func(lost, _ *operation) { lost.Error = "close file: stale file handle" },
		"exclusive create": func(lost, _ *operation) { lost.Method = "open" },
		"same mount":       func(lost, winner *operation) { winner.Mount = lost.Mount },
		"another name":     func(_, winner *operation) { winner.Key = "other" },
		"lookup":           func(_, winner *operation) { winner.Kind = history.Stat },
		"refused create":   func(_, winner *operation) { winner.Result.Errno = "EEXIST" },
		"earlier create":   func(_, winner *operation) { winner.Start, winner.End = 1, 2 },
		"later create":     func(_, winner *operation) { winner.Start, winner.End = 21, 22 },
	} {
		require.False(t, isExcused(change), name)
	}
}
