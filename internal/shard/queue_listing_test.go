package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// listInPages returns the inode of each name of directory, and fails the test unless the names ascend.
func (client *modelClient) listInPages(directory uint64, pageSize uint32) map[string]uint64 {
	inodes, lastName := map[string]uint64{}, ""
	for isEnd := false; !isEnd; {
		request := newListing(directory, false)
		request.GetReadDirectory().AfterName, request.GetReadDirectory().Limit = []byte(lastName), pageSize
		response := client.execute(request).response
		for _, fact := range response.Names {
			require.Greater(client.simulation.t, string(fact.Entry.Name), lastName)
			lastName = string(fact.Entry.Name)
			inodes[lastName] = fact.Entry.Inode
		}
		isEnd = response.IsEndOfDirectory
	}
	return inodes
}

func TestListingOfAQueueFollowsEveryChange(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		worker, lister, random := sim.connectClient(west), sim.connectClient(east), rand.New(rand.NewPCG(1, 0))
		queue, expected := worker.makeDirectory(root, "queue"), map[string]uint64{}
		for step := range 600 {
			name := fmt.Sprint("job", random.IntN(20))
			inode, isPresent := expected[name]
			switch unlink := newUnlink(queue, name, inode); {
			case !isPresent:
				expected[name] = worker.createFile(queue, name)
			case step%3 == 0:
				completion := convertToIntent(unlink.GetOperation().GetNamespace().GetTransaction(), uint64(worker.session), worker.lastSequence+1)
				worker.execute(unlink)
				// A later page does not wait for the intent, so it reads the name before the commit removes it.
				lister.execute(&metapb.Request{Kind: &metapb.Request_ReadDirectory{ReadDirectory: &metapb.ReadDirectory{
					Directory: queue, AfterName: []byte("z"), StartIndex: 1,
				}}})
				worker.execute(newOperation(completion))
				delete(expected, name)
			default:
				worker.execute(unlink)
				delete(expected, name)
			}
			if step%4 == 0 {
				require.Equal(t, expected, lister.listInPages(queue, uint32(1+random.IntN(12))), "step %d", step)
			}
		}
	})
}
