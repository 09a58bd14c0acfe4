package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestReaderOfAnUnsavedFileSeesItsFirstSave(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := retainEverywhere(t, cluster)
		file := clients["west"].open("east/new", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		clients["europe"].requireContent("east/new", nil)
		writeAll(t, file, []byte("saved"))
		require.NoError(t, file.Close())
		clients["europe"].requireContent("east/new", []byte("saved"))
	})
}

func TestRetainerReadsAFileThatStaysEmptyWithNoTrip(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := retainEverywhere(t, cluster)
		require.NoError(t, clients["west"].open("east/empty", os.O_WRONLY|os.O_CREATE).Close())
		time.Sleep(1500 * time.Millisecond)
		require.Zero(t, countTrips(westRoundTrip, func() { clients["europe"].requireContent("east/empty", nil) }))
	})
}
