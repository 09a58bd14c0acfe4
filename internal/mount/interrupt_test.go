package mount

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

func TestInterruptCause(t *testing.T) {
	for _, test := range []struct {
		class    operationClass
		signal   unix.Signal
		age      time.Duration
		expected error
	}{
		{classMutation, unix.SIGKILL, 0, client.ErrAbandoned},
		{classRepeatable, unix.SIGKILL, 0, client.ErrAbandoned},
		{classMutation, unix.SIGURG, time.Hour, nil},
		{classMutation, unix.SIGPROF, time.Hour, nil},
		{classMutation, unix.SIGALRM, time.Hour, nil},
		{classMutation, unix.SIGTERM, 0, nil},
		{classMutation, unix.SIGTERM, stallThreshold, client.ErrAbandoned},
		{classRepeatable, unix.SIGURG, time.Hour, nil},
		{classRepeatable, unix.SIGALRM, 0, nil},
		{classRepeatable, unix.SIGALRM, stallThreshold, context.Canceled},
		{classRepeatable, unix.SIGINT, stallThreshold, context.Canceled},
	} {
		assert.Equal(t, test.expected, getInterruptCause(test.class, 1<<(test.signal-1), test.age), "%+v", test)
	}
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
