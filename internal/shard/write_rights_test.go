package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// The region would grant a lease between its request and the offer, which then confirms a transfer without a recall.
func TestRightThatIsBeingAcquiredIsNotOfferedAsIdle(t *testing.T) {
	for name, expectedOfferCount := range map[string]int{"idle": 1, "acquiring": 0} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				file, client := sim.connectClient(east).createFile(root, "a"), sim.connectClient(west)
				sim.advanceTime(time.Second)
				if expectedOfferCount == 0 {
					client.startRequest(newWriteLeaseRequest(file, ""))
				}
				unlock := newOperation(nil)
				unlock.GetOperation().Kind = &metapb.Operation_Lock{Lock: &metapb.LockOperation{Inode: file, Downgrades: []*metapb.LockRange{{End: 1}}}}
				client.startRequest(unlock)
				sim.advanceTime(time.Second)
				require.Equal(t, 1, sim.countEntries(func(entry *metapb.LogEntry) bool { return entry.GetOperation().GetLock() != nil }))
				require.Equal(t, expectedOfferCount, sim.countEntries((*metapb.LogEntry).GetIsWriteRightIdle))
			})
		})
	}
}
