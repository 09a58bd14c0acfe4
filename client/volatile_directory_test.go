package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

// writePause is longer than a directory stays busy after a change.
const writePause = 4 * time.Second

// makeUploadDirectory returns a client of west, whose directory "uploads" gets a file every writePause.
func makeUploadDirectory(t *testing.T, cluster *testcluster.Cluster) *testClient {
	writer := connectClient(t, cluster, "west")
	require.NoError(t, writer.Mkdir(t.Context(), "uploads", 0o755))
	for index := range 3 {
		writer.save(fmt.Sprint("uploads/", index), []byte("old"))
		time.Sleep(writePause)
	}
	return writer
}

func TestSaveOfANewFileWaitsForNoDeadUserOfItsDirectory(t *testing.T) {
	runWithEachFailure(t, func(t *testing.T, cluster *testcluster.Cluster, failClient func(*testClient)) {
		writer := makeUploadDirectory(t, cluster)
		uses := []func(user *testClient){
			func(user *testClient) { user.save("uploads/own", nil) },
			func(user *testClient) { user.requireContent("uploads/0", []byte("old")) },
			func(user *testClient) { user.stat("uploads") },
			func(user *testClient) { user.listNames("uploads") },
		}
		for index, use := range uses {
			user := connectClient(t, cluster, "west")
			use(user)
			time.Sleep(writePause)
			use(user)
			failClient(user)
			require.Equal(t, 1, writer.countCreateTrips(fmt.Sprint("uploads/new-", index)), "use %d", index)
			time.Sleep(writePause)
		}
	})
}

// A closed connection does not prove that the client has stopped using its cache.
func TestFrequentListerKeepsItsLeaseAndMissesNoSave(t *testing.T) {
	runWithEachFailure(t, func(t *testing.T, cluster *testcluster.Cluster, failClient func(*testClient)) {
		writer, lister := makeUploadDirectory(t, cluster), connectClient(t, cluster, "west")
		waitUntil(t, "the listing is cached", func() bool { return lister.countRequests(func() { lister.listNames("uploads") }) == 0 })
		failClient(lister)
		writer.save("uploads/new", nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := lister.ReadDir(ctx, "uploads")
		require.Error(t, err)
	})
}

func TestDirectoryThatWasWrittenOnceIsCachedAtFirstUse(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		writer, reader := connectClient(t, cluster, "west"), connectClient(t, cluster, "west")
		require.NoError(t, writer.Mkdir(t.Context(), "plugin", 0o755))
		for index := range 200 {
			writer.save(fmt.Sprint("plugin/", index), nil)
		}
		time.Sleep(writePause)
		reader.listNames("plugin")
		require.Zero(t, reader.countRequests(func() { reader.listNames("plugin") }))
	})
}
