package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

// A read-only session cannot enroll, so its lock must end a delegation to its own region.
func TestReadOnlyLockEndsTheDelegationOfItsRegion(t *testing.T) {
	const maxLockTripCount = 5
	delegateByPath := map[string]func(*testing.T, *testcluster.Cluster) *testClient{
		"west/a":      connectEnrolled,
		"shared/west": func(t *testing.T, cluster *testcluster.Cluster) *testClient { return delegateFiles(t, cluster)["west"] },
	}
	for path, delegate := range delegateByPath {
		for name, isHeld := range map[string]bool{"unlocked": false, "locked": true} {
			t.Run(path+"/"+name, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
					reader := connectReadOnly(t, cluster)
					writer := delegate(t, cluster)
					file := reader.open(path, os.O_RDONLY)
					trySharedLock := func() (err error) {
						start := time.Now()
						err = file.Handle().SetLock(t.Context(), client.Lock{Mode: client.LockModeShared}, false)
						require.Less(t, time.Since(start), maxLockTripCount*westRoundTrip)
						return err
					}
					if isHeld {
						locked, tripCount := writer.openLocked(path)
						require.Zero(t, tripCount)
						require.ErrorIs(t, trySharedLock(), syscall.EAGAIN)
						require.NoError(t, locked.Close())
					}
					require.NoError(t, trySharedLock())
					require.ErrorIs(t, writer.tryLock(path), syscall.EAGAIN)
					require.NoError(t, file.Close())
					require.NoError(t, writer.tryLock(path))
				})
			})
		}
	}
}
