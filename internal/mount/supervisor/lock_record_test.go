package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNextMountInheritsTheLockRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "locks")
	replaceRecord := func(deviceNumber uint64, expectedSession string, expected ...LockEntry) *LockRecord {
		record, err := replaceLockRecord(path, deviceNumber)
		require.NoError(t, err)
		session, err := record.LoadSession()
		require.NoError(t, err)
		require.Equal(t, expectedSession, string(session))
		entries, err := record.ReadEntries()
		require.NoError(t, err)
		require.ElementsMatch(t, expected, entries)
		return record
	}
	first := replaceRecord(1, "")
	require.NoError(t, first.StoreSession([]byte("first")))
	require.NoError(t, first.WriteEntry(1, LockEntry{Inode: 7, FileHandle: 1, End: 9}))
	require.NoError(t, first.WriteEntry(2, LockEntry{Inode: 7, FileHandle: 2, Start: 20, End: 29}))
	require.NoError(t, first.file.Close())

	orphan := LockEntry{Inode: 7, DeviceNumber: 1}
	running := replaceRecord(2, "first", orphan)
	third := replaceRecord(3, "", orphan)
	require.NoError(t, running.file.Close())
	require.NoError(t, third.file.Close())
	// The device number is reused.
	require.NoError(t, replaceRecord(1, "").file.Close())

	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, replaceRecord(1, "").file.Close())
}
