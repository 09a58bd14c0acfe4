package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// createNewFiles returns a busy directory, and the names of its files in order.
func createNewFiles(writer *modelClient, count int) (directory uint64, names []string) {
	directory = writer.makeDirectory(root, "directory")
	var creates []*metapb.Request
	for index := range count {
		names = append(names, fmt.Sprintf("file-%03d", index))
		creates = append(creates, writer.simulation.newCreate(directory, names[index]))
	}
	writer.execute(newBatch(creates[1:]...))
	writer.execute(creates[0])
	writer.simulation.advanceTime(5 * oneWayDelay)
	return directory, names
}

func TestLongListingOfNewFilesTakesFewRequests(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		sim.advanceTime(retentionDelay)
		reader := sim.connectClient(europe)
		directory, names := createNewFiles(sim.connectClient(west), 200)
		require.Len(t, reader.execute(newListing(directory, true)).response.Inodes, 1, "a listing alone leased new files")
		requestCount, tripCount := 0, 0
		for _, name := range names {
			if !reader.isCached(volume.NameKey(volume.InodeID(directory), name)) {
				if requestCount++; reader.execute(newLookup(directory, name)).duration > 0 {
					tripCount++
				}
			}
		}
		require.LessOrEqual(t, requestCount, 6)
		require.Equal(t, 1, tripCount)
	})
}

func TestReadAheadOmitsUnreleasedChanges(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, reader, holder := sim.connectClient(east), sim.connectClient(east), sim.connectSlowClient(europe)
		directory, names := createNewFiles(writer, 20)
		changed := holder.execute(newLookup(directory, names[3])).response.Names[0].Entry.Inode
		reader.execute(newListing(directory, true))
		writer.startRequest(newAppend(changed))
		sim.advanceTime(5 * oneWayDelay)
		reader.execute(newLookup(directory, names[0]))
		require.Zero(t, reader.execute(newLookup(directory, names[1])).duration)
		require.True(t, reader.isCached(volume.NameKey(volume.InodeID(directory), names[4])))
		require.False(t, reader.isCached(volume.InodeKey(volume.InodeID(changed))))
	})
}
