package client_test

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// delegateFiles returns a client of each region. Each has locked "shared/REGION" twice, in a directory that east owns.
func delegateFiles(t *testing.T, cluster *testcluster.Cluster) map[string]*testClient {
	clients := map[string]*testClient{}
	for _, region := range regionNames {
		clients[region] = connectClient(t, cluster, region)
		require.NoError(t, clients[region].MkdirAll(t.Context(), "shared", 0o755))
	}
	for range 3 {
		for _, region := range regionNames {
			clients[region].countLockTrips("shared/" + region)
		}
		time.Sleep(lockIdleTime)
	}
	return clients
}

func TestLockedUpdateOfAFileThatStaysInOneRegionTakesOneTrip(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := delegateFiles(t, cluster)
		for region, roundTrip := range map[string]time.Duration{"east": westRoundTrip, "west": westRoundTrip, "europe": europeRoundTrip} {
			file, tripCount := clients[region].openLocked("shared/" + region)
			require.Zero(t, tripCount, region)
			require.Equal(t, 1, countTrips(roundTrip, func() {
				writeAll(t, file, []byte(region))
				require.NoError(t, file.Close())
			}), region)
		}
	})
}

func TestLockOfADelegatedFileExcludesEveryOtherClient(t *testing.T) {
	for _, region := range regionNames {
		t.Run(region, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				clients, other := delegateFiles(t, cluster), connectClient(t, cluster, region)
				file, tripCount := clients["europe"].openLocked("shared/europe")
				require.Zero(t, tripCount)
				writeAll(t, file, []byte("guarded"))
				require.ErrorIs(t, other.tryLock("shared/europe"), syscall.EAGAIN)
				require.NoError(t, file.Close())
				require.NoError(t, other.tryLock("shared/europe"))
				other.requireContent("shared/europe", []byte("guarded"))
				require.Zero(t, clients["west"].countLockTrips("shared/west"), "the contention has ended the delegation of another file")
			})
		})
	}
}

func TestFileThatWasLockedOnceOrByAnotherRegionIsNotDelegated(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := delegateFiles(t, cluster)
		for _, region := range []string{"west", "east", "west", "west", "west", "east"} {
			require.Equal(t, 1, clients[region].countLockTrips("shared/contended"), region)
			time.Sleep(lockIdleTime)
		}
		time.Sleep(time.Minute)
		// The first lock of east has the directory delegated, and that of west ends this.
		for range 2 {
			clients["west"].countLockTrips("shared/contended")
			time.Sleep(lockIdleTime)
		}
		require.Zero(t, clients["west"].countLockTrips("shared/contended"))
	})
}

func TestDelegationOfAFileOutranksALaterOneOfItsDirectory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := delegateFiles(t, cluster)
		east, west := clients["east"], clients["west"]
		// Local locks keep the file delegated while the cool-down of the directory ends.
		for range 4 {
			time.Sleep(20 * time.Second)
			require.Zero(t, west.countLockTrips("shared/west"))
		}
		east.countLockTrips("shared/first")
		require.Zero(t, east.countLockTrips("shared/second"), "the directory is not delegated")
		time.Sleep(lockIdleTime)
		file, tripCount := west.openLocked("shared/west")
		require.Zero(t, tripCount)
		require.ErrorIs(t, east.tryLock("shared/west"), syscall.EAGAIN)
		require.NoError(t, file.Close())
	})
}

func TestLockOfADelegatedFileOutlastsTheFailureOfItsRegion(t *testing.T) {
	faults := map[string]func(*testcluster.Cluster, string){"partition": (*testcluster.Cluster).Partition, "kill": (*testcluster.Cluster).Kill}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				clients := delegateFiles(t, cluster)
				east := clients["east"]
				awaited := east.open("shared/west", os.O_RDWR)
				file, tripCount := clients["west"].openLocked("shared/west")
				require.Zero(t, tripCount)
				injectFault(cluster, "west")
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				require.NoError(t, east.open("shared/other", os.O_RDWR|os.O_CREATE).Handle().SetLock(ctx, exclusiveLock, true))
				require.Error(t, awaited.Handle().SetLock(ctx, exclusiveLock, true))
				cluster.Heal("all")
				time.Sleep(volume.SessionTerm)
				require.ErrorIs(t, east.tryLock("shared/west"), syscall.EAGAIN)
				writeAll(t, file, []byte("kept"))
				require.NoError(t, file.Close())
				require.NoError(t, east.tryLock("shared/west"))
				east.requireContent("shared/west", []byte("kept"))
			})
		})
	}
}
