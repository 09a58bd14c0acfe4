package threadinfo

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestThreadStatus(t *testing.T) {
	status := Status("Name:\tx\nGroups:\t4 27 \nSigPnd:\t0000000000000101\nShdPnd:\t0000000000000006\nSigBlk:\t0000000000000003\n")
	pending, err := status.GetPendingSignals()
	require.NoError(t, err)
	assert.Equal(t, SignalSet(0x104), pending)
	assert.Equal(t, []uint32{4, 27}, status.GetGroups())

	_, err = ReadStatus(uint32(unix.Gettid())).GetPendingSignals()
	require.NoError(t, err)
	_, err = ReadStatus(0).GetPendingSignals()
	assert.ErrorContains(t, err, "SigPnd")
}

func FuzzThreadStatus(f *testing.F) {
	f.Add("Name:\tx\nGroups:\t4\nSigPnd:\t1\nShdPnd:\t2\nSigBlk:\tffffffffffffffff\n")
	f.Fuzz(func(t *testing.T, content string) {
		status := Status(content)
		if pending, err := status.GetPendingSignals(); err != nil {
			assert.Zero(t, pending)
		}
		assert.LessOrEqual(t, len(status.GetGroups()), len(content))
	})
}
