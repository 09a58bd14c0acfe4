package client_test

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// lockIdleTime is longer than a client keeps a lock that no process holds.
const lockIdleTime = 2 * time.Second

var exclusiveLock = client.Lock{Mode: client.LockModeExclusive}

// openLocked returns the file with an exclusive lock, and the round trips between east and west that the lock took.
func (c *testClient) openLocked(name string) (file *client.File, tripCount int) {
	c.t.Helper()
	file = c.open(name, os.O_RDWR|os.O_CREATE)
	return file, countTrips(westRoundTrip, func() { require.NoError(c.t, file.Handle().SetLock(c.t.Context(), exclusiveLock, true)) })
}

func (c *testClient) countLockTrips(name string) int {
	c.t.Helper()
	file, tripCount := c.openLocked(name)
	require.NoError(c.t, file.Close())
	return tripCount
}

func (c *testClient) tryLock(name string) error {
	c.t.Helper()
	file := c.open(name, os.O_RDWR)
	defer func() { require.NoError(c.t, file.Close()) }()
	return file.Handle().SetLock(c.t.Context(), exclusiveLock, false)
}

// connectEnrolled returns a client of west that grants itself the locks of the directory "west", which has the files "a" and "b".
func connectEnrolled(t *testing.T, cluster *testcluster.Cluster) *testClient {
	west := connectClient(t, cluster, "west")
	require.NoError(t, west.MkdirAll(t.Context(), "west", 0o755))
	west.save("west/a", nil)
	west.save("west/b", nil)
	west.countLockTrips("west/a")
	time.Sleep(lockIdleTime)
	require.Zero(t, west.countLockTrips("west/a"))
	time.Sleep(lockIdleTime)
	return west
}

func TestLocksInADirectoryOfOneRegionTakeNoTrip(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		first, second := connectEnrolled(t, cluster), connectEnrolled(t, cluster)
		for _, name := range []string{"west/b", "west/new"} {
			for _, locker := range []*testClient{first, second, first} {
				require.Zero(t, locker.countLockTrips(name), name)
			}
		}
	})
}

func TestLocalLockExcludesEveryOtherClient(t *testing.T) {
	for _, region := range regionNames {
		for _, name := range []string{"a", "new"} {
			t.Run(region+"-"+name, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
					holder, other := connectEnrolled(t, cluster), connectClient(t, cluster, region)
					file, tripCount := holder.openLocked("west/" + name)
					require.Zero(t, tripCount)
					// The lock follows the file out of the delegated directory.
					require.NoError(t, holder.Rename(t.Context(), "west/"+name, "moved"))
					require.ErrorIs(t, other.tryLock("moved"), syscall.EAGAIN)
					require.NoError(t, file.Close())
					require.NoError(t, other.tryLock("moved"))
				})
			})
		}
	}
}

func TestNextHolderOfALocalLockSeesChangesOfOtherFiles(t *testing.T) {
	for _, region := range regionNames {
		t.Run(region, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				holder, other := connectEnrolled(t, cluster), connectClient(t, cluster, region)
				other.countLockTrips("west/new")
				if region != "west" {
					// The lock of another region has ended the delegation for a minute.
					time.Sleep(time.Minute)
					holder.countLockTrips("west/b")
				}
				time.Sleep(lockIdleTime)
				guarded, reader := holder.open("west/b", os.O_WRONLY), other.open("west/b", os.O_RDONLY)
				file, tripCount := holder.openLocked("west/a")
				require.Zero(t, tripCount)
				writeAll(t, guarded, []byte("buffered"))
				require.NoError(t, file.Close())

				other.countLockTrips("west/a")
				buffer := make([]byte, 8)
				_, err := reader.ReadAt(buffer, 0)
				require.NoError(t, err)
				require.Equal(t, "buffered", string(buffer))
			})
		})
	}
}

func TestDirectoryThatAnotherRegionLocksInIsNotDelegated(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
		east.countLockTrips("west/a")
		for range 3 {
			for _, locker := range []*testClient{west, east} {
				time.Sleep(lockIdleTime)
				require.Equal(t, 1, locker.countLockTrips("west/a"))
			}
		}
	})
}

// West locks each file once, so no delegation of a single file can hide that of the directory.
func TestForeignLockOfAnotherFileEndsTheDelegationOfADirectory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
		for _, name := range []string{"west/c", "west/d", "west/e"} {
			west.save(name, nil)
			east.countLockTrips("west/b")
			time.Sleep(lockIdleTime)
			require.Equal(t, 1, west.countLockTrips(name), name)
		}
	})
}

// A local lock takes no trip of its own.
func TestLocalLockSavesABufferedCreate(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
		file := west.createBuffered(west.stat("west").Inode, "new")
		tripCount := countTrips(westRoundTrip, func() { require.NoError(t, file.SetLock(t.Context(), exclusiveLock, false)) })
		require.Equal(t, 1, tripCount, "the lock must wait for the create's commit, and for nothing else")
		cluster.Kill("west")
		require.Equal(t, file.Inode(), east.stat("west/new").Inode)
	})
}

func TestLocalLockOutlastsTheReplicaThatGrantedIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, other := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
		file, _ := holder.openLocked("west/a")
		cluster.Kill("west")
		startTime := time.Now()
		require.ErrorIs(t, other.tryLock("west/a"), syscall.EAGAIN)
		require.NoError(t, other.tryLock("west/b"))
		require.Less(t, time.Since(startTime), 5*time.Second)
		writeAll(t, file, []byte("under the lock"))
		require.NoError(t, file.Close())
		other.requireContent("west/a", []byte("under the lock"))
	})
}

func TestLocalLockOfACutOffClientLastsForItsSession(t *testing.T) {
	for _, isRegionCutOff := range []bool{false, true} {
		t.Run(map[bool]string{false: "client", true: "region"}[isRegionCutOff], func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				holder, other := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
				awaited, target := other.open("west/a", os.O_RDWR), holder.host.Name
				if isRegionCutOff {
					target = "west"
				}
				file, _ := holder.openLocked("west/a")
				cluster.Partition(target)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				require.NoError(t, other.WriteFile(ctx, "west/b", []byte("another file"), 0o644))
				require.Error(t, awaited.Handle().SetLock(ctx, exclusiveLock, true))

				// A client that returns in time keeps its lock.
				cluster.Heal("all")
				time.Sleep(volume.SessionTerm)
				require.ErrorIs(t, other.tryLock("west/a"), syscall.EAGAIN)
				writeAll(t, file, []byte("kept"))
				require.NoError(t, file.Close())
				other.requireContent("west/a", []byte("kept"))
			})
		})
	}
}

func TestUnlockedFileOfADelegatedDirectoryWaitsOnlyForALease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		silent, other := connectEnrolled(t, cluster), connectClient(t, cluster, "west")
		file := silent.open("west/new", os.O_WRONLY|os.O_CREATE)
		require.NoError(t, file.Sync())
		writeAll(t, file, []byte("unsaved"))
		time.Sleep(100 * time.Millisecond)
		cluster.Partition(silent.host.Name)
		startTime := time.Now()
		other.save("west/new", []byte("later"))
		require.Less(t, time.Since(startTime), 5*time.Second)
		cluster.Heal("all")
		require.ErrorIs(t, file.Close(), syscall.EIO)
	})
}

func TestSilentHolderOfALocalLockDelaysNoOtherFileOfAHandoff(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, waiter, other := connectEnrolled(t, cluster), connectEnrolled(t, cluster), connectClient(t, cluster, "east")
		directory, awaited := other.stat("west").Inode, waiter.open("west/a", os.O_RDWR)
		file, _ := holder.openLocked("west/a")
		cluster.Partition(holder.host.Name)
		startTime, lockResult := time.Now(), make(chan error, 1)
		go func() { lockResult <- awaited.Handle().SetLock(t.Context(), exclusiveLock, true) }()
		time.Sleep(100 * time.Millisecond)
		go func() { assert.NoError(t, assignRegion(t, cluster, directory, 0)) }()
		time.Sleep(500 * time.Millisecond)
		other.save("west/b", []byte("another file"))
		require.Less(t, time.Since(startTime), 5*time.Second)

		cluster.Heal("all")
		time.Sleep(volume.SessionTerm)
		require.Empty(t, lockResult, "two clients have the lock")
		writeAll(t, file, []byte("kept"))
		require.NoError(t, file.Close())
		require.NoError(t, <-lockResult)
		waiter.requireContent("west/a", []byte("kept"))
	})
}

func TestLocalLockIsLostWithItsSession(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, other := connectEnrolled(t, cluster), connectEnrolled(t, cluster)
		file, _ := holder.openLocked("west/a")
		cluster.Partition(holder.host.Name)
		startTime := time.Now()
		require.Zero(t, other.countLockTrips("west/b"))
		other.countLockTrips("west/a")
		require.Greater(t, time.Since(startTime), volume.SessionTerm/2)

		cluster.Heal("all")
		waitUntil(t, "the next session", func() bool { return holder.getMetric("kivo_client_sessions_opened_total") == 2 })
		time.Sleep(time.Second)
		_, err := file.Write([]byte("late"))
		require.ErrorIs(t, err, syscall.EIO)
		require.ErrorIs(t, file.Handle().SetLock(t.Context(), client.Lock{}, false), syscall.EIO)
		holder.save("west/a", []byte("after the unlock"))
	})
}

func TestLockAfterAnotherRegionWaitsForNoTransferOfTheWriteRight(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		europe, west := connectClient(t, cluster, "europe"), connectClient(t, cluster, "west")
		connectClient(t, cluster, "east").save("file", nil)
		for range 3 {
			europe.countLockTrips("file")
			time.Sleep(lockIdleTime)
			require.Equal(t, 1, west.countLockTrips("file"))
			time.Sleep(lockIdleTime)
		}
	})
}

func TestListLockRangesReportsTheLocksOfOneOwner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, ctx := connectClient(t, cluster, "east"), t.Context()
		east.save("file", nil)
		handle, _, err := east.Inodes().Open(ctx, east.stat("file").Inode, syscall.O_RDWR)
		require.NoError(t, err)
		defer handle.Release()
		for _, kind := range []client.LockKind{client.LockKindFlock, client.LockKindRecord} {
			lock := client.Lock{Kind: kind, Owner: 1, Mode: client.LockModeExclusive, End: client.LockToEnd}
			require.NoError(t, handle.SetLock(ctx, lock, true))
			require.Equal(t, []client.Lock{lock}, handle.ListLockRanges(lock))
			require.Empty(t, handle.ListLockRanges(client.Lock{Kind: kind, Owner: 2}))

			lock.Mode = client.LockModeUnlock
			require.NoError(t, handle.SetLock(ctx, lock, true))
			require.Empty(t, handle.ListLockRanges(lock))
		}
	})
}

func TestCloseOfALockedFileWaitsForNoLaterSave(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectEnrolled(t, cluster)
		locked, _ := west.openLocked("west/a")
		other := west.open("west/b", os.O_WRONLY)
		_, err := locked.Write([]byte("guarded"))
		require.NoError(t, err)
		saved := make(chan error, 1)
		time.AfterFunc(westRoundTrip*3/4, func() {
			_, err := other.Write([]byte("later"))
			saved <- errors.Join(err, other.Close())
		})
		start := time.Now()
		require.NoError(t, locked.Close())
		require.InDelta(t, westRoundTrip, time.Since(start), float64(westRoundTrip/4))
		require.NoError(t, <-saved)
	})
}
