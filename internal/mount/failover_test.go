package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster"
)

// The calls are raw, because package os retries on EINTR.
func TestHandledSignalsEndNoCallDuringFailover(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		signals := []unix.Signal{unix.SIGALRM, unix.SIGINT, unix.SIGTERM}
		var calls []func() error
		for _, handled := range signals {
			signal.Notify(make(chan os.Signal, 1), handled)
			directory := fmt.Sprintf("/%d", handled)
			require.NoError(t, os.Mkdir(cluster.east+directory, 0o755))
			writeFile(t, cluster.east+directory+"/unread", nil)
			synced := openFile(t, cluster.west+directory+"/synced", os.O_CREATE|os.O_WRONLY)
			closed, err := unix.Open(cluster.west+directory+"/closed", unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
			require.NoError(t, err)
			writeThen := func(descriptor int, save func(int) error) func() error {
				return func() error {
					_, err := unix.Write(descriptor, []byte("data"))
					return errors.Join(err, save(descriptor))
				}
			}
			calls = append(calls, writeThen(int(synced.Fd()), unix.Fsync), writeThen(closed, unix.Close),
				func() error { return unix.Stat(cluster.west+directory+"/unread", &unix.Stat_t{}) },
				func() error { return unix.Mkdir(cluster.west+directory+"/new", 0o755) })
		}
		cluster.Fault(devcluster.Partition, "east")
		var group sync.WaitGroup
		for index, call := range calls {
			group.Go(func() {
				defer signalThread(signals[index*len(signals)/len(calls)])()
				assert.NoError(t, call(), "call %d", index)
			})
		}
		group.Wait()
		cluster.Fault(devcluster.Heal, "east")
	})
}

// mountNested creates a directory and a file below site in the east. It mounts over both in the west, and returns their paths.
func mountNested(t *testing.T, cluster *testCluster, site string) []string {
	if os.Geteuid() != 0 {
		t.Skip("mounting needs root")
	}
	require.NoError(t, os.MkdirAll(cluster.east+site+"/parent/directory", 0o755))
	writeFile(t, cluster.east+site+"/parent/file", nil)
	targets := []string{cluster.west + site + "/parent/directory", cluster.west + site + "/parent/file"}
	sources := []string{t.TempDir(), filepath.Join(t.TempDir(), "file")}
	writeFile(t, sources[1], nil)
	for index, target := range targets {
		require.NoError(t, unix.Mount(sources[index], target, "", unix.MS_BIND, ""))
		t.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) }) // Fails if the test has.
	}
	return targets
}

func requireMounted(t *testing.T, paths []string, event string) {
	t.Helper()
	table, err := os.ReadFile("/proc/self/mountinfo")
	require.NoError(t, err)
	for _, path := range paths {
		require.True(t, strings.Contains(string(table), " "+path+" "), "%s was detached by %s", path, event)
	}
}

func TestNestedMountsSurviveRecalls(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		for index := range 3 {
			site := fmt.Sprint("/site-", index)
			paths := mountNested(t, cluster, site)
			waitUntilCached(t, cluster, paths[1])
			// An exclusive create revalidates the name, so its reply is always in transit at a recall.
			stop := repeatInBackground(t, func(int) error {
				for _, path := range append(paths, filepath.Dir(paths[0])) {
					if err := unix.Mkdir(path, 0o755); !errors.Is(err, unix.EEXIST) {
						return fmt.Errorf("mkdir %s: %w", path, err)
					}
				}
				return nil
			})
			cluster.Run("owner", "move", site, "europe")
			require.ErrorIs(t, unix.Rmdir(cluster.east+site+"/parent"), unix.ENOTEMPTY)
			writeFile(t, cluster.east+site+"/parent/file", []byte("data"))
			stop()
			requireMounted(t, paths, "a recall")
		}
	})
}

func TestNestedMountsSurviveFailedLookups(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		paths := mountNested(t, cluster, "/site")
		// failLookup has the daemon wait for the recalled inode of the directory, in a LOOKUP that fails.
		failLookup := func(mode os.FileMode, interrupt func()) {
			require.NoError(t, os.Chmod(cluster.east+"/site/parent/directory", mode))
			parent := openFile(t, filepath.Dir(paths[0]), os.O_RDONLY)
			cluster.Fault(devcluster.Partition, "west")
			var interrupter sync.WaitGroup
			defer interrupter.Wait()
			interrupter.Go(func() {
				time.Sleep(time.Second)
				interrupt()
			})
			t.Log("chmod:", runAsNobody(t, func() error { return unix.Fchmodat(int(parent.Fd()), "directory", 0o700, 0) }))
			cluster.Fault(devcluster.Heal, "west")
			waitUntil(t, "the mount has recovered", func() bool { return os.WriteFile(cluster.west+"/site/new", nil, 0o644) == nil })
		}
		failLookup(0o775, func() {})
		requireMounted(t, paths, "the end of the session")
		failLookup(0o777, func() { assert.NoError(t, unix.Kill(cluster.getWestMount().PID, unix.SIGKILL)) })
		requireMounted(t, paths, "a crash of the daemon")
	})
}
