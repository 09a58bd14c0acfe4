package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A write that starts where the last one ended is no part of that one after a truncation, as by logrotate's copytruncate.
func TestAsynchronousWriteAfterOwnTruncation(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		log := openFile(t, cluster.west+"/log", os.O_WRONLY|os.O_CREATE)
		require.EqualValues(t, 3, writeWithAIO(t, log, []byte("one"), 0, 0))
		require.NoError(t, os.Truncate(log.Name(), 0))
		require.EqualValues(t, 3, writeWithAIO(t, log, []byte("two"), 3, 0))
		require.NoError(t, log.Close())
		requireContent(t, cluster.east+"/log", []byte("\x00\x00\x00two"))
	})
}
