package shardserver_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The node's commits are shorter than a lease term, so its region lease would never expire.
func TestSlowReplicaDelaysNeitherItsOwnRegionNorAnother(t *testing.T) {
	for _, slowRegion := range []string{"east", "west"} {
		t.Run(slowRegion, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fixture) {
				const delay = 450 * time.Millisecond
				own, other := cluster.connectClient(slowRegion), cluster.connectClient("europe")
				own.makeDirectory("directory")
				own.saveFile("directory/file", "initial")
				require.NoError(t, cluster.Network.Delay(slowRegion+"-node-0", delay))
				time.Sleep(15 * time.Second)
				for writer, reader, index := own, other, 0; index < 10; writer, reader, index = reader, writer, index+1 {
					content := strconv.Itoa(index)
					require.Less(t, measureDuration(func() { writer.saveFile("directory/file", content) }), 2*delay, "save %d", index)
					reader.requireContent("directory/file", content)
				}
			})
		})
	}
}

func TestDistantRegionReachesAnotherReplicaWhileItsSessionLives(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, 2 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fixture) {
				distant := cluster.connectClient("europe")
				distant.makeDirectory("before")
				require.NoError(t, cluster.Network.Delay("europe", delay))
				time.Sleep(15 * time.Second)
				result := make(chan error, 1)
				go func() { result <- distant.Symlink(t.Context(), "before", "after") }()
				time.Sleep(30 * time.Second)
				hasReturned := len(result) > 0
				cluster.Heal("europe")
				require.NoError(t, <-result)
				require.True(t, hasReturned, "the call waited for the end of the delay")
			})
		})
	}
}
