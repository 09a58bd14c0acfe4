package mount_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestStatShowsTheChangeTimeThatTheSaveKeeps(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		for name, readStatus := range map[string]func(*os.File, *unix.Stat_t) error{
			"/fstat": func(file *os.File, status *unix.Stat_t) error { return unix.Fstat(int(file.Fd()), status) },
			"/stat":  func(file *os.File, status *unix.Stat_t) error { return unix.Stat(file.Name(), status) },
		} {
			for _, flags := range []int{os.O_CREATE, os.O_TRUNC, os.O_APPEND} {
				file := openFile(t, cluster.west+name, os.O_WRONLY|flags)
				_, err := file.WriteString("data")
				require.NoError(t, err)
				// The reply to a permission check must not serve the next stat.
				require.NoError(t, unix.Access(file.Name(), unix.R_OK))
				var shown, saved unix.Stat_t
				require.NoError(t, readStatus(file, &shown))
				require.NoError(t, file.Close())
				require.NoError(t, unix.Stat(cluster.east+name, &saved))
				require.Equal(t, saved.Ctim, shown.Ctim, "%s with flags %#x", name, flags)
			}
		}
	})
}

func TestOnlyAStatAfterAWriteAddsACommit(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		path := cluster.west + "/file"
		writeFile(t, path, []byte("old"))
		// countCommits overwrites the file with two writes. It runs beforeWrites after the open, and betweenWrites after the first.
		countCommits := func(beforeWrites, betweenWrites func(*os.File) error) int {
			for {
				startTime, startCount := time.Now(), cluster.sumMetric(t, "kivo_client_commits_total")
				file := openFile(t, path, os.O_WRONLY|os.O_TRUNC)
				for _, step := range []func(*os.File) error{beforeWrites, betweenWrites} {
					require.NoError(t, step(file))
					_, err := file.WriteString("data")
					require.NoError(t, err)
				}
				require.NoError(t, file.Close())
				// After a second, a background commit would count too.
				if time.Since(startTime) < time.Second {
					return cluster.sumMetric(t, "kivo_client_commits_total") - startCount
				}
			}
		}
		doNothing := func(*os.File) error { return nil }
		callFstat := func(file *os.File) error { return unix.Fstat(int(file.Fd()), new(unix.Stat_t)) }
		require.Equal(t, 1, countCommits(callFstat, doNothing))
		require.Equal(t, 2, countCommits(doNothing, callFstat))
		for name, step := range map[string]func(*os.File) error{
			"access": func(*os.File) error { return unix.Access(path, unix.R_OK) },
			"fchmod": func(file *os.File) error { return file.Chmod(0o664) },
			"seek": func(file *os.File) error {
				_, err := file.Seek(0, unix.SEEK_END)
				return err
			},
			"open": func(*os.File) error {
				descriptor, err := unix.Open(path, unix.O_RDONLY, 0)
				if err != nil {
					return err
				}
				return unix.Close(descriptor)
			},
		} {
			require.Equal(t, 1, countCommits(doNothing, step), name)
		}
	})
}
