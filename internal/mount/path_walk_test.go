package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWalkThroughBusyDirectoryNeedsNoRequestAndStatStaysCurrent(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		east, west := filepath.Join(cluster.east, "busy"), filepath.Join(cluster.west, "busy")
		require.NoError(t, os.Mkdir(east, 0o755))
		writeFile(t, filepath.Join(east, "file"), nil)
		createCount := 0
		createEntry := func() {
			createCount++
			require.NoError(t, os.Mkdir(filepath.Join(east, fmt.Sprint(createCount)), 0o755))
		}
		for range 30 {
			before := getStatus(t, west)
			createEntry()
			// A walk stores outdated times in the kernel.
			getStatus(t, west+"/file")
			after := getStatus(t, west)
			require.NotEqual(t, before.Mtim, after.Mtim)
			require.NotEqual(t, before.Ctim, after.Ctim)
			require.Equal(t, before.Nlink+1, after.Nlink)
		}

		walks := []func(){func() { requireContent(t, west+"/file", nil) }}
		if _, err := os.ReadFile("/proc/self/stack"); err == nil {
			walks = append(walks, func() { getStatus(t, west+"/file") })
		}
		for _, walk := range walks {
			waitUntil(t, "walks concurrent with creates need no request", func() bool {
				before := cluster.sumMetric(t, "kivo_client_metadata_requests_total")
				for range 3 {
					createEntry()
					walk()
				}
				return cluster.sumMetric(t, "kivo_client_metadata_requests_total") == before
			})
		}
		waitUntil(t, "the kernel caches the quiet directory", func() bool {
			before := cluster.countRequests(t, "getattr")
			getStatus(t, west)
			return cluster.countRequests(t, "getattr") == before
		})
	})
}
