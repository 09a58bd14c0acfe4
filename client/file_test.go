package client_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestSaveIsVisibleInOtherRegions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, europe := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe")
		for _, size := range []int{0, 1, 4096, 4097, 300_000, 9 << 20} {
			name := fmt.Sprint("file-", size)
			europe.requireAbsent(name)
			for _, data := range [][]byte{generateData(name, size), generateData("same size", size), generateData("shorter", size/2)} {
				west.save(name, data)
				europe.requireContent(name, data)
				west.requireContent(name, data)
			}
		}
	})
}

func TestRandomChangesOfOneFileMatchModel(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, europe := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe")
		random := rand.New(rand.NewPCG(1, 2))
		file := west.open("file", os.O_RDWR|os.O_CREATE)
		var expected []byte
		resize := func(size int) { expected = append(expected, make([]byte, max(0, size-len(expected)))...)[:size] }
		for step := range 600 {
			offset, data := random.IntN(400_000), generateData(fmt.Sprint(step), 1+random.IntN(1<<random.IntN(18)))
			switch random.IntN(12) {
			case 0:
				require.NoError(t, file.Truncate(int64(offset)))
				resize(offset)
			case 1:
				require.NoError(t, file.Handle().Append(t.Context(), data))
				expected = append(expected, data...)
			case 2:
				// Commits start and finish in the background while the next steps run.
				time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			case 3:
				require.NoError(t, file.Sync())
				europe.requireContent("file", expected)
			case 4, 5, 6:
				count, err := file.ReadAt(data, int64(offset))
				if err != nil {
					require.ErrorIs(t, err, io.EOF)
				}
				require.True(t, bytes.Equal(expected[min(offset, len(expected)):min(offset+len(data), len(expected))], data[:count]), "step %d", step)
			default:
				_, err := file.WriteAt(data, int64(offset))
				require.NoError(t, err)
				resize(max(len(expected), offset+len(data)))
				copy(expected[offset:], data)
			}
			require.EqualValues(t, len(expected), west.stat("file").Size, "step %d", step)
		}
		require.NoError(t, file.Close())
		europe.requireContent("file", expected)
	})
}

func TestSaveIsTwoCommitsAndCleanSyncIsFree(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east := connectClient(t, cluster, "east")
		file := east.open("file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		writeAll(t, file, []byte("data"))
		require.NoError(t, file.Sync())
		require.EqualValues(t, 2, east.getMetric("kivo_client_commits_total"))
		require.Zero(t, east.countRequests(func() { require.NoError(t, file.Sync()) }))
		require.Zero(t, east.countRequests(func() { require.NoError(t, file.Close()) }))
		require.ErrorIs(t, file.Close(), fs.ErrClosed)
	})
}

func TestOpenFileCommitsInBackground(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, europe := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe")
		file := west.open("file", os.O_WRONLY|os.O_CREATE)
		writeAll(t, file, []byte("data"))
		waitUntil(t, "the data is visible", func() bool {
			content, _ := europe.ReadFile(t.Context(), "file")
			return string(content) == "data"
		})
		require.NoError(t, file.Close())
	})
}

func TestShortRewriteIsAtomic(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		west.save("file", []byte("old content"))
		file := west.open("file", os.O_WRONLY|os.O_TRUNC)
		time.Sleep(100 * time.Millisecond)
		west.requireContent("file", nil)
		east.requireContent("file", []byte("old content"))
		writeAll(t, file, []byte("new"))
		require.NoError(t, file.Close())
		east.requireContent("file", []byte("new"))
	})
}

func TestUnsavedFileIsVisibleToItsClient(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, ctx := connectClient(t, cluster, "west"), t.Context()
		checks := map[string]func(directory, name string){
			"read":   func(_, name string) { west.requireContent(name, []byte("data")) },
			"list":   func(directory, _ string) { require.Equal(t, []string{"file"}, west.listNames(directory)) },
			"rmdir":  func(directory, _ string) { require.ErrorIs(t, west.Remove(ctx, directory), syscall.ENOTEMPTY) },
			"mkdir":  func(_, name string) { require.ErrorIs(t, west.Mkdir(ctx, name, 0o755), syscall.EEXIST) },
			"unlink": func(_, name string) { require.NoError(t, west.Remove(ctx, name)); west.requireAbsent(name) },
			"rename": func(_, name string) {
				require.NoError(t, west.Rename(ctx, name, "new"))
				west.requireContent("new", []byte("data"))
			},
			"link": func(_, name string) {
				require.NoError(t, west.Link(ctx, name, "second"))
				require.EqualValues(t, 2, west.stat(name).LinkCount)
			},
			"replace": func(_, name string) { west.save("source", nil); require.NoError(t, west.Rename(ctx, "source", name)) },
			"xattr": func(_, name string) {
				inode := west.stat(name).Inode
				_, err := west.Inodes().GetXattr(ctx, inode, "user.a")
				require.ErrorIs(t, err, syscall.ENODATA)
				require.NoError(t, west.Inodes().SetXattr(ctx, inode, "user.a", []byte("value"), client.XattrCreate))
				value, err := west.Inodes().GetXattr(ctx, inode, "user.a")
				require.NoError(t, err)
				require.Equal(t, "value", string(value))
			},
		}
		for directory, check := range checks {
			require.NoError(t, west.Mkdir(ctx, directory, 0o755))
			file := west.open(directory+"/file", os.O_WRONLY|os.O_CREATE)
			writeAll(t, file, []byte("data"))
			check(directory, directory+"/file")
			require.NoError(t, file.Close(), directory)
		}
	})
}

// createAfterLookup creates name in the root as a caller does whose lookup found it absent.
func createAfterLookup(t *testing.T, creator *testClient, name string, uid uint32) *client.Handle {
	t.Helper()
	handle, _, err := creator.Inodes().Create(t.Context(), client.RootInode, name, os.O_RDWR, client.NewInode{Mode: 0o600, UID: uid, GID: uid})
	require.NoError(t, err)
	t.Cleanup(handle.Release)
	return handle
}

// makeDirectoryInOtherShard returns the path of a new directory whose shard is not the root's.
func makeDirectoryInOtherShard(t *testing.T, c *testClient) string {
	t.Helper()
	for index := range 64 {
		name := fmt.Sprint("directory-", index)
		require.NoError(t, c.Mkdir(t.Context(), name, 0o755))
		if c.stat(name).Inode>>56 != 0 {
			return name
		}
	}
	require.FailNow(t, "64 directories stayed in shard 0")
	return ""
}

func TestExclusiveCreateHasOneWinner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		errnos := make([]syscall.Errno, 6)
		var racers sync.WaitGroup
		var clients []*testClient
		for _, region := range []string{"east", "west", "europe"} {
			clients = append(clients, connectClient(t, cluster, region))
		}
		for index := range errnos {
			racers.Go(func() {
				file, err := clients[index%3].OpenFile(t.Context(), "lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
				if errnos[index] = client.GetErrno(err); err == nil {
					assert.NoError(t, file.Close())
				}
			})
		}
		racers.Wait()
		slices.Sort(errnos)
		require.Equal(t, append([]syscall.Errno{0}, slices.Repeat([]syscall.Errno{syscall.EEXIST}, 5)...), errnos)
	})
}

func TestAppendsLandWholeAndOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const recordCount = 24
		regions, sizes := []string{"east", "west", "europe"}, []int{200, 5000, 100_000}
		records := map[string][]byte{}
		var writers sync.WaitGroup
		for _, region := range regions {
			var own [][]byte
			for index := range recordCount {
				record := generateData(fmt.Sprint(region, index), sizes[index%len(sizes)])
				own, records[string(record[:16])] = append(own, record), record
			}
			writer := connectClient(t, cluster, region)
			writers.Go(func() {
				file, err := writer.OpenFile(t.Context(), "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
				if !assert.NoError(t, err) {
					return
				}
				for index, record := range own {
					_, err := file.Write(record)
					assert.NoError(t, err)
					if index%4 == 0 {
						assert.NoError(t, file.Sync())
					}
				}
				assert.NoError(t, file.Close())
			})
		}
		writers.Wait()
		content, err := connectClient(t, cluster, "west").ReadFile(t.Context(), "log")
		require.NoError(t, err)
		for len(content) > 0 {
			record := records[string(content[:16])]
			require.True(t, record != nil && bytes.HasPrefix(content, record), "torn or repeated record")
			delete(records, string(content[:16]))
			content = content[len(record):]
		}
		require.Empty(t, records)
	})
}

func TestAttributesSetWhileWritingSurviveClose(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, europe, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe"), t.Context()
		modifyTime := time.Unix(1_000_000_000, 123_456_789)
		file := west.open("file", os.O_WRONLY|os.O_CREATE)
		writeAll(t, file, generateData("file", 50_000))
		for _, change := range []client.AttributeChange{
			{AccessTime: &modifyTime, ModifyTime: &modifyTime}, {UID: new(uint32(7)), GID: new(uint32(8))}, {Mode: new(uint32(0o4750))},
		} {
			change.IsBufferable = true
			_, err := west.Inodes().SetAttributes(ctx, file.Handle().Inode(), change)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
		// The change of the owner removes access, so it follows the data in a commit of its own, and the mode follows that.
		require.EqualValues(t, 4, west.getMetric("kivo_client_commits_total"))
		attributes := europe.stat("file")
		require.Equal(t, modifyTime, attributes.ModifyTime)
		require.Equal(t, []uint32{syscall.S_IFREG | 0o4750, 7, 8}, []uint32{attributes.Mode, attributes.UID, attributes.GID})

		require.NoError(t, west.Chmod(ctx, "file", 0o600))
		require.EqualValues(t, syscall.S_IFREG|0o600, europe.stat("file").Mode)
	})
}

func TestOpenFileSurvivesUnlink(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		data := generateData("file", 100_000)
		east.save("open", data)
		east.save("closed", data)
		file, closedInode := west.open("open", os.O_RDWR), west.stat("closed").Inode
		require.NoError(t, east.Remove(ctx, "open"))
		require.NoError(t, east.Remove(ctx, "closed"))

		time.Sleep(3 * time.Second)
		_, _, err := west.Inodes().Open(ctx, closedInode, os.O_RDONLY)
		require.ErrorIs(t, err, syscall.ESTALE)
		waitUntil(t, "the closed file is collected", func() bool {
			_, err := west.Inodes().GetAttributes(ctx, closedInode)
			return client.GetErrno(err) == syscall.ESTALE
		})
		_, err = file.WriteAt([]byte("end"), int64(len(data)))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.True(t, bytes.Equal(append(data, "end"...), content))
		require.NoError(t, file.Close())
	})
}

func TestSmallWriteBufferDoesNotBlockManyFiles(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west", func(options *client.Options) {
			options.WriteBufferSize, options.CacheSize = client.MinWriteBufferSize, client.MinCacheSize
		})
		data := generateData("file", 3<<20)
		var files []*client.File
		for index := range 8 {
			files = append(files, west.open(fmt.Sprint(index), os.O_WRONLY|os.O_CREATE))
			writeAll(t, files[index], data)
		}
		require.Positive(t, west.getMetric("kivo_client_write_stalls_total"))
		for index, file := range files {
			require.NoError(t, file.Close())
			west.requireContent(fmt.Sprint(index), data)
		}
		require.LessOrEqual(t, west.getMetric("kivo_client_cache_bytes"), float64(client.MinCacheSize))
	})
}

func TestFragmentedSparseFileReadsBack(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, europe := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe")
		const fragmentCount, stride = 6000, 100
		expected := make([]byte, fragmentCount*stride)
		file := west.open("file", os.O_WRONLY|os.O_CREATE)
		for index := range fragmentCount {
			fragment := generateData(fmt.Sprint(index), stride/2)
			copy(expected[index*stride:], fragment)
			_, err := file.WriteAt(fragment, int64(index*stride))
			require.NoError(t, err)
		}
		require.NoError(t, file.Truncate(int64(len(expected))))
		require.NoError(t, file.Close())
		europe.requireContent("file", expected)
	})
}

func TestAttributeChangeIsInvisibleBeforeItsCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		europe, east := connectClient(t, cluster, "europe"), connectClient(t, cluster, "east")
		europe.save("file", nil)
		europe.waitUntilWarm(func() { europe.stat("file") })
		var changer sync.WaitGroup
		changer.Go(func() { assert.NoError(t, europe.Chmod(t.Context(), "file", 0o600)) })
		for europe.stat("file").Mode&0o777 != 0o600 {
			time.Sleep(time.Millisecond)
		}
		require.EqualValues(t, 0o600, east.stat("file").Mode&0o777)
		changer.Wait()
	})
}

func TestSizeNeverEndsInsideAnotherClientsRecord(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		east.save("log", nil)
		first, second := west.open("log", os.O_WRONLY|os.O_APPEND), east.open("log", os.O_WRONLY|os.O_APPEND)
		writeAll(t, first, []byte("short;"))
		size := west.stat("log").Size
		writeAll(t, second, []byte("a longer record;"))
		require.NoError(t, second.Close())
		require.NoError(t, first.Close())
		content, err := east.ReadFile(t.Context(), "log")
		require.NoError(t, err)
		require.Equal(t, "short;", string(content[:size]))
	})
}

func TestOpenSucceedsIfFileIsReplacedAfterLookup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		for _, directory := range []string{".", makeDirectoryInOtherShard(t, east)} {
			for _, replacer := range []*testClient{west, east} {
				east.save("file", []byte("old"))
				east.save(directory+"/new", nil)
				entry, err := west.Inodes().Lookup(ctx, client.RootInode, "file")
				require.NoError(t, err)
				require.NoError(t, replacer.Rename(ctx, directory+"/new", "file"))
				handle, attributes, err := west.Inodes().Open(ctx, entry.Inode, os.O_RDONLY)
				require.NoError(t, err)
				require.EqualValues(t, 3, attributes.Size)
				handle.Release()
			}
		}
	})
}
