package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/metacache"
)

func TestWalkThroughBusyDirectoryNeedsNoRequestAndStatStaysCurrent(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		east, west := filepath.Join(cluster.east, "busy"), filepath.Join(cluster.west, "busy")
		require.NoError(t, os.Mkdir(east, 0o755))
		writeFile(t, filepath.Join(east, "file"), nil)
		stop := repeatInBackground(t, func(number int) error { return os.WriteFile(filepath.Join(east, fmt.Sprint(number)), nil, 0o644) })
		defer stop()
		countRequests := func() int {
			// The cached times expire, whereas the permissions stay leased.
			time.Sleep(metacache.MaxDirectoryLag)
			before := cluster.sumMetric(t, "kivo_client_metadata_requests_total")
			requireContent(t, filepath.Join(west, "file"), nil)
			return cluster.sumMetric(t, "kivo_client_metadata_requests_total") - before
		}
		waitUntil(t, "an open needs no request", func() bool { return countRequests() == 0 })

		before := getStatus(t, west)
		time.Sleep(3 * metacache.MaxDirectoryLag)
		requireContent(t, filepath.Join(west, "file"), nil)
		require.NotEqual(t, before.Mtim, getStatus(t, west).Mtim)
	})
}
