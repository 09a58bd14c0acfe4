package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestSaveTakesOneRoundTripWhileAnotherClientCachesTheListing(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		reader := connectClient(t, cluster, "europe")
		cacheListing := func(expected ...string) {
			// A directory that has changed recently gets no lease.
			time.Sleep(5 * time.Second)
			require.Equal(t, expected, reader.listNames("directory"))
			start := time.Now()
			require.Equal(t, expected, reader.listNames("directory"))
			require.Zero(t, time.Since(start), "the listing is not cached")
		}
		cacheListing("earlier")
		start := time.Now()
		europe.save("directory/first", []byte("first"))
		require.InDelta(t, europeRoundTrip, time.Since(start), float64(europeRoundTrip/4))

		cacheListing("earlier", "first")
		start = time.Now()
		europe.createInode(directory, "second", os.O_WRONLY|os.O_TRUNC)
		require.Less(t, time.Since(start), europeRoundTrip/4)
		require.Equal(t, []string{"earlier", "first", "second"}, reader.listNames("directory"))
	})
}
