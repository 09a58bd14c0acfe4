package client_test

import (
	"io"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// createWithData returns the files of names, each with an uncommitted create and a buffered write.
func (c *testClient) createWithData(directory client.Inode, names ...string) (files []*client.Handle) {
	for _, name := range names {
		file := c.createBuffered(directory, name)
		require.NoError(c.t, file.WriteAt(c.t.Context(), []byte("first,"), 0))
		files = append(files, file)
	}
	return files
}

func (c *testClient) appendSecondPart(name string) {
	file := c.open(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writeAll(c.t, file, []byte("second"))
	require.NoError(c.t, file.Close())
}

func (c *testClient) requireUnpublishable(name string) {
	c.t.Helper()
	require.Equal(c.t, syscall.EIO, client.GetErrno(c.Link(c.t.Context(), name, "published")), name)
	require.Equal(c.t, syscall.EIO, client.GetErrno(c.Rename(c.t.Context(), name, "published")), name)
}

// loseCreates is endSessionDuringCreates, but another client also removes the file "earlier", and adds and removes names, so that no create is restored.
func loseCreates(cluster *testcluster.Cluster, europe *testClient, directory client.Inode, meanwhile func(), names ...string) {
	west := connectClient(europe.t, cluster, "west")
	endSessionDuringCreates(cluster, europe, directory, func() {
		require.NoError(europe.t, west.Inodes().Unlink(europe.t.Context(), directory, "earlier"))
		for _, name := range names {
			require.NoError(europe.t, west.createInode(directory, name, os.O_RDONLY).Flush(europe.t.Context()))
			require.NoError(europe.t, west.Inodes().Unlink(europe.t.Context(), directory, name))
		}
		meanwhile()
	}, names...)
}

// endSessionDuringCreates ends the session of europe while it has created names. It calls meanwhile before the heal.
func endSessionDuringCreates(cluster *testcluster.Cluster, europe *testClient, directory client.Inode, meanwhile func(), names ...string) {
	cluster.Partition("europe")
	for _, file := range europe.createWithData(directory, names...) {
		require.Equal(europe.t, syscall.EIO, client.GetErrno(file.Flush(europe.t.Context())))
	}
	time.Sleep(volume.SessionTerm)
	meanwhile()
	cluster.Heal("europe")
	time.Sleep(volume.SessionTerm)
}

func TestLostCreateIsRestoredAsAnEmptyFileWithLostWrites(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		ctx, east, modifyTime := t.Context(), connectClient(t, cluster, "east"), time.Unix(1000, 0)
		endSessionDuringCreates(cluster, europe, directory, func() {
			east.save("directory/other", nil)
			east.save("directory/removed", nil)
			require.NoError(t, east.Remove(ctx, "directory/removed"))
			time.Sleep(2 * time.Minute)
			_, err := east.Inodes().SetAttributes(ctx, directory, client.AttributeChange{ModifyTime: &modifyTime})
			require.NoError(t, err)
		}, "file")
		require.Equal(t, []string{"earlier", "file", "other"}, europe.listNames("directory"))
		require.True(t, east.stat("directory").ModifyTime.Equal(modifyTime))
		restored := east.stat("directory/file")
		require.Equal(t, []uint64{0, syscall.S_IFREG | 0o644}, []uint64{restored.Size, uint64(restored.Mode)})
		require.Equal(t, syscall.EIO, client.GetErrno(europe.Inodes().CheckFirstSave(ctx, restored.Inode)))
		east.requireUnpublishable("directory/file")

		require.NoError(t, europe.Remove(ctx, "directory/file"))
		europe.appendSecondPart("directory/file")
		require.NoError(t, europe.Rename(ctx, "directory/file", "published"))
	})
}

func TestCommittedCreateIsNotRestoredAfterItsFileWasCollected(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		east := connectClient(t, cluster, "east")
		east.stat("directory")
		file := europe.createWithData(directory, "file")[0]
		// The create has reached the leader, and its result has not returned.
		time.Sleep(3 * europeRoundTrip / 4)
		cluster.Partition("europe")
		require.NoError(t, east.Remove(t.Context(), "directory/file"))
		require.Error(t, file.Flush(t.Context()))
		time.Sleep(3 * time.Minute)
		_, err := east.Inodes().GetAttributes(t.Context(), file.Inode())
		require.ErrorIs(t, err, syscall.ESTALE)
		cluster.Heal("europe")
		time.Sleep(volume.SessionTerm)
		europe.requireAbsent("directory/file")
	})
}

func TestLostCreateEndsWithAnotherClientsUnlinkOfItsName(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		loseCreates(cluster, europe, directory, func() {}, "file")
		europe.requireAbsent("directory/file")
		require.Empty(t, europe.listNames("directory"))
		europe.save("directory/file", []byte("whole"))
		require.NoError(t, europe.Rename(t.Context(), "directory/file", "published"))
	})
}

func TestFileThatContinuesALostCreateCannotBePublished(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		east := connectClient(t, cluster, "east")
		names := []string{"remote-before-heal", "remote", "local"}
		loseCreates(cluster, europe, directory, func() { east.appendSecondPart("directory/remote-before-heal") }, names...)
		east.requireAbsent("directory/remote")
		east.appendSecondPart("directory/remote")
		europe.appendSecondPart("directory/local")
		for _, name := range names {
			name = "directory/" + name
			europe.requireUnpublishable(name)
			east.requireUnpublishable(name)
			europe.requireContent(name, []byte("second"))
			europe.save(name, []byte("whole"))
			require.NoError(t, europe.Link(t.Context(), name, name+".link"))
			require.NoError(t, europe.Rename(t.Context(), name, name+".renamed"))
		}
	})
}

func TestFileThatReplacesALostCreateIsPublishedOnlyByOtherClients(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		ctx, east := t.Context(), connectClient(t, cluster, "east")
		loseCreates(cluster, europe, directory, func() { east.save("directory/before-heal", []byte("east")) }, "before-heal", "after-heal")
		east.save("directory/after-heal", []byte("east"))
		for _, name := range []string{"directory/before-heal", "directory/after-heal"} {
			europe.requireUnpublishable(name)
			europe.requireContent(name, []byte("east"))
			require.NoError(t, east.Rename(ctx, name, name+".east"))
			require.NoError(t, europe.Link(ctx, name+".east", name+".link"), "the file has left the lost name")
		}
	})
}

func TestLostCreateEndsWhenItsClientReplacesTheContent(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		ctx, east := t.Context(), connectClient(t, cluster, "east")
		replacements := map[string]func(name string) error{
			"open":      func(name string) error { return europe.WriteFile(ctx, name, nil, 0o644) },
			"truncate":  func(name string) error { return europe.Truncate(ctx, name, 0) },
			"ftruncate": func(name string) error { return europe.open(name, os.O_WRONLY).Truncate(0) },
			"rename": func(name string) error {
				europe.save("source", nil)
				return europe.Rename(ctx, "source", name)
			},
			"unlink": func(name string) error {
				defer east.save(name, nil)
				return europe.Remove(ctx, name)
			},
			"create": func(name string) error {
				require.NoError(t, east.Remove(ctx, name))
				return europe.WriteFile(ctx, name, nil, 0o644)
			},
		}
		loseCreates(cluster, europe, directory, func() {}, slices.Sorted(maps.Keys(replacements))...)
		for name, replace := range replacements {
			name = "directory/" + name
			east.save(name, []byte("east"))
			require.NoError(t, europe.Truncate(ctx, name, 1))
			europe.requireUnpublishable(name)
			require.NoError(t, replace(name), name)
			require.NoError(t, europe.Rename(ctx, name, name+".renamed"), name)
		}
		require.NoError(t, europe.Rename(ctx, "directory", "moved"))
	})
}

func TestLostCreateIsReportedToReadersSyncsAndDirectoryMoves(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, _ client.Inode) {
		ctx, east := t.Context(), connectClient(t, cluster, "east")
		loseCreates(cluster, europe, europe.makeOwnedDirectory("directory/child"), func() {}, "absent", "empty")
		east.save("directory/child/empty", nil)
		empty := europe.stat("directory/child/empty").Inode
		require.Equal(t, syscall.EIO, client.GetErrno(europe.Inodes().CheckFirstSave(ctx, empty)))
		require.Equal(t, syscall.EIO, client.GetErrno(europe.open("directory/child/empty", os.O_WRONLY).Sync()))
		require.NoError(t, europe.open("directory/child/empty", os.O_WRONLY).Sync())
		require.NoError(t, europe.Inodes().CheckFirstSave(ctx, empty))
		europe.requireUnpublishable("directory/child/empty")

		require.NoError(t, europe.Mkdir(ctx, "unrelated", 0o755))
		require.NoError(t, europe.Rename(ctx, "unrelated", "unrelated.moved"))
		require.Equal(t, syscall.EIO, client.GetErrno(europe.Rename(ctx, "directory", "moved")))
		require.NoError(t, europe.Rename(ctx, "directory", "moved"))
		require.Contains(t, europe.listNames("moved/child"), "empty")
	})
}

func TestSuccessorInheritsLostCreates(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		east := connectClient(t, cluster, "east")
		committed := europe.createWithData(directory, "committed")[0]
		states := map[client.Inode]client.InheritedState{committed.Inode(): committed.GetInheritedState()}
		europe.stat("directory/committed")
		cluster.Partition("europe")
		files := europe.createWithData(directory, "continued", "replaced")
		for _, file := range files {
			states[file.Inode()] = file.GetInheritedState()
		}
		for _, file := range append(files, committed) {
			require.Error(t, file.Flush(t.Context()))
		}
		time.Sleep(volume.SessionTerm)
		east.save("directory/replaced", []byte("east"))
		east.save("directory/committed", []byte("east"))

		successor := connectClient(t, cluster, "west")
		for inode, state := range states {
			successor.Inodes().InheritFile(inode, state)
		}
		require.Equal(t, syscall.EIO, client.GetErrno(successor.Inodes().SyncDirectory(t.Context(), directory)))
		require.EqualValues(t, syscall.S_IFREG|0o644, east.stat("directory/continued").Mode)
		successor.appendSecondPart("directory/continued")
		east.requireUnpublishable("directory/continued")
		successor.requireUnpublishable("directory/replaced")
		require.NoError(t, successor.Rename(t.Context(), "directory/committed", "published"), "another client has rewritten the file itself")
		cluster.Heal("europe")
		time.Sleep(volume.SessionTerm)
	})
}

func TestRacingAppendersOpenOneFileDuringAPartition(t *testing.T) {
	for name, flags := range map[string]int{"append": os.O_WRONLY | os.O_APPEND, "update": os.O_RDWR} {
		t.Run(name, func(t *testing.T) {
			runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, _ client.Inode) {
				east, opened := connectClient(t, cluster, "east"), make(chan *client.File)
				cluster.Partition("europe")
				go func() {
					file, _ := europe.OpenFile(t.Context(), "directory/log", flags|os.O_CREATE, 0o644)
					opened <- file
				}()
				east.appendSecondPart("directory/log")
				cluster.Heal("europe")
				file := <-opened
				require.NotNil(t, file)
				_, err := file.Seek(0, io.SeekEnd)
				require.NoError(t, err)
				writeAll(t, file, []byte(",europe"))
				require.NoError(t, file.Close())
				east.requireContent("directory/log", []byte("second,europe"))
			})
		})
	}
}

func TestAppendDoesNotSucceedOnACreateThatLosesItsName(t *testing.T) {
	runWithOwnedDirectory(t, func(t *testing.T, cluster *testcluster.Cluster, europe *testClient, directory client.Inode) {
		east, result := connectClient(t, cluster, "east"), make(chan error)
		cluster.Partition("europe")
		file := europe.createBuffered(directory, "log")
		go func() { result <- file.Append(t.Context(), []byte("europe")) }()
		east.appendSecondPart("directory/log")
		cluster.Heal("europe")
		require.Equal(t, syscall.EIO, client.GetErrno(<-result))
	})
}
