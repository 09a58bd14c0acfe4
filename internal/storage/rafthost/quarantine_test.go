package rafthost

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// damageValue flips a bit of value, which is incompressible, in the tables of the state database.
func damageValue(t *testing.T, disk vfs.FS, value []byte) {
	const directory = "/data/metadata/state"
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(content, value[:32]); offset >= 0 {
			_, err = file.WriteAt([]byte{value[0] ^ 1}, int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
}

func TestCorruptStatesOfDifferentGroupsOnTwoNodesAreRebuilt(t *testing.T) {
	runCluster(t, clusterOptions{configure: setShortChecksumInterval}, func(t *testing.T, cluster *testCluster) {
		cluster.write(east, 0, 200, 1000)
		cluster.write(east, 1, 200, 1000)
		time.Sleep(2 * stateFlushInterval)
		damagedNodes := []volume.NodeID{east, west}
		for group, node := range damagedNodes {
			index := cluster.history.getLastIndex(raftgroup.GroupID(group)) - 100
			value, _ := cluster.getHost(node).store.getMachineKeyspace(raftgroup.GroupID(group)).NewReader(cluster.getHost(node).store.state).Get(getValueKey(index))
			require.NotEmpty(t, value)
			cluster.stop(node)
			damageValue(t, cluster.disks[node], value)
		}
		for _, node := range damagedNodes {
			cluster.start(node)
		}
		failedNodes := map[volume.NodeID]bool{}
		cluster.waitUntil("both nodes have met their damage", func() bool {
			for _, node := range damagedNodes {
				if cluster.boots[node].Load().hasFailed.Load() {
					failedNodes[node] = true
					cluster.stop(node)
					cluster.start(node)
				}
			}
			return len(failedNodes) == len(damagedNodes)
		})
		cluster.verifyReplicas()
	})
}

func TestTruncatedTableOrMissingMarkerIsRebuilt(t *testing.T) {
	for _, file := range [][2]string{
		{"state", ".sst"}, {"state", "marker.format-version"}, {"state", "marker.manifest"},
		{"log", ".sst"}, {"log", "marker.format-version"}, {"log", "marker.manifest"},
	} {
		t.Run(file[0]+file[1], func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
				cluster.write(east, 0, 20, 1000)
				time.Sleep(2 * stateFlushInterval)
				cluster.stop(west)
				cluster.start(west) // Opening flushes the log to a table.
				cluster.stop(west)
				disk, directory := cluster.disks[west], "/data/metadata/"+file[0]
				names, err := disk.List(directory)
				require.NoError(t, err)
				damagedCount := 0
				for _, name := range names {
					if path := disk.PathJoin(directory, name); strings.Contains(name, file[1]) {
						damagedCount++
						require.NoError(t, disk.Remove(path))
						if file[1] == ".sst" {
							empty, err := disk.Create(path, vfs.WriteCategoryUnspecified)
							require.NoError(t, err)
							_, err = io.WriteString(empty, "truncated")
							require.NoError(t, err)
							require.NoError(t, empty.Close())
						}
					}
				}
				require.Positive(t, damagedCount)
				cluster.start(west)
				_, err = disk.Stat("/data/metadata/quarantine/" + file[0])
				require.NoError(t, err, "the damaged database is kept until it is rebuilt")
				cluster.verifyReplicas()
				require.Equal(t, file[0] == "log", cluster.getHost(west).GetStatus().DiskGeneration > 0)
			})
		})
	}
}
