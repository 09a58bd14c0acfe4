package mount_test

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLinkCounts(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "link_beside_unlink", testLinkBesideUnlink)
		cluster.runInDirectory(t, "name_ends_with_last_link", testNameEndsWithLastLink)
	})
}

// testLinkBesideUnlink has the kernel store the count of a file while it waits for the replies to unlinks of its other names.
func testLinkBesideUnlink(t *testing.T, cluster *testCluster) {
	source := cluster.west + "/file"
	writeFile(t, source, nil)
	defer repeatInBackground(t, func(int) error { return unix.Stat(source, &unix.Stat_t{}) })()
	var threads sync.WaitGroup
	for thread := range 2 {
		directory := fmt.Sprint(cluster.west, "/", thread)
		require.NoError(t, os.Mkdir(directory, 0o755))
		threads.Go(func() {
			for range 60 {
				if assert.NoError(t, unix.Link(source, directory+"/link")) {
					assert.NoError(t, unix.Unlink(directory+"/link"))
				}
			}
		})
	}
	threads.Wait()
	assert.EqualValues(t, 1, getStatus(t, source).Nlink)
}

// testNameEndsWithLastLink keeps the directory locked, which blocks the notification that drops the cached name.
func testNameEndsWithLastLink(t *testing.T, cluster *testCluster) {
	for round := range 3 {
		directory := fmt.Sprint("/", round)
		require.NoError(t, os.Mkdir(cluster.east+directory, 0o755))
		writeFile(t, cluster.east+directory+"/file", nil)
		file := openFile(t, cluster.west+directory+"/file", os.O_RDONLY)
		waitUntilCached(t, cluster, file.Name())
		var calls sync.WaitGroup
		calls.Go(func() { assert.NoError(t, unix.Unlink(cluster.east+directory+"/file")) })
		calls.Go(func() { assert.NoError(t, unix.Mkdir(cluster.west+directory+"/other", 0o755)) })
		for status := (unix.Statx_t{Nlink: 1}); status.Nlink != 0; {
			require.NoError(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_NLINK, &status))
		}
		assert.False(t, isPresent(file.Name()), "round %d", round)
		calls.Wait()
	}
}
