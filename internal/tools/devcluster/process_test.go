package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUninterruptibleThreadDoesNotDelayAPause(t *testing.T) {
	for states, expected := range map[string]bool{"TT": true, "TDT": true, "DT": true, "": false, "DD": false, "TRT": false, "TS": false} {
		require.Equal(t, expected, isGroupStopped(states), states)
	}
}
