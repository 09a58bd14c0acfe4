package client_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/volume"
)

// All durations of this file are in virtual time.
const (
	eventTimeout = 2 * time.Minute
	// idleDuration exceeds the time for which a replica holds a poll.
	idleDuration = 2 * time.Second
)

func startWatcher(t *testing.T, connection *client.Client, path, cursor string) *client.Watcher {
	t.Helper()
	watcher, err := connection.Watch(t.Context(), path, cursor)
	require.NoError(t, err)
	t.Cleanup(watcher.Close)
	return watcher
}

func receiveEvent(t *testing.T, watcher *client.Watcher, timeout time.Duration) (client.Event, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return watcher.Next(ctx)
}

func formatEvent(event client.Event) string {
	return strings.TrimSpace(fmt.Sprint(event.Kind, " ", event.Name, " ", event.OldName))
}

// requireEvents returns the cursor of each event.
func requireEvents(t *testing.T, watcher *client.Watcher, expected ...string) (cursors []string) {
	t.Helper()
	for _, text := range expected {
		event, err := receiveEvent(t, watcher, eventTimeout)
		require.NoError(t, err, "expected %q", text)
		require.Equal(t, text, formatEvent(event))
		cursors = append(cursors, event.Cursor)
	}
	return cursors
}

func requireNoEvent(t *testing.T, watcher *client.Watcher) {
	t.Helper()
	event, err := receiveEvent(t, watcher, idleDuration)
	require.ErrorIs(t, err, syscall.EINTR, "received %q", formatEvent(event))
}

func appendToFile(t *testing.T, connection *client.Client, path string) {
	t.Helper()
	file, err := connection.OpenFile(t.Context(), path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	writeAll(t, file, []byte("line\n"))
	require.NoError(t, file.Close())
}

// createWatchedDirectories returns two directories in different shards.
func createWatchedDirectories(t *testing.T, connection *client.Client) (watched, remote string) {
	watched, inode := findDirectoryInShard(t, connection, func(volume.ShardID) bool { return true })
	remote, _ = findDirectoryInShard(t, connection, func(shard volume.ShardID) bool { return shard != volume.InodeID(inode).Shard() })
	return watched, remote
}

func TestWatcherContinuesAfterEachEventInAnotherRegion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer, reader := t.Context(), connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
		require.NoError(t, writer.Mkdir(ctx, "spool", 0o755))
		writer.save("spool/old", []byte("old"))
		writer.save("spool/victim", nil)
		watcher := startWatcher(t, reader.Client, "spool", "")
		cursors := []string{watcher.GetCursor()}

		const binaryName = "\xff\n\x01"
		appendToFile(t, writer.Client, "spool/old")
		require.NoError(t, writer.Rename(ctx, "spool/old", "spool/"+binaryName))
		appendToFile(t, writer.Client, "spool/"+binaryName)
		appendToFile(t, writer.Client, "spool/victim")
		require.NoError(t, writer.Rename(ctx, "spool/"+binaryName, "spool/victim"))
		require.NoError(t, writer.Chmod(ctx, "spool/victim", 0o600))
		require.NoError(t, writer.Mkdir(ctx, "spool/nested", 0o755))
		writer.save("spool/nested/file", []byte("not covered"))
		writer.save("spool/large", generateData("large", 100<<10))
		require.NoError(t, writer.RenameWithFlags(ctx, "spool/large", "spool/victim", client.RenameExchange))
		require.NoError(t, writer.Truncate(ctx, "spool/large", 0))
		require.NoError(t, writer.Rename(ctx, "spool/large", "spool/nested/large"))
		appendToFile(t, writer.Client, "spool/nested/large")
		require.NoError(t, writer.Remove(ctx, "spool/victim"))

		expected := []string{
			"saved old", "renamed " + binaryName + " old", "saved " + binaryName, "saved victim", "renamed victim " + binaryName, "attributes victim",
			"created nested", "created large", "saved large", "moved_in large", "moved_in victim", "saved large", "moved_out large", "removed victim",
		}
		cursors = append(cursors, requireEvents(t, watcher, expected...)...)
		requireNoEvent(t, watcher)
		successor := connectClient(t, cluster, "west")
		for index, cursor := range cursors {
			resumed := startWatcher(t, successor.Client, "spool", cursor)
			requireEvents(t, resumed, expected[index:]...)
			requireNoEvent(t, resumed)
		}
	})
}

func TestWatcherReportsSavesOfFilesInOtherShards(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer, reader := t.Context(), connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		watched, remote := createWatchedDirectories(t, writer.Client)
		watcher := startWatcher(t, reader.Client, watched, "")
		writer.save(remote+"/job", []byte("job"))
		require.NoError(t, writer.Rename(ctx, remote+"/job", watched+"/job"))
		cursor := requireEvents(t, watcher, "moved_in job")[0]
		late := startWatcher(t, reader.Client, watched, "")
		appendToFile(t, writer.Client, watched+"/job")
		for _, current := range []*client.Watcher{watcher, late, startWatcher(t, reader.Client, watched, cursor)} {
			requireEvents(t, current, "saved job")
		}

		writer.save(remote+"/linked", nil)
		require.NoError(t, writer.Link(ctx, remote+"/linked", watched+"/first"))
		require.NoError(t, writer.Link(ctx, remote+"/linked", watched+"/second"))
		requireEvents(t, watcher, "created first", "created second")
		appendToFile(t, writer.Client, remote+"/linked")
		cursor = requireEvents(t, watcher, "saved first", "saved second")[0]
		requireEvents(t, startWatcher(t, reader.Client, watched, cursor), "saved first", "saved second")

		require.NoError(t, writer.Rename(ctx, watched, "renamed"))
		require.NoError(t, writer.Remove(ctx, "renamed/first"))
		require.NoError(t, writer.Remove(ctx, "renamed/second"))
		require.NoError(t, writer.Remove(ctx, "renamed/job"))
		require.NoError(t, writer.Remove(ctx, "renamed"))
		requireEvents(t, watcher, "removed first", "removed second", "removed job")
		_, err := receiveEvent(t, watcher, eventTimeout)
		require.ErrorIs(t, err, syscall.ENOENT)
	})
}

func TestEventFollowsTheRelease(t *testing.T) {
	for _, isStartedLate := range []bool{false, true} {
		t.Run(fmt.Sprint("started late ", isStartedLate), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				var isDelaying, hasStarted, hasFinished atomic.Bool
				ctx, observer := t.Context(), funcObserver{invalidate: func(client.Invalidation) {
					if isDelaying.Load() {
						hasStarted.Store(true)
						time.Sleep(time.Second)
						hasFinished.Store(true)
					}
				}}
				writer, reader := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
				holder := connectClient(t, cluster, "europe", observer.install)
				require.NoError(t, writer.Mkdir(ctx, "spool", 0o755))
				writer.save("spool/job", nil)
				waitUntil(t, "the holder caches the file", func() bool { return !holder.stat("spool/job").ValidUntil.IsZero() })
				var watcher *client.Watcher
				if !isStartedLate {
					watcher = startWatcher(t, reader.Client, "spool", "")
				}

				isDelaying.Store(true)
				returnTimes := make(chan time.Time, 1)
				go func() {
					assert.NoError(t, writer.Chmod(ctx, "spool/job", 0o600))
					returnTimes <- time.Now()
				}()
				waitUntil(t, "the holder has received the recall", hasStarted.Load)
				if isStartedLate {
					// The change has no event, so the start must wait for it.
					startWatcher(t, reader.Client, "spool", "")
					require.True(t, hasFinished.Load())
					<-returnTimes
					return
				}
				requireEvents(t, watcher, "attributes job")
				eventTime := time.Now()
				require.True(t, hasFinished.Load())
				require.Less(t, eventTime.Sub(<-returnTimes), 100*time.Millisecond)
			})
		})
	}
}

func TestWatcherSurvivesFaultsWithoutAGap(t *testing.T) {
	faults := map[string]func(cluster *testcluster.Cluster, host string) (heal func()){
		"killed region": func(cluster *testcluster.Cluster, _ string) func() {
			cluster.Kill("europe")
			return func() { cluster.Start("europe") }
		},
		"restarted node": func(cluster *testcluster.Cluster, _ string) func() {
			cluster.Kill("europe")
			cluster.Start("europe")
			return func() {}
		},
		"expired session": func(cluster *testcluster.Cluster, host string) func() {
			cluster.Partition(host)
			time.Sleep(2 * volume.SessionTerm)
			return func() { cluster.Heal(host) }
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				ctx, writer, reader := t.Context(), connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
				require.NoError(t, writer.Mkdir(ctx, "spool", 0o755))
				watcher := startWatcher(t, reader.Client, "spool", "")
				events := make(chan string)
				go func() {
					defer close(events)
					for range 3 {
						event, err := receiveEvent(t, watcher, eventTimeout)
						assert.NoError(t, err)
						events <- formatEvent(event)
					}
				}()
				require.NoError(t, writer.Symlink(ctx, "job", "spool/before"))
				assert.Equal(t, "created before", <-events)
				heal := injectFault(cluster, reader.host.Name)
				require.NoError(t, writer.Symlink(ctx, "job", "spool/during"))
				time.Sleep(volume.SessionTerm)
				heal()
				assert.Equal(t, "created during", <-events)
				cluster.WaitUntilHealthy()
				time.Sleep(3 * volume.SessionTerm)
				require.NoError(t, writer.Symlink(ctx, "job", "spool/after"))
				assert.Equal(t, "created after", <-events)
				<-events
			})
		})
	}
}

func TestWatcherReportsAGap(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, connection := t.Context(), connectClient(t, cluster, "west")
		require.NoError(t, connection.MkdirAll(ctx, "spool/other", 0o755))
		stalled := startWatcher(t, connection.Client, "spool", "")
		cursor := stalled.GetCursor()
		requireEvents(t, startWatcher(t, connection.Client, "spool/other", cursor), "gap")

		connection.save("spool/missed", nil)
		cluster.Stop(netsim.AllTargets)
		cluster.Start(netsim.AllTargets)
		cluster.WaitUntilHealthy()
		waitUntil(t, "the client has a session", func() bool { return connection.Chmod(ctx, "spool", 0o755) == nil })
		resumed := startWatcher(t, connection.Client, "spool", cursor)
		require.Equal(t, cursor, resumed.GetCursor(), "the cursor must not pass a gap that is unreported")
		requireEvents(t, resumed, "gap")
		cursor = requireEvents(t, stalled, "gap")[0]
		appendToFile(t, connection.Client, "spool/missed")
		for _, watcher := range []*client.Watcher{resumed, stalled, startWatcher(t, connection.Client, "spool", cursor)} {
			requireEvents(t, watcher, "saved missed")
		}
	})
}

func TestWatchRefusesInvalidArguments(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, connection := t.Context(), connectClient(t, cluster, "east")
		require.NoError(t, connection.Mkdir(ctx, "private", 0o711))
		connection.save("file", nil)
		watcher := startWatcher(t, connection.Client, "private", "")
		cursor, stranger := watcher.GetCursor(), client.WithCaller(ctx, client.Caller{UID: uint32(os.Geteuid()) + 1})
		getErrno := func(ctx context.Context, path, cursor string) syscall.Errno {
			_, err := connection.Watch(ctx, path, cursor)
			return client.GetErrno(err)
		}
		assert.Equal(t, syscall.ENOENT, getErrno(ctx, "absent", ""))
		assert.Equal(t, syscall.ENOTDIR, getErrno(ctx, "file", ""))
		assert.Equal(t, syscall.EACCES, getErrno(stranger, "private", ""))
		for _, damaged := range []string{"?", cursor[:len(cursor)-4], cursor[4:], cursor + "AAAA"} {
			assert.Equal(t, syscall.EINVAL, getErrno(ctx, "private", damaged))
		}

		require.NoError(t, connection.Close(ctx))
		_, err := receiveEvent(t, watcher, eventTimeout)
		assert.ErrorIs(t, err, syscall.EIO)
		watcher.Close()
		_, err = watcher.Next(ctx)
		assert.ErrorIs(t, err, os.ErrClosed)
	})
}

func TestManyWatchersReceiveEveryEvent(t *testing.T) {
	const watcherCount, jobCount = 900, 20
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer, reader := t.Context(), connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		require.NoError(t, writer.Mkdir(ctx, "spool", 0o755))
		watchers := make([]*client.Watcher, watcherCount)
		var group errgroup.Group
		for index := range watchers {
			group.Go(func() (err error) {
				watchers[index], err = reader.Watch(ctx, "spool", "")
				return err
			})
		}
		require.NoError(t, group.Wait())
		// The first watcher reads nothing until the end.
		for _, watcher := range watchers[1:] {
			group.Go(func() error {
				for job := range jobCount {
					if event, err := receiveEvent(t, watcher, eventTimeout); err != nil || event.Name != fmt.Sprint(job) {
						return fmt.Errorf("received %q instead of job %d: %w", formatEvent(event), job, err)
					}
				}
				return nil
			})
		}
		var expected []string
		for job := range jobCount {
			require.NoError(t, writer.Symlink(ctx, "job", fmt.Sprint("spool/", job)))
			expected = append(expected, fmt.Sprint("created ", job))
		}
		require.NoError(t, group.Wait())
		requireEvents(t, watchers[0], expected...)
	})
}

func TestTenantWatchesOnlyItsOwnFiles(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		foreign, remote := createWatchedDirectories(t, admin)
		require.NoError(t, admin.Mkdir(ctx, "shop", 0o777))
		earlyCursor := startWatcher(t, admin, "shop", "").GetCursor()
		require.NoError(t, admin.Symlink(ctx, "target", "shop/earlier"))
		host := createTenant(t, cluster, admin, "shop", client.Quota{})
		tenant, raw := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), openRawStream(t, host)
		watcher, foreignInode, remoteInode := startWatcher(t, tenant, "/", ""), resolveInode(t, admin, foreign), resolveInode(t, admin, remote)
		requireEvents(t, startWatcher(t, tenant, "/", earlyCursor), "gap")

		_, err := tenant.Inodes().Watch(ctx, foreignInode, "")
		require.ErrorIs(t, err, syscall.ESTALE)
		poll := func(shardInode client.Inode, after *metapb.WatchPosition) *metapb.Response {
			request := &metapb.WatchDirectory{Directory: uint64(foreignInode), After: after, IsImmediate: true, IsOrdered: true}
			return raw.call(shardInode, &metapb.Request{Kind: &metapb.Request_WatchDirectory{WatchDirectory: request}})
		}
		start := poll(remoteInode, nil).GetChangePage().GetEnd()
		require.NotNil(t, start)
		require.NoError(t, admin.WriteFile(ctx, remote+"/secret", nil, 0o666))
		require.NoError(t, admin.Rename(ctx, remote+"/secret", foreign+"/secret"))
		appendToFile(t, admin, foreign+"/secret")
		require.NoError(t, admin.Link(ctx, foreign+"/secret", remote+"/link"))
		appendToFile(t, admin, foreign+"/secret")
		assert.EqualValues(t, syscall.ESTALE, poll(foreignInode, nil).Errno)
		page := poll(remoteInode, start).GetChangePage()
		assert.Greater(t, page.GetEnd().GetIndex(), start.Index)
		assert.Empty(t, page.GetChanges())

		require.NoError(t, admin.WriteFile(ctx, "shop/order", []byte("order"), 0o666))
		requireEvents(t, watcher, "created order", "saved order")
		tenants, err := admin.ListTenants(ctx)
		require.NoError(t, err)
		require.NoError(t, admin.DeleteTenant(ctx, tenants[0]))
		require.NoError(t, admin.Symlink(ctx, "target", "shop/later"))
		_, err = receiveEvent(t, watcher, eventTimeout)
		require.ErrorIs(t, err, syscall.EIO)
	})
}

func TestRevocationEndsAWatch(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer := t.Context(), connectClient(t, cluster, "east")
		host := cluster.NewClientWithIdentity("west", pki.Identity{Role: pki.RoleClient, Name: "cdn", IsReadOnly: true})
		watcher := startWatcher(t, testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), "/", "")
		require.NoError(t, writer.Symlink(ctx, "target", "before"))
		requireEvents(t, watcher, "created before")
		revocation := &controlpb.AccessChange_Revoke{Revoke: &controlpb.Revocation{CertificateId: host.Credentials.Identity().CertificateID}}
		_, err := controlpb.NewAccessAdminClient(dialNode(t, cluster.Admin(), 1)).ChangeAccess(ctx, &controlpb.AccessChange{Kind: revocation})
		require.NoError(t, err)
		time.Sleep(volume.SessionTerm / 2)
		require.NoError(t, writer.Symlink(ctx, "target", "after"))
		_, err = receiveEvent(t, watcher, eventTimeout)
		require.ErrorIs(t, err, syscall.EIO)
	})
}
