package client_test

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

// The hub's node loses its leadership and then its region lease, while its late replies still report a healthy replica.
func TestBufferedWriteCommitsBeforeALateNodeLosesItsLease(t *testing.T) {
	for _, delay := range []time.Duration{1300 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				holder, competitor := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
				holder.save("file", []byte("old"))
				file := holder.open("file", os.O_RDWR)
				writeAll(t, file, []byte("saved"))
				require.NoError(t, file.Sync())

				require.NoError(t, cluster.Network.Delay("east-node-0>*", delay))
				// Late responses keep arriving until shortly before the lease ends.
				var reads sync.WaitGroup
				for index := range 13 {
					reads.Go(func() { holder.requireAbsent(fmt.Sprint("absent-", index)) })
					time.Sleep(200 * time.Millisecond)
				}
				_, err := file.WriteAt([]byte("buffered"), 0)
				require.NoError(t, err)
				competing := competitor.open("file", os.O_RDWR)
				writeAll(t, competing, []byte("B"))
				require.NoError(t, competing.Close())
				require.NoError(t, file.Close())
				competitor.requireContent("file", []byte("Buffered"))
				reads.Wait()
				cluster.Heal("all")
			})
		})
	}
}
