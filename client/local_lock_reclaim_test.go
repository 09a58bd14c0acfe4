package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// The holder is cut off before it can claim its lock. A rival may lock a file after its session has ended.
func TestUnclaimedLockIsReclaimedUnlessTaken(t *testing.T) {
	for name, test := range map[string]struct {
		isRegionCutOff         bool
		rivalRegion, rivalPath string
		isLost                 bool
	}{
		"client":                       {},
		"client, local other file":     {rivalRegion: "west", rivalPath: "west/b"},
		"client, foreign other file":   {rivalRegion: "east", rivalPath: "west/b"},
		"client, taken locally":        {rivalRegion: "west", rivalPath: "west/a", isLost: true},
		"client, taken through a log":  {rivalRegion: "east", rivalPath: "west/a", isLost: true},
		"region":                       {isRegionCutOff: true},
		"region, taken by a successor": {isRegionCutOff: true, rivalRegion: "east", rivalPath: "west/a", isLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				holder, east := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
				rival := map[string]*testClient{"west": connectEnrolled(t, cluster), "east": east}[test.rivalRegion]
				file, tripCount := holder.openLocked("west/a")
				require.Zero(t, tripCount)
				cluster.Partition(map[bool]string{false: holder.host.Name, true: "west"}[test.isRegionCutOff])
				time.Sleep(2 * volume.SessionTerm)
				if rival != nil {
					rival.countLockTrips(test.rivalPath)
					time.Sleep(lockIdleTime)
				}

				cluster.Heal("all")
				waitUntil(t, "the next session", func() bool { return holder.getMetric("kivo_client_sessions_opened_total") == 2 })
				time.Sleep(volume.SessionTerm)
				if test.isLost {
					require.ErrorIs(t, file.Handle().SetLock(t.Context(), client.Lock{}, false), syscall.EIO)
				} else {
					require.ErrorIs(t, east.tryLock("west/a"), syscall.EAGAIN)
					writeAll(t, file, []byte("kept"))
					require.NoError(t, file.Handle().SetLock(t.Context(), client.Lock{}, false))
					east.requireContent("west/a", []byte("kept"))
				}
				require.NoError(t, east.tryLock("west/a"))
			})
		})
	}
}
