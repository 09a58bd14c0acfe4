package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestEverySyncOfABufferedTableIncludesItsBuffer(t *testing.T) {
	for name, finish := range map[string]func(vfs.File) error{
		"Sync": vfs.File.Sync, "SyncData": vfs.File.SyncData, "Close": vfs.File.Close,
		"SyncTo": func(file vfs.File) error {
			_, err := file.SyncTo(1)
			return err
		},
	} {
		memory := vfs.NewMem()
		file, err := BufferTables(memory).Create("1.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte("block"))
		require.NoError(t, err)
		info, err := memory.Stat("1.sst")
		require.NoError(t, err)
		require.Zero(t, info.Size())
		require.NoError(t, finish(file))
		info, err = memory.Stat("1.sst")
		require.NoError(t, err)
		require.EqualValues(t, len("block"), info.Size(), name)
	}
}
