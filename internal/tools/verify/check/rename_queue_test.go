package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func newRename(start, end float64, options ...option) *operation {
	o := newOperation(history.Move, start, end, options...)
	o.Result.Renames = []history.Rename{{Start: o.Start, End: o.End, IsSuccessful: o.IsSuccessful()}}
	return o
}

func TestRenameIsStalledUnlessItsQueueAdvances(t *testing.T) {
	lateRename := newRename(45, 50)
	lateRename.Start = getTime(10)
	for name, test := range map[string]struct {
		operations             operations
		expectedViolationCount int
	}{
		"alone":                       {operations{newRename(10, 41)}, 1},
		"behind one":                  {operations{newRename(9, 25), newRename(10, 50)}, 0},
		"behind a stalled holder":     {operations{newRename(9, 41), newRename(10, 42)}, 2},
		"stalled as the holder":       {operations{newRename(9, 11), newRename(10, 42)}, 1},
		"behind another mount":        {operations{newRename(9, 25, markWest), newRename(10, 50)}, 1},
		"behind an errno":             {operations{newRename(9, 25, withErrno("ENOENT")), newRename(10, 50)}, 1},
		"behind another call":         {operations{newWrite(9, 25, 1), newRename(10, 50)}, 1},
		"another call behind one":     {operations{newRename(9, 25), newWrite(10, 50, 1)}, 1},
		"stalled before its rename":   {operations{newRename(9, 25), lateRename}, 1},
		"passed by later renames":     {operations{newRename(10, 50), newRename(11, 25), newRename(24, 49)}, 1},
		"queued again for its retry":  {operations{newRename(9, 25), newRename(10, 70), newRename(24, 45)}, 0},
		"queued for a third time":     {operations{newRename(9, 25), newRename(10, 90), newRename(24, 45), newRename(44, 65)}, 1},
		"behind one that never ended": {operations{newOperation(history.Move, 9, 0, markPending), newRename(10, 50)}, 2},
	} {
		require.Equal(t, test.expectedViolationCount, evaluateCheck(t, "availability", nil, test.operations).ViolationCount, name)
	}
}
