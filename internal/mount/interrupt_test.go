package mount

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

func TestInterruptCause(t *testing.T) {
	for _, class := range []fusedev.OperationClass{fusedev.ClassMutation, fusedev.ClassQuery} {
		for signal := unix.SIGHUP; signal <= 64; signal++ {
			caller := threadinfo.Status(fmt.Sprintf("Name:\tx\nSigPnd:\t%x\nShdPnd:\t0\nSigBlk:\t0\n", uint64(1)<<(signal-1)))
			if signal == unix.SIGKILL {
				assert.Equal(t, errCallerKilled, getInterruptCause(class, caller, 0))
				assert.NotErrorIs(t, getInterruptCause(class, caller, 0), client.ErrAbandoned, "a sent change must be decided")
			} else {
				assert.NoError(t, getInterruptCause(class, caller, time.Hour), signal)
			}
		}
		assert.NoError(t, getInterruptCause(class, "", 30*time.Second), "a hidden caller during a failover")
	}
	assert.NoError(t, getInterruptCause(fusedev.ClassMutation, "", time.Hour))
	assert.Equal(t, context.Canceled, getInterruptCause(fusedev.ClassQuery, "", hiddenCallerTimeout))
}
