package mount

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

func TestOnlyAKillEndsACall(t *testing.T) {
	for signal := unix.SIGHUP; signal <= 64; signal++ {
		caller := threadinfo.Status(fmt.Sprintf("Name:\tx\nSigPnd:\t%x\nShdPnd:\t0\nSigBlk:\t0\n", uint64(1)<<(signal-1)))
		assert.Equal(t, signal == unix.SIGKILL, isKilled(caller), signal)
	}
	assert.False(t, isKilled(""), "a hidden caller")
	assert.NotErrorIs(t, errCallerKilled, client.ErrAbandoned, "a sent change must be decided")
}
