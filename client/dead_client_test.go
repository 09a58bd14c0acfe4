package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// runWithEachFailure calls test once with a function that kills a client, and once with one that cuts it off silently.
func runWithEachFailure(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, failClient func(*testClient))) {
	t.Parallel()
	t.Run("killed", func(t *testing.T) {
		runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
			test(t, cluster, func(failed *testClient) { failed.host.Disconnect() })
		})
	})
	t.Run("cut off", func(t *testing.T) {
		runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
			test(t, cluster, func(failed *testClient) { cluster.Partition(failed.host.Name) })
		})
	})
}

// countCreateTrips saves the empty file name, and returns the round trips of its open and close together.
func (c *testClient) countCreateTrips(name string) int {
	return countTrips(westRoundTrip, func() { require.NoError(c.t, c.open(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC).Close()) })
}

func TestCreateOfADeadClientKeepsItsNameAndDelaysNoOther(t *testing.T) {
	runWithEachFailure(t, func(t *testing.T, cluster *testcluster.Cluster, failClient func(*testClient)) {
		holder, other := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
		// After these changes the holder has no read lease that a create would recall.
		other.save("first", nil)
		holder.save("west/c", nil)
		holder.save("west/d", nil)
		holder.open("west/pending", os.O_RDWR|os.O_CREATE)
		failClient(holder)

		// The lookup, the right to add names and the commit wait for the nodes, and none for the dead client.
		require.LessOrEqual(t, other.countCreateTrips("west/another"), 4)
		require.ErrorIs(t, other.Symlink(t.Context(), "target", "west/pending"), os.ErrExist)
		require.NoError(t, holder.Close(t.Context()), "the create has committed, so nothing is lost")
	})
}

func TestNewFileKeepsItsNameAfterTheDirectoryHasMoved(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, other := connectEnrolled(t, cluster), connectClient(t, cluster, "east")
		directory := other.stat("west").Inode
		holder.save("west/c", nil)
		file, _ := holder.openLocked("west/pending")
		writeAll(t, file, []byte("kept"))
		cluster.Partition(holder.host.Name)
		failureTime := time.Now()
		require.NoError(t, assignRegion(t, cluster, directory, 0))
		other.save("west/b", []byte("another file"))
		require.Less(t, time.Since(failureTime), volume.SessionTerm/2)

		result := make(chan error, 1)
		go func() {
			_, err := other.OpenFile(t.Context(), "west/pending", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			result <- err
		}()
		time.Sleep(time.Second)
		cluster.Heal("all")
		require.NoError(t, file.Close())
		require.ErrorIs(t, <-result, syscall.EEXIST)
		other.requireContent("west/pending", []byte("kept"))
	})
}
