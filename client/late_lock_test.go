package client_test

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// countLockOperations returns the lock operations that the node has answered. Each was a log entry.
func countLockOperations(t *testing.T, cluster *testcluster.Cluster, node string) (count int) {
	families, err := cluster.Metrics(node).Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "kivo_shard_request_duration_seconds" && metric.GetLabel()[0].GetValue() == "lock" {
				count += int(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return count
}

// saveNumberedFiles returns the names of fileCount new files in the directory "west".
func (c *testClient) saveNumberedFiles(fileCount int) (names []string) {
	var saves sync.WaitGroup
	for index := range fileCount {
		name := fmt.Sprint("west/", index)
		names = append(names, name)
		saves.Go(func() { assert.NoError(c.t, c.WriteFile(c.t.Context(), name, []byte{0}, 0o644)) })
	}
	saves.Wait()
	return names
}

// exhaustClaimsByAge holds more locks than west's replica has claimed within the next 20 s.
func (c *testClient) exhaustClaimsByAge() {
	for _, name := range c.saveNumberedFiles(320) {
		c.openLocked(name)
	}
	time.Sleep(time.Second)
}

// runLateLockedUpdates has each of lockerCount clients increment 600 files under locks, and returns the number of lock operations.
// A backlog delays the read under each lock. The sleep has the same effect on the locks. If isOverlapping is set, the locks have waiters.
func runLateLockedUpdates(t *testing.T, cluster *testcluster.Cluster, lockerCount int, isOverlapping bool) (operationCount int) {
	const fileCount, delay = 600, time.Second
	var lockers []*testClient
	for range lockerCount {
		lockers = append(lockers, connectEnrolled(t, cluster))
	}
	names := lockers[0].saveNumberedFiles(fileCount)
	startCount := countLockOperations(t, cluster, "west")
	var updates sync.WaitGroup
	for _, locker := range lockers {
		for _, name := range names {
			file := locker.open(name, os.O_RDWR)
			updates.Go(func() {
				assert.NoError(t, file.Handle().SetLock(t.Context(), exclusiveLock, true))
				content := make([]byte, 1)
				_, readError := file.ReadAt(content, 0)
				time.Sleep(delay)
				_, writeError := file.WriteAt([]byte{content[0] + 1}, 0)
				assert.Equal(t, []error{nil, nil, nil}, []error{readError, writeError, file.Close()})
			})
		}
		if isOverlapping {
			time.Sleep(3 * delay / 5)
		} else {
			updates.Wait()
		}
	}
	updates.Wait()
	time.Sleep(2 * lockIdleTime)
	operationCount = countLockOperations(t, cluster, "west") - startCount
	t.Logf("%d lock operations for %d updates", operationCount, lockerCount*fileCount)
	for _, name := range names {
		lockers[0].requireContent(name, []byte{byte(lockerCount)})
	}
	return operationCount
}

func TestLateLockedUpdatesAddLockEntriesAtAFixedRate(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const lockerCount = 3
		// At most 150 files are claimed in this time. Each of their updates then takes two operations.
		require.Less(t, runLateLockedUpdates(t, cluster, lockerCount, false), 150*lockerCount*2)
	})
}

// A lock with a waiter needs the log, so these operations have no fixed rate.
func TestOverlappingLateLockedUpdatesAreAllKept(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) { runLateLockedUpdates(t, cluster, 3, true) })
}

func TestOldUnclaimedLockDelaysOnlyConflictingWaiters(t *testing.T) {
	for name, check := range map[string]func(*testing.T, *testClient, *testClient){
		"non-blocking lock": func(t *testing.T, west, _ *testClient) { require.ErrorIs(t, west.tryLock("west/a"), syscall.EAGAIN) },
		"write":             func(_ *testing.T, west, _ *testClient) { west.save("west/a", []byte("unlocked")) },
		"foreign lock":      func(t *testing.T, _, east *testClient) { require.ErrorIs(t, east.tryLock("west/a"), syscall.EAGAIN) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				holder, waiter, west, east := connectEnrolled(t, cluster), connectEnrolled(t, cluster), connectEnrolled(t, cluster), connectClient(t, cluster, "east")
				holder.exhaustClaimsByAge()
				file, _ := holder.openLocked("west/a")
				awaited, lockResult := waiter.open("west/a", os.O_RDWR), make(chan error, 1)
				time.Sleep(time.Second)
				go func() { lockResult <- awaited.Handle().SetLock(t.Context(), exclusiveLock, true) }()
				time.Sleep(time.Millisecond)
				startTime := time.Now()
				check(t, west, east)
				require.Less(t, time.Since(startTime), 2*time.Second)
				require.Empty(t, lockResult, "two clients have the lock")
				require.NoError(t, file.Close())
				require.NoError(t, <-lockResult)
			})
		})
	}
}

// The log has only a marker of the lock when its holder is cut off. In each case another generation then gets the directory's delegation.
func TestLockWithAMarkerIsReclaimedUnlessTaken(t *testing.T) {
	sharedLock := client.Lock{Mode: client.LockModeShared}
	for name, test := range map[string]struct {
		isRegionCutOff, isLost bool
		lock                   client.Lock
		rivalPath              string
	}{
		"region, other file":  {isRegionCutOff: true, lock: exclusiveLock, rivalPath: "west/b"},
		"region, shared":      {isRegionCutOff: true, lock: sharedLock, rivalPath: "west/a"},
		"region, taken":       {isRegionCutOff: true, lock: exclusiveLock, rivalPath: "west/a", isLost: true},
		"restart, other file": {lock: exclusiveLock, rivalPath: "west/b"},
		"restart, taken":      {lock: exclusiveLock, rivalPath: "west/a", isLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				holder, east := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
				holder.exhaustClaimsByAge()
				file := holder.open("west/a", os.O_RDWR)
				require.NoError(t, file.Handle().SetLock(t.Context(), test.lock, true))
				time.Sleep(time.Second)
				cluster.Partition(map[bool]string{false: holder.host.Name, true: "west"}[test.isRegionCutOff])
				time.Sleep(2 * volume.SessionTerm)
				rival := east
				if !test.isRegionCutOff {
					cluster.Kill("west")
					cluster.Start("west")
					time.Sleep(2 * volume.SessionTerm)
					rival = connectClient(t, cluster, "west")
				}
				rival.countLockTrips("west/b")
				time.Sleep(lockIdleTime)
				require.Zero(t, rival.countLockTrips("west/b"), "the rival's replica is not the delegate")
				rivalFile := rival.open(test.rivalPath, os.O_RDWR)
				require.NoError(t, rivalFile.Handle().SetLock(t.Context(), test.lock, true))
				require.NoError(t, rivalFile.Close())
				time.Sleep(lockIdleTime)

				cluster.Heal("all")
				waitUntil(t, "the next session", func() bool { return holder.getMetric("kivo_client_sessions_opened_total") == 2 })
				time.Sleep(volume.SessionTerm)
				if test.isLost {
					require.ErrorIs(t, file.Handle().SetLock(t.Context(), client.Lock{}, false), syscall.EIO)
				} else {
					require.ErrorIs(t, east.tryLock("west/a"), syscall.EAGAIN)
					require.NoError(t, file.Handle().SetLock(t.Context(), client.Lock{}, false))
				}
				require.NoError(t, east.tryLock("west/a"))
			})
		})
	}
}

// Each file is locked once, so no delegation of a single file can hide that of the directory.
func TestDirectoryStaysDelegatedThroughFailoverAndFailback(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		lockers := []*testClient{connectEnrolled(t, cluster), connectEnrolled(t, cluster), connectEnrolled(t, cluster)}
		names := lockers[0].saveNumberedFiles(200)
		lockFiles := func(count int) {
			for index, name := range names[:count] {
				lockers[index%len(lockers)].countLockTrips(name)
				time.Sleep(200 * time.Millisecond)
			}
			names = names[count:]
		}
		for _, step := range []struct {
			injectFault func(string)
			node        string
		}{{cluster.Kill, "east"}, {cluster.Start, "west"}} {
			step.injectFault("west")
			lockFiles(60)
			startCount := countLockOperations(t, cluster, step.node)
			lockFiles(20)
			require.Equal(t, startCount, countLockOperations(t, cluster, step.node), step.node)
		}
	})
}
