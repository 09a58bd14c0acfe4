package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func TestRevalidationRefusesWhatChangedSinceAnotherClientsRevalidation(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const fileCount, changedPosition = 100, 70
		writer, facts := sim.connectClient(west), &metapb.Revalidate{}
		for index := range fileCount {
			name := fmt.Sprint("file", index)
			inode := writer.createFile(root, name)
			version := writer.execute(newGetInode(inode)).response.Inodes[0].Attributes.Version
			facts.Names = append(facts.Names, &metapb.NameState{Directory: root, Entry: &metapb.DirectoryEntry{Name: []byte(name), Inode: inode}})
			facts.Inodes = append(facts.Inodes, &metapb.InodeVersion{Inode: inode, Version: version})
		}
		findRefused := func() (positions []int) {
			response := sim.connectClient(europe).execute(&metapb.Request{Kind: &metapb.Request_Revalidate{Revalidate: facts}}).response
			require.Len(t, response.IsRevalidated, 2*fileCount)
			for position, isRevalidated := range response.IsRevalidated {
				if !isRevalidated {
					positions = append(positions, position)
				}
			}
			return positions
		}
		for range 3 {
			sim.advanceTime(10 * oneWayDelay)
			require.Empty(t, findRefused())
		}
		writer.execute(newAppend(facts.Inodes[changedPosition].Inode))
		writer.execute(newUnlink(root, "file3", facts.Inodes[3].Inode))
		require.Equal(t, []int{3, fileCount + 3, fileCount + changedPosition}, findRefused())
	})
}
