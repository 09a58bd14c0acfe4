package lease_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

func newNameRequest(index int) lease.WriteRequest {
	return lease.WriteRequest{Key: volume.NameKey(volume.RootInode, fmt.Sprint(index)), Mode: lease.ModeExclusive}
}

func TestRecalledNamesAreReservedUpToTheLimit(t *testing.T) {
	const transferIndex = 5
	f := newWriteFixture()
	client := f.connect(1)
	var outcomes []*writeOutcome
	for index := range lease.MaxReservedNameCount + 1 {
		require.False(t, f.table.IsBlocking(transferIndex))
		outcomes = append(outcomes, f.add(client, newNameRequest(index)))
		f.table.Recall(outcomes[index].granted, transferIndex, startTime)
		require.True(t, outcomes[index].isRecalled)
	}
	require.True(t, f.table.IsBlocking(transferIndex))
	require.Len(t, f.table.ListReservedNames(), lease.MaxReservedNameCount)

	f.table.TakeUnblocked()
	f.returnLease(outcomes[0])
	require.True(t, f.table.TakeUnblocked(), "other regions must hear of the end of a reservation")
	f.table.FollowCreate(newNameRequest(1).Key, 1, outcomes[1].granted.Token, leasedFile, startTime)
	require.True(t, f.table.TakeUnblocked())
	require.Equal(t, newNameRequest(2).Key, f.table.ListReservedNames()[0])
}

func TestReservationDoesNotReplaceTheWaitAfterASnapshot(t *testing.T) {
	f := newWriteFixture()
	granted := f.add(f.connect(1), newNameRequest(0)).granted
	f.table.Recall(granted, lease.AllIndexes, startTime)
	f.table.Recall(granted, 5, startTime)
	require.Equal(t, []uint64{lease.AllIndexes, 5}, f.table.GetBlockedIndexes())
}

func TestNameThatAnotherRegionHasReservedIsNotGranted(t *testing.T) {
	f := newWriteFixture()
	client, request := f.connect(1), newNameRequest(0)
	f.reservedName = request.Key
	require.False(t, f.table.IsGrantable(request))
	waiting := f.add(client, request)
	require.NotNil(t, f.add(client, newNameRequest(1)).granted)
	f.table.GrantConfirmed(startTime)
	require.Nil(t, waiting.granted)
	f.reservedName = volume.Key{}
	f.table.GrantConfirmed(startTime)
	require.NotNil(t, waiting.granted)
}
