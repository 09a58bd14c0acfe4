package mount

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// recordTestLock records that the owner of the first lock holds exactly locks, through file.
func recordTestLock(t *testing.T, table *fileTable, file *openFile, locks ...client.Lock) {
	require.NoError(t, table.locks.recordRanges(file.inode, getLockOwner(locks[0]), lockGrant{fileNumber: file.number}, func() []client.Lock { return locks }))
}

func TestLostLockEndsWithItsLastByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newTestTable(t)
		table := newFileTable(shared)
		file, err := table.addFile(testInode, syscall.O_RDWR, nil)
		require.NoError(t, err)
		newRange := func(owner, start, end uint64) client.Lock {
			return client.Lock{Kind: client.LockKindRecord, Owner: owner, Start: start, End: end}
		}
		recordTestLock(t, table, file, newRange(1, 0, 99))
		recordTestLock(t, table, file, newRange(1, 0, 9), newRange(1, 20, 29))
		recordTestLock(t, table, file, newRange(2, 50, 59))
		require.NoError(t, table.locks.recordRanges(testInode, getLockOwner(newRange(2, 0, 0)), lockGrant{}, func() []client.Lock { return nil }))

		for _, unlock := range []client.Lock{newRange(2, 0, 99), {Owner: 1, End: 99}, newRange(1, 5, 24), newRange(1, 0, 4), newRange(1, 25, 29)} {
			table = newFileTable(shared)
			require.ErrorIs(t, table.checkWritable(), errLockLost, "before %+v", unlock)
			require.NoError(t, table.locks.releaseLostRange(testInode, unlock))
		}
		require.NoError(t, table.checkWritable())
		require.NoError(t, newFileTable(shared).checkWritable())
	})
}

func TestGrantIsRecordedApartFromEarlierRanges(t *testing.T) {
	shared := newTestTable(t)
	table := newFileTable(shared)
	for index, end := range []uint64{9, 19} {
		grant := lockGrant{unique: uint64(index) + 1, fileNumber: 1}
		require.NoError(t, table.locks.recordRanges(testInode, lockOwner{}, grant, func() []client.Lock { return []client.Lock{{End: end}} }))
	}
	entries, err := shared.Locks.ReadEntries()
	require.NoError(t, err)
	require.ElementsMatch(t, []supervisor.LockEntry{
		{},
		{Inode: uint64(testInode), FileHandle: 1, End: 9},
		{Inode: uint64(testInode), FileHandle: 1, Start: 10, End: 19, GrantUnique: 2},
	}, entries)
}
