package bench

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsumerListsOncePerJobUnlessItKeepsItsListing(t *testing.T) {
	const jobCount = 5
	for keepsListing, expectedListCount := range map[bool]int{false: jobCount, true: 1} {
		volume := mountFileSystem(t.TempDir())
		client := &loadClient{config: &Config{RunID: "run", KeepsListing: keepsListing}, volume: volume, reporter: &reporter{}}
		require.NoError(t, volume.MkdirAll(client.getPath(client.spool.getClaimedDirectory())))
		queue := client.getPath(client.spool.getQueueDirectory())
		require.NoError(t, volume.MkdirAll(queue))
		for index := range jobCount {
			require.NoError(t, os.WriteFile(volume.getPath(fmt.Sprint(queue, "/", index)), nil, 0o644))
		}
		for range jobCount {
			_, isClaimed := claimJob(&request{loadClient: client, random: rand.New(rand.NewPCG(1, 1))})
			require.True(t, isClaimed)
		}
		counts := map[operation]int{}
		for _, measured := range client.reporter.takeBatch().Samples {
			counts[measured.Operation]++
		}
		require.Equal(t, map[operation]int{listOperation: expectedListCount, claimOperation: jobCount}, counts)
	}
}
