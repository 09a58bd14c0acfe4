package mount

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

func TestInterruptCause(t *testing.T) {
	for _, class := range []operationClass{classMutation, classQuery} {
		for signal := unix.SIGHUP; signal <= 64; signal++ {
			caller := threadStatus(fmt.Sprintf("Name:\tx\nSigPnd:\t%x\nShdPnd:\t0\nSigBlk:\t0\n", uint64(1)<<(signal-1)))
			if signal == unix.SIGKILL {
				assert.Equal(t, errCallerKilled, getInterruptCause(class, caller, 0))
				assert.NotErrorIs(t, getInterruptCause(class, caller, 0), client.ErrAbandoned, "a sent change must be decided")
			} else {
				assert.NoError(t, getInterruptCause(class, caller, time.Hour), signal)
			}
		}
		assert.NoError(t, getInterruptCause(class, "", 30*time.Second), "a hidden caller during a failover")
	}
	assert.NoError(t, getInterruptCause(classMutation, "", time.Hour))
	assert.Equal(t, context.Canceled, getInterruptCause(classQuery, "", hiddenCallerTimeout))
}

func TestThreadStatus(t *testing.T) {
	status := threadStatus("Name:\tx\nGroups:\t4 27 \nSigPnd:\t0000000000000101\nShdPnd:\t0000000000000006\nSigBlk:\t0000000000000003\n")
	pending, err := status.getPendingSignals()
	require.NoError(t, err)
	assert.Equal(t, signalSet(0x104), pending)
	assert.Equal(t, []uint32{4, 27}, status.getGroups())

	_, err = readThreadStatus(uint32(unix.Gettid())).getPendingSignals()
	require.NoError(t, err)
	_, err = readThreadStatus(0).getPendingSignals()
	assert.ErrorContains(t, err, "SigPnd")
}

func FuzzThreadStatus(f *testing.F) {
	f.Add("Name:\tx\nGroups:\t4\nSigPnd:\t1\nShdPnd:\t2\nSigBlk:\tffffffffffffffff\n")
	f.Fuzz(func(t *testing.T, content string) {
		status := threadStatus(content)
		if pending, err := status.getPendingSignals(); err != nil {
			assert.Zero(t, pending)
		}
		assert.LessOrEqual(t, len(status.getGroups()), len(content))
	})
}
