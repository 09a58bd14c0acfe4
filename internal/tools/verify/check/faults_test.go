package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func TestOnlyTheCurrentPermissionsMayBeSetWithoutAQuorum(t *testing.T) {
	newChange := func(start float64, value history.Value) *operation {
		return newWrite(start, start+1, value, func(o *operation) { o.Workload = history.Permissions })
	}
	run := &history.History{Operations: []*operation{newChange(1, 0o600), newChange(3, 0o644)}}
	require.True(t, mayKeepPermissions(run, newChange(12, 0o644)))
	require.False(t, mayKeepPermissions(run, newChange(12, 0o600)), "a replaced value")
	require.False(t, mayKeepPermissions(run, newChange(12, history.InitialPermissions)), "the replaced initial value")
	require.False(t, mayKeepPermissions(run, newChange(12, 0o755)), "a new value")
	require.True(t, mayKeepPermissions(&history.History{}, newChange(12, history.InitialPermissions)))
}
