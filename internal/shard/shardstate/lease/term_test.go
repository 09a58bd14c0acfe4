package lease_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// recordingClient is a lease.Client that keeps its recalls.
type recordingClient struct {
	lastID  uint64
	recalls []*lease.Recall
}

func (*recordingClient) GetSession() volume.SessionID { return 1 }

func (client *recordingClient) NextID() uint64 {
	client.lastID++
	return client.lastID
}

func (client *recordingClient) Invalidate(recall *lease.Recall) {
	client.recalls = append(client.recalls, recall)
}

func TestConcurrentRenewalNeverRevivesADroppedSublease(t *testing.T) {
	key, now := volume.InodeKey(volume.RootInode), time.Unix(1e9, 0)
	for range 2000 {
		table, client := lease.NewSubleases(), &recordingClient{}
		holder := lease.NewHolder(client)
		table.Connect(holder)
		table.Grant(holder, key, 0, now)
		grantEpoch := holder.GetEpoch()

		var renewedEpoch uint64
		var group sync.WaitGroup
		group.Go(func() { _, renewedEpoch = holder.Renew(now.Add(time.Second), now) })
		group.Go(func() { table.Recall([]volume.Key{key}, lease.Cause{Index: 1}, now) })
		group.Wait()
		require.Equal(t, renewedEpoch == grantEpoch, len(client.recalls) == 1, "the sublease is recalled exactly if its epoch was renewed")
	}
}

func TestTermCountsFromTheOldestOutstandingRecall(t *testing.T) {
	table, client, startTime := lease.NewSubleases(), &recordingClient{}, time.Unix(1e9, 0)
	holder, limit := lease.NewHolder(client), startTime.Add(time.Hour)
	getTime := func(index int) time.Time { return startTime.Add(time.Duration(index) * time.Millisecond) }
	table.Connect(holder)
	holder.Renew(limit, startTime)
	for index := range 3 {
		key := volume.InodeKey(volume.InodeID(index + 1))
		table.Grant(holder, key, 0, getTime(index))
		table.Recall([]volume.Key{key}, lease.Cause{}, getTime(index))
	}
	for _, step := range []struct{ acknowledgedIndex, expectedStartIndex int }{{1, 0}, {0, 2}, {2, 100}} {
		table.Acknowledge(holder, client.recalls[step.acknowledgedIndex].ID)
		end, _ := holder.Renew(limit, getTime(100))
		require.Equal(t, getTime(step.expectedStartIndex).Add(lease.ClientTerm), end)
	}
}
