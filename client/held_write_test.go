package client_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

func TestHeldWriteReportsAFullVolume(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east := connectClient(t, cluster, "east")
		east.fillVolume()
		file := east.open("file", os.O_WRONLY|os.O_CREATE)
		hold, err := east.Inodes().HoldWriteLease(t.Context(), file.Handle().Inode())
		require.NoError(t, err)
		err = file.Handle().WriteHeld(t.Context(), hold, generateData("record", volume.MaxChunkSize), 0)
		hold.Release()
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.NoError(t, file.Close(), "no accepted write was lost")
	})
}
