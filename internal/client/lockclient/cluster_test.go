package lockclient_test

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/client/lockclient"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

var (
	regions       = []string{"east", "west", "europe"}
	exclusiveLock = client.Lock{Kind: client.LockKindFlock, Owner: 1, Mode: client.LockModeExclusive}
	unlock        = client.Lock{Kind: client.LockKindFlock, Owner: 1}
)

type testClient struct {
	*client.Client
	host    *testcluster.Client
	metrics *prometheus.Registry
}

func connect(t *testing.T, cluster *testcluster.Cluster, region string) testClient {
	host, metrics := cluster.NewClient(region), prometheus.NewRegistry()
	options := testclient.GetOptions(cluster, host)
	options.Registerer = metrics
	return testClient{testclient.ConnectForFaults(t, options), host, metrics}
}

func (c testClient) open(t *testing.T, name string) *client.File {
	file, err := c.OpenFile(t.Context(), name, os.O_RDWR|os.O_CREATE, 0o644)
	require.NoError(t, err)
	return file
}

func (c testClient) openLocked(t *testing.T, name string) *client.File {
	file := c.open(t, name)
	require.NoError(t, file.Handle().SetLock(t.Context(), exclusiveLock, true))
	return file
}

func (c testClient) getMetric(t *testing.T, name string) float64 {
	families, err := c.metrics.Gather()
	assert.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	t.Errorf("metric %s does not exist", name)
	return 0
}

func (c testClient) requireContent(t *testing.T, name, expected string) {
	t.Helper()
	data, err := c.ReadFile(t.Context(), name)
	require.NoError(t, err)
	require.Equal(t, expected, string(data))
}

func (c testClient) waitForSecondSession(t *testing.T) {
	poll.Cluster.WaitUntil(t, "the client has a second session", func() bool {
		_, err := c.Stat(t.Context(), ".")
		return err == nil && c.getMetric(t, "kivo_client_sessions_opened_total") >= 2
	})
}

// incrementCounter leaves the save to the unlock.
func incrementCounter(ctx context.Context, file *client.File) error {
	if err := file.Handle().SetLock(ctx, exclusiveLock, true); err != nil {
		return err
	}
	buffer := make([]byte, 20)
	size, err := file.Handle().ReadAt(ctx, buffer, 0)
	if err != nil {
		return err
	}
	value, err := strconv.Atoi("0" + string(buffer[:size]))
	if err != nil {
		return err
	}
	if _, err := file.WriteAt([]byte(strconv.Itoa(value+1)), 0); err != nil {
		return err
	}
	return file.Handle().SetLock(ctx, unlock, false)
}

func TestCounterLosesNoIncrementWhileRegionsFail(t *testing.T) {
	const clientCount, incrementCount = 6, 20
	testcluster.Run(t, testcluster.Options{ShardCount: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		var clients []testClient
		for index := range clientCount {
			clients = append(clients, connect(t, cluster, regions[index%3]))
		}
		var writers sync.WaitGroup
		for _, c := range clients {
			// All clients create the file at once, so the locks must follow the binding of the creates.
			writers.Go(func() {
				file, err := c.OpenFile(t.Context(), "counter", os.O_RDWR|os.O_CREATE, 0o644)
				for index := 0; index < incrementCount && err == nil; index++ {
					err = incrementCounter(t.Context(), file)
				}
				assert.NoError(t, err)
			})
		}
		for _, region := range regions {
			time.Sleep(time.Second)
			cluster.Kill(region)
			time.Sleep(5 * time.Second)
			cluster.Start(region)
			cluster.WaitUntilHealthy()
		}
		writers.Wait()
		clients[0].requireContent(t, "counter", strconv.Itoa(clientCount*incrementCount))
	})
}

func TestCutOffHolderIsFencedInEveryFile(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, successor := connect(t, cluster, "europe"), connect(t, cluster, "west")
		require.NoError(t, holder.WriteFile(t.Context(), "guarded", []byte("initial"), 0o644))
		guarded, idle, locked := holder.open(t, "guarded"), holder.open(t, "guarded"), holder.openLocked(t, "lock")
		// The write needs a lease, and is still buffered at the partition.
		_, err := guarded.WriteAt([]byte("late bytes"), 0)
		require.NoError(t, err)
		cluster.Partition(holder.host.Name)

		taken := successor.openLocked(t, "lock")
		require.NoError(t, successor.WriteFile(t.Context(), "guarded", []byte("new"), 0o644))
		require.NoError(t, taken.Close())
		cluster.Heal("all")
		holder.waitForSecondSession(t)

		require.Equal(t, syscall.EIO, client.GetErrno(guarded.Sync()))
		_, err = idle.WriteAt([]byte("late bytes"), 0)
		require.Error(t, err)
		require.ErrorIs(t, holder.WriteFile(t.Context(), "guarded", []byte("late bytes"), 0o644), lockclient.ErrLockLost)
		require.ErrorIs(t, holder.Mkdir(t.Context(), "directory", 0o755), lockclient.ErrLockLost)
		require.ErrorIs(t, holder.Remove(t.Context(), "guarded"), lockclient.ErrLockLost)
		_, err = idle.ReadAt(make([]byte, 1), 0)
		require.ErrorIs(t, err, lockclient.ErrLockLost)
		require.NoError(t, successor.WriteFile(t.Context(), "unrelated", []byte("new"), 0o644))
		holder.requireContent(t, "unrelated", "new")

		require.ErrorIs(t, locked.Close(), lockclient.ErrLockLost)
		holder.requireContent(t, "guarded", "new")
		require.NoError(t, holder.WriteFile(t.Context(), "other", []byte("data"), 0o644))
		successor.requireContent(t, "guarded", "new")
	})
}

func TestRecordLocksFollowPOSIXRules(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		west, europe := connect(t, cluster, "west"), connect(t, cluster, "europe")
		local := west.open(t, "file").Handle()
		held := client.Lock{Kind: client.LockKindRecord, Owner: 1, Mode: client.LockModeExclusive, Start: 10, End: 19}
		require.NoError(t, local.SetLock(t.Context(), held, false))
		remote := europe.openLocked(t, "file").Handle() // flock is independent.

		everything := client.Lock{Kind: client.LockKindRecord, Owner: 1, Mode: client.LockModeShared, End: client.LockToEnd}
		conflict, err := remote.GetLock(t.Context(), everything)
		require.NoError(t, err)
		require.Equal(t, client.Lock{Kind: client.LockKindRecord, Mode: client.LockModeExclusive, Start: 10, End: 19}, conflict)
		require.ErrorIs(t, remote.SetLock(t.Context(), everything, false), syscall.EAGAIN)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, syscall.EINTR, client.GetErrno(remote.SetLock(ctx, everything, true)))

		require.NoError(t, local.WriteAt(t.Context(), []byte("saved"), 0))
		held.Mode = client.LockModeShared
		require.NoError(t, local.SetLock(t.Context(), held, false))
		require.NoError(t, remote.SetLock(t.Context(), everything, false))
		europe.requireContent(t, "file", "saved")

		readOnly, err := west.Open(t.Context(), "file")
		require.NoError(t, err)
		require.NoError(t, readOnly.Handle().ReleaseOwnerLocks(t.Context(), 1))
		everything.Mode = client.LockModeExclusive
		require.NoError(t, remote.SetLock(t.Context(), everything, false))
		require.ErrorIs(t, readOnly.Handle().SetLock(t.Context(), everything, false), syscall.EBADF)
		require.ErrorIs(t, local.SetLock(t.Context(), client.Lock{Kind: client.LockKindRecord, Start: 2, End: 1}, false), syscall.EINVAL)

		require.NoError(t, europe.Close(t.Context()))
		require.NoError(t, local.SetLock(t.Context(), exclusiveLock, false), "a closed client keeps no lock")
	})
}

// storm is a region's clients, which cache files and hold locks, and a client in another region.
type storm struct {
	clients  []testClient
	observer testClient
}

const (
	stormClientCount = 12
	cachedFileCount  = 100
)

func getCachedName(index int) string { return fmt.Sprintf("cached/%d", index) }

func startStorm(t *testing.T, cluster *testcluster.Cluster, region string) storm {
	created := storm{observer: connect(t, cluster, "west")}
	require.NoError(t, created.observer.Mkdir(t.Context(), "cached", 0o755))
	var writers sync.WaitGroup
	for index := range cachedFileCount {
		writers.Go(func() {
			assert.NoError(t, created.observer.WriteFile(t.Context(), getCachedName(index), []byte("old"), 0o644))
		})
	}
	writers.Wait()
	for index := range stormClientCount {
		created.clients = append(created.clients, connect(t, cluster, region))
		created.clients[index].openLocked(t, fmt.Sprint("lock-", index))
	}
	created.runOnClients(func(_ int, c testClient) { readCachedFiles(t, c, "old") })
	return created
}

func (storm storm) runOnClients(run func(index int, c testClient)) {
	var runs sync.WaitGroup
	for index, c := range storm.clients {
		runs.Go(func() { run(index, c) })
	}
	runs.Wait()
}

// readCachedFiles expects firstContent in the first file, and the others unchanged.
func readCachedFiles(t *testing.T, c testClient, firstContent string) {
	for index, expected := 0, firstContent; index < cachedFileCount; index, expected = index+1, "old" {
		data, err := c.ReadFile(t.Context(), getCachedName(index))
		assert.NoError(t, err)
		assert.Equal(t, expected, string(data))
	}
}

func (storm storm) assertLocksAreHeld(t *testing.T) {
	storm.runOnClients(func(index int, c testClient) {
		assert.NoError(t, c.WriteFile(t.Context(), fmt.Sprint("check-", index), nil, 0o644), "a lost lock blocks writes")
		file, err := storm.observer.Open(t.Context(), fmt.Sprint("lock-", index))
		if assert.NoError(t, err) {
			assert.ErrorIs(t, file.Handle().SetLock(t.Context(), exclusiveLock, false), syscall.EAGAIN)
		}
	})
}

func TestReconnectStormFailsNoCallAndLosesNoLock(t *testing.T) {
	const maxRevalidationRequestCount = 10
	for _, region := range []string{"east", "europe"} {
		t.Run(region, func(t *testing.T) {
			testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				storm := startStorm(t, cluster, region)
				var workers sync.WaitGroup
				isOverwritten := make(chan struct{})
				// Half of the clients save through the failure. The others only read, so all their requests are revalidation.
				workers.Go(func() {
					storm.runOnClients(func(index int, c testClient) {
						requestCount := c.getMetric(t, "kivo_client_metadata_requests_total")
						isSaver := index%2 == 0
						for save := 0; isSaver && save < 10; save++ {
							assert.NoError(t, c.WriteFile(t.Context(), fmt.Sprintf("save-%d-%d", index, save), make([]byte, 10000), 0o644))
						}
						<-isOverwritten
						readCachedFiles(t, c, "new")
						if !isSaver {
							assert.LessOrEqual(t, c.getMetric(t, "kivo_client_metadata_requests_total")-requestCount, float64(maxRevalidationRequestCount))
						}
					})
				})
				time.Sleep(200 * time.Millisecond)
				cluster.LosePower(region)
				assert.NoError(t, storm.observer.WriteFile(t.Context(), getCachedName(0), []byte("new"), 0o644))
				close(isOverwritten)
				workers.Wait()
				time.Sleep(volume.SessionTerm)
				storm.assertLocksAreHeld(t)

				cluster.Start(region)
				for _, c := range storm.clients {
					poll.Cluster.WaitUntil(t, "the client uses no remote shard", func() bool { return c.getMetric(t, "kivo_client_remote_shards") == 0 })
					require.EqualValues(t, 1, c.getMetric(t, "kivo_client_sessions_opened_total"))
				}
				storm.assertLocksAreHeld(t)
			})
		})
	}
}

func TestCutOffRegionReclaimsItsLocks(t *testing.T) {
	for _, region := range []string{"east", "europe"} {
		t.Run(region, func(t *testing.T) {
			testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				storm := startStorm(t, cluster, region)
				cluster.Partition(region)
				require.NoError(t, storm.observer.WriteFile(t.Context(), getCachedName(0), []byte("new"), 0o644))
				storm.runOnClients(func(_ int, c testClient) {
					_, err := c.ReadFile(t.Context(), getCachedName(0))
					assert.Equal(t, syscall.EIO, client.GetErrno(err))
				})
				time.Sleep(volume.SessionTerm)
				cluster.Heal(region)
				for _, c := range storm.clients {
					c.waitForSecondSession(t)
				}
				storm.runOnClients(func(_ int, c testClient) { readCachedFiles(t, c, "new") })
				storm.assertLocksAreHeld(t)
			})
		})
	}
}
