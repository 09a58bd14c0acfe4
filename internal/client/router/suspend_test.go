package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/volume"
)

func TestSuspendedTimeCountsAgainstLeaseAndSession(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, lease := f.read()
		session := f.router.Session()
		time.Sleep(time.Millisecond)
		remaining := lease.Remaining()
		defer suspend.Inject(time.Second)()
		require.Equal(t, remaining-time.Second, lease.Remaining())
		defer suspend.Inject(volume.LeaseTerm)()
		require.False(t, lease.IsValid())

		time.Sleep(volume.SessionTerm)
		require.NoError(t, session.Err())
		_, lease = f.read()
		synctest.Wait()
		require.True(t, lease.IsValid())

		time.Sleep(time.Millisecond)
		defer suspend.Inject(volume.SessionTerm)()
		require.ErrorIs(t, session.Err(), ErrSessionEnded)
		time.Sleep(volume.SessionTerm)
		require.NoError(t, f.router.Session().Err())
	})
}
