package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

func connectRenewedClient(table *lease.Subleases, session volume.SessionID) *modelClient {
	client := connectClient(table, session)
	client.renewLease(startTime.Add(volume.LeaseTerm), startTime)
	return client
}

func TestPinsAreNeitherEvictedNorCounted(t *testing.T) {
	const pinCount, scannerCount = lease.MaxKeyCount + 1, 8
	table := lease.NewSubleases()
	watcher := connectRenewedClient(table, 1)
	var pins []lease.Pin
	for inode := range volume.InodeID(pinCount) {
		pins = append(pins, table.Pin(watcher.holder, volume.InodeKey(inode), 1))
	}
	require.Empty(t, watcher.recalls)

	holders := []*lease.Holder{watcher.holder}
	for session := range volume.SessionID(scannerCount) {
		holders = append(holders, connectRenewedClient(table, session+2).holder)
	}
	for number := range 2 * lease.MaxKeyCount {
		require.NotZero(t, table.Grant(holders[number%len(holders)], volume.InodeKey(volume.InodeID(pinCount+number)), 2, startTime))
	}
	for number := range 2 * lease.MaxHolderKeyCount {
		require.NotZero(t, table.Grant(watcher.holder, volume.ListingKey(volume.InodeID(number)), 2, startTime))
	}
	require.InDelta(t, pinCount+lease.MaxKeyCount*7/8, table.Count(), lease.MaxKeyCount/8)
	for inode := range volume.InodeID(pinCount) {
		require.NotZero(t, table.GetGrant(watcher.holder, volume.InodeKey(inode)))
	}

	for _, pin := range pins {
		table.Acknowledge(watcher.holder, pin.ID)
	}
	require.Zero(t, table.GetPinnedKeyCount())
	for number := range 2048 {
		table.Grant(watcher.holder, volume.NameKey(volume.InodeID(number), "name"), 2, startTime)
	}
	require.LessOrEqual(t, table.Count(), lease.MaxKeyCount, "released pins are evicted")
}

func TestPinEndsWithItsSubleaseOrItsLatestID(t *testing.T) {
	table, key := lease.NewSubleases(), volume.InodeKey(2)
	client, other := connectRenewedClient(table, 1), connectRenewedClient(table, 2)
	grant := table.Grant(client.holder, key, 1, startTime)
	first, second := table.Pin(client.holder, key, 1), table.Pin(client.holder, key, 1)
	table.Acknowledge(client.holder, first.ID)
	table.Acknowledge(other.holder, second.ID)
	require.True(t, table.IsPinned(key))
	table.Acknowledge(client.holder, second.ID)
	require.False(t, table.IsPinned(key))
	require.Equal(t, grant, table.GetGrant(client.holder, key))

	pin := table.Pin(client.holder, key, 1)
	require.False(t, table.IsQuiescent(startTime))
	table.Recall([]volume.Key{key}, lease.Cause{Index: 5}, startTime)
	require.Equal(t, []uint64{5}, table.GetBlockedIndexes())
	require.True(t, table.IsPinOutstanding(client.holder, key, pin), "the recall replaces the sublease")
	table.Acknowledge(client.holder, client.lastID)
	require.False(t, table.IsPinOutstanding(client.holder, key, pin))

	table.Pin(client.holder, key, 1)
	table.Disconnect(client.holder, true)
	require.Zero(t, table.Count())
	require.Zero(t, table.GetPinnedKeyCount())
	require.Empty(t, table.TakeNewPinnedKeys(0, 1))
}
