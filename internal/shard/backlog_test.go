package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func TestListingWaitsForRoomOnItsStream(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(east)
		file := client.createFile(root, "a")
		client.stream.queuedSize.Store(20 << 20)
		listing := client.startRequest(newListing(root, true))
		client.execute(newGetInode(file))
		sim.advanceTime(time.Second)
		require.Nil(t, listing.response)
		client.stream.queuedSize.Store(0)
		require.Equal(t, metapb.Status_STATUS_OK, sim.awaitResponse(listing).Status)
	})
}
