package client_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func (c *testClient) appendAndClose(name string) {
	file := c.open(name, os.O_WRONLY|os.O_APPEND)
	writeAll(c.t, file, []byte("saved"))
	require.NoError(c.t, file.Close())
}

func TestOnlyAFileWithoutSavedBytesFailsTheCheckOfItsFirstSave(t *testing.T) {
	type step func(loser, other *testClient, file *client.File)
	appendOnLoser := func(loser, _ *testClient, _ *client.File) { loser.appendAndClose("file") }
	appendOnOther := func(_, other *testClient, _ *client.File) { other.appendAndClose("file") }
	commitInBackground := func(loser, _ *testClient, file *client.File) {
		writeAll(loser.t, file, []byte("committed"))
		waitUntil(loser.t, "the background commit has ended", func() bool { return loser.Inodes().IsSettled(file.Handle().Inode()) })
	}
	for name, test := range map[string]struct {
		initialContent        []byte
		beforeLoss, afterLoss step
		expectedErrno         syscall.Errno
	}{
		"empty":             {expectedErrno: syscall.EIO},
		"background commit": {beforeLoss: commitInBackground, expectedErrno: syscall.EIO},
		"sync without data": {expectedErrno: syscall.EIO, beforeLoss: func(loser, _ *testClient, file *client.File) {
			require.NoError(loser.t, file.Sync())
		}},
		"later close without data": {expectedErrno: syscall.EIO, afterLoss: func(loser, _ *testClient, _ *client.File) {
			require.NoError(loser.t, loser.open("file", os.O_WRONLY).Close())
		}},
		"earlier content": {initialContent: []byte("saved")},
		"sync by a reader": {beforeLoss: func(loser, _ *testClient, file *client.File) {
			writeAll(loser.t, file, []byte("saved"))
			require.NoError(loser.t, loser.open("file", os.O_RDONLY).Sync())
		}},
		"link": {beforeLoss: func(loser, _ *testClient, file *client.File) {
			commitInBackground(loser, nil, file)
			require.NoError(loser.t, loser.Link(loser.t.Context(), "file", "link"))
		}},
		"synchronous write": {beforeLoss: func(loser, _ *testClient, _ *client.File) {
			writeAll(loser.t, loser.open("file", os.O_WRONLY|os.O_SYNC), []byte("saved"))
		}},
		"earlier save by another descriptor": {beforeLoss: appendOnLoser},
		"later save by another descriptor":   {afterLoss: appendOnLoser},
		"earlier save by another client":     {beforeLoss: appendOnOther},
		"later save by another client":       {afterLoss: appendOnOther},
		"rewrite by another client":          {afterLoss: func(_, other *testClient, _ *client.File) { other.save("file", nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				loser, other := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
				loser.save("file", test.initialContent)
				file := loser.open("file", os.O_WRONLY|os.O_APPEND)
				inode := file.Handle().Inode()
				if test.beforeLoss != nil {
					test.beforeLoss(loser, other, file)
				}
				loser.loseWrite(cluster, file)
				require.ErrorIs(t, file.Close(), syscall.EIO)
				if test.afterLoss != nil {
					require.ErrorIs(t, loser.Inodes().CheckFirstSave(t.Context(), inode), syscall.EIO)
					test.afterLoss(loser, other, file)
				}

				successor := connectClient(t, cluster, "west")
				successor.Inodes().InheritFile(inode, loser.Inodes().GetInheritedState(inode))
				for _, checker := range []*testClient{loser, successor} {
					require.Equal(t, test.expectedErrno, client.GetErrno(checker.Inodes().CheckFirstSave(t.Context(), inode)))
				}
				require.NoError(t, other.Inodes().CheckFirstSave(t.Context(), inode))
			})
		})
	}
}

func TestSaveInTheSessionOfALossEndsItsRefusal(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west")
		require.ErrorIs(t, west.WriteFile(t.Context(), "file", make([]byte, overflowSize), 0o644), syscall.ENOSPC)
		inode := west.stat("file").Inode
		require.ErrorIs(t, west.Inodes().CheckFirstSave(t.Context(), inode), syscall.EIO)
		west.appendAndClose("file")
		require.NoError(t, west.Inodes().CheckFirstSave(t.Context(), inode))
	})
}
