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

func TestLinkBesideUnlink(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) { cluster.runInDirectory(t, "links", testLinkBesideUnlink) })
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
