package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func TestWatchesAccountForEveryChange(t *testing.T) {
	type events = []history.WatchEvent
	newEvent := func(kind, name string, seconds float64) history.WatchEvent {
		return history.WatchEvent{Kind: kind, Name: name, Time: getTime(seconds)}
	}
	first, second := newEvent(history.EventMovedIn, "a__", 2), newEvent(history.EventMovedIn, "b__", 21)
	claim, lateGap := newEvent(history.EventMovedOut, "a__", 41), newEvent(history.EventGap, "", 50)
	for name, test := range map[string]struct {
		events         events
		violationCount int
	}{
		"every change has an event":       {events{first, second, claim}, 0},
		"a failed call has an event":      {events{first, second, claim, newEvent(history.EventMovedIn, "c__", 70)}, 0},
		"a gap covers the last changes":   {events{first, lateGap}, 0},
		"an event is missing":             {events{first, claim}, 1},
		"a gap precedes the missing one":  {events{first, newEvent(history.EventGap, "", 10), claim}, 1},
		"a gap follows a later event":     {events{first, claim, lateGap}, 1},
		"an event is repeated":            {events{first, first, second, claim}, 1},
		"an event has no operation":       {events{first, second, claim, newEvent(history.EventMovedIn, "d__", 70)}, 1},
		"a refused claim has an event":    {events{first, second, claim, newEvent(history.EventMovedOut, "b__", 70)}, 1},
		"an event precedes its operation": {events{first, newEvent(history.EventMovedIn, "b__", 19), claim}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			run := &history.History{
				Watches: []*history.Watch{{Workload: history.Spool, Directory: history.SpoolQueue, Events: test.events}},
				Operations: operations{
					newWrite(1, 2, 0xa), newWrite(20, 21, 0xb), newOperation(history.Claim, 40, 41, withValue(0xa)),
					newOperation(history.Claim, 42, 43, withValue(0xb), withErrno(errnoNotFound)), newWrite(60, 61, 0xc, markFailed),
				},
			}
			for _, o := range run.Operations {
				o.Workload = history.Spool
			}
			require.Equal(t, test.violationCount, definition{runAll: checkWatches}.evaluate(run).ViolationCount)
		})
	}
}
