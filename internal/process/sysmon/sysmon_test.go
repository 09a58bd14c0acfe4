package sysmon

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheMonitorKeepsItsSlack(t *testing.T) {
	const slack = 3 * time.Millisecond
	err := SetTimerSlack(slack)
	if errors.Is(err, os.ErrPermission) {
		t.Skip("needs CAP_SYS_NICE")
	}
	require.NoError(t, err)
	threads, err := listThreads()
	require.NoError(t, err)
	require.NoError(t, setThreadSlack(threads[2], slack))
	require.NoError(t, ResetOtherThreads())
	for index, expected := range []time.Duration{slack, DefaultSlack} {
		content, err := os.ReadFile("/proc/" + threads[1+index] + "/timerslack_ns")
		require.NoError(t, err)
		require.Equal(t, strconv.FormatInt(expected.Nanoseconds(), 10), strings.TrimSpace(string(content)))
	}
}
