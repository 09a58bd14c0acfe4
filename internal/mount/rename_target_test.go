package mount_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTargetOfRenameIsLookedUpBesideItsSource(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		if os.Geteuid() != 0 {
			t.Skip("the daemon needs root to see the calls of this process")
		}
		for _, directory := range []string{"/new", "/cur", "/other"} {
			require.NoError(t, os.Mkdir(cluster.east+directory, 0o755))
		}
		jobCount := 0
		// claim returns how many lookups of the rename were overlapped.
		claim := func(directory string, flags uint, isTargetPresent bool, expected error) int {
			jobCount++
			source, target := fmt.Sprint("/new/", jobCount), fmt.Sprint(directory, "/", jobCount, ":2,")
			writeFile(t, cluster.east+source, []byte("job"))
			content := []byte("job")
			if isTargetPresent {
				writeFile(t, cluster.east+target, []byte("old"))
			}
			if expected != nil {
				content = []byte("old")
			}
			before := cluster.sumMetric(t, "kivo_mount_overlapped_lookups_total")
			require.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, cluster.west+source, unix.AT_FDCWD, cluster.west+target, flags), expected)
			count := cluster.sumMetric(t, "kivo_mount_overlapped_lookups_total") - before
			requireContent(t, cluster.west+target, content)
			requireContent(t, cluster.east+target, content)
			return count
		}
		require.Zero(t, claim("/cur", 0, false, nil), "no rename has shown the target directory")
		waitUntil(t, "a lookup is overlapped", func() bool { return claim("/cur", 0, false, nil) == 1 })
		require.Zero(t, claim("/cur", 0, true, nil))
		require.Zero(t, claim("/cur", unix.RENAME_NOREPLACE, true, unix.EEXIST))
		writeFile(t, cluster.east+"/new/exchanged", nil)
		before := cluster.sumMetric(t, "kivo_mount_overlapped_lookups_total")
		err := unix.Renameat2(unix.AT_FDCWD, cluster.west+"/new/exchanged", unix.AT_FDCWD, cluster.west+"/cur/exchanged", unix.RENAME_EXCHANGE)
		require.ErrorIs(t, err, unix.ENOENT)
		require.Equal(t, before, cluster.sumMetric(t, "kivo_mount_overlapped_lookups_total"))
		require.Zero(t, claim("/other", 0, false, nil))

		// The answer that was fetched for the wrong directory must not reach a later call.
		require.Zero(t, claim("/cur", 0, false, nil))
		unused := fmt.Sprint("/other/", jobCount, ":2,")
		writeFile(t, cluster.east+unused, nil)
		require.True(t, isPresent(cluster.west+unused))
	})
}
