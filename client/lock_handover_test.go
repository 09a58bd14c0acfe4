package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

// The return of a lock reaches the waiter through the hub. A confirmation of the write right would follow its commit in europe.
func TestHandoverOfAnOpenFileWaitsForNoRecallOfItsWriteLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		connectClient(t, cluster, "east").save("counter", nil)
		europe, west := connectClient(t, cluster, "europe"), connectClient(t, cluster, "west")
		held, _ := europe.openLocked("counter")
		awaited, lockTimes := west.open("counter", os.O_RDWR), make(chan time.Time, 1)
		go func() {
			assert.NoError(t, awaited.Handle().SetLock(t.Context(), exclusiveLock, true))
			lockTimes <- time.Now()
		}()
		time.Sleep(500 * time.Millisecond)
		writeAll(t, held, []byte("europe"))
		require.NoError(t, held.Handle().SetLock(t.Context(), client.Lock{}, false))
		unlockTime := time.Now()
		require.Less(t, (<-lockTimes).Sub(unlockTime), europeRoundTrip)
		west.requireContent("counter", []byte("europe"))
	})
}
