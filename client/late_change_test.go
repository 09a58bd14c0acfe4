package client_test

import (
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestPinnedWriteUndoesNoChangeOfAnExpiredLease(t *testing.T) {
	for name, test := range map[string]struct {
		saveChange      func(silent *testClient, file *client.File) error
		expectedErrno   syscall.Errno
		expectedContent string
	}{
		"buffered write": {func(_ *testClient, file *client.File) error {
			if _, err := file.WriteAt([]byte("N"), 2); err != nil {
				return err
			}
			return file.Sync()
		}, syscall.EIO, "S..."},
		"truncation": {func(silent *testClient, _ *client.File) error {
			return silent.Truncate(silent.t.Context(), "file", 2)
		}, 0, "S."},
		"hole": {func(silent *testClient, file *client.File) error {
			return file.Handle().Allocate(silent.t.Context(), client.Allocation{Offset: 2, Length: 1, IsErasing: true, KeepsSize: true})
		}, 0, "S.\x00."},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				silent, mapper := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
				mapper.save("file", nil)
				file, mapped := silent.open("file", os.O_WRONLY), mapper.open("file", os.O_RDWR)
				writeAll(t, file, []byte("...."))
				// This commits the write.
				require.NoError(t, silent.Truncate(t.Context(), "file", 4))
				silent.requireContent("file", []byte("...."))

				cluster.Partition(silent.host.Name)
				writeBackDue := make(chan struct{})
				startWriteBack := sync.OnceFunc(func() { close(writeBackDue) })
				outcome := make(chan error, 1)
				go func() {
					outcome <- test.saveChange(silent, file)
					startWriteBack()
				}()
				pin, err := mapper.Inodes().PinWriteLease(t.Context(), mapped.Handle().Inode(), startWriteBack)
				require.NoError(t, err)
				mapper.requireContent("file", []byte("...."))
				cluster.Heal("all")

				<-writeBackDue
				require.NoError(t, mapped.Handle().WritePinned(t.Context(), pin, []byte("S..."), 0))
				pin.Release()
				require.NoError(t, mapped.Close())
				require.Equal(t, test.expectedErrno, client.GetErrno(<-outcome))
				mapper.requireContent("file", []byte(test.expectedContent))
				require.Equal(t, test.expectedErrno, client.GetErrno(file.Close()))
			})
		})
	}
}

func TestMappingAfterHoldFencesEarlierLeases(t *testing.T) {
	for name, expectedErrno := range map[string]syscall.Errno{"hold": 0, "mapping": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				silent, holder := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
				holder.save("log", nil)
				file, inode := silent.open("log", os.O_WRONLY|os.O_APPEND), holder.open("log", os.O_RDWR).Handle().Inode()
				writeAll(t, file, []byte("record"))
				cluster.Partition(silent.host.Name)

				hold, err := holder.Inodes().HoldWriteLease(t.Context(), inode)
				require.NoError(t, err)
				defer hold.Release()
				if expectedErrno != 0 {
					// The pin ignores its recall, so its fence stays.
					mappingPin, err := holder.Inodes().PinWriteLease(t.Context(), inode, func() {})
					require.NoError(t, err)
					defer mappingPin.Release()
				}
				cluster.Heal("all")
				require.Equal(t, expectedErrno, client.GetErrno(file.Close()))
			})
		})
	}
}

func TestPinWithoutStoresLosesNoChangeOfAnExpiredLease(t *testing.T) {
	for name, test := range map[string]struct {
		flags           int
		data            []byte
		expectedContent []byte
	}{
		"append":      {os.O_APPEND, []byte("new"), []byte("oldnew")},
		"overwrite":   {0, []byte("new"), []byte("new")},
		"with chunks": {0, generateData("new", 200_000), generateData("new", 200_000)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				silent, reader := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
				reader.save("file", []byte("old"))
				file, inode := silent.open("file", os.O_WRONLY|test.flags), reader.open("file", os.O_RDWR).Handle().Inode()
				writeAll(t, file, test.data)
				cluster.Partition(silent.host.Name)
				recalled := make(chan struct{})
				pin, err := reader.Inodes().PinWriteLease(t.Context(), inode, func() { close(recalled) })
				require.NoError(t, err)
				go func() {
					<-recalled
					pin.Release()
				}()
				cluster.Heal("all")
				require.NoError(t, file.Close())
				reader.requireContent("file", test.expectedContent)
			})
		})
	}
}
