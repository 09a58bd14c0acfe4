package maintenance_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/node/snapshotcut"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// The documented bound: the chunks of a file take at most 2.5 times its data, plus 32 KiB.
func getSpaceLimit(dataSize int) int { return dataSize*5/2 + 32<<10 }

func (f *fixture) waitForRewrites() {
	f.WaitUntilEmpty(5*time.Minute, metapb.Queue_QUEUE_UPLOADS, metapb.Queue_QUEUE_ERASED_RANGES, metapb.Queue_QUEUE_SURVEYS, metapb.Queue_QUEUE_REWRITES)
	time.Sleep(5 * time.Second) // Garbage is deleted after 2 s.
}

// Edit also loses some uploads, so rewrites meet rollbacks.
func TestRandomEditsStayWithinTheSpaceBound(t *testing.T) {
	for seed := range uint64(6) {
		runFixture(t, func(t *testing.T, f *fixture) {
			random, inode := rand.New(rand.NewPCG(seed, 0)), f.createFile("file")
			var expected []byte
			for round := range 200 {
				edit := fsmodel.Edit{Kind: fsmodel.EditWrite, Offset: random.Uint64N(uint64(len(expected)) + 1)}
				if random.IntN(8) == 0 {
					edit.Kind, expected = fsmodel.EditTruncate, expected[:edit.Offset]
				} else {
					edit.Data = chunktest.GenerateData(random.Uint64(), 1+random.IntN([]int{100, 10_000, 300_000}[random.IntN(3)]))
					expected = append(expected, make([]byte, max(int(edit.Offset)+len(edit.Data)-len(expected), 0))...)
					copy(expected[edit.Offset:], edit.Data)
				}
				require.NoError(t, f.fs.Edit(inode, []fsmodel.Edit{edit}))
				time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
				if round%20 == 19 {
					f.waitForRewrites()
					require.True(t, bytes.Equal(expected, f.readFile(inode)), "seed %d, round %d", seed, round)
					require.LessOrEqual(t, f.GetStoredSize(), getSpaceLimit(len(expected)), "seed %d, round %d", seed, round)
					f.RequireConsistent()
				}
			}
		})
	}
}

// writeSparseFile creates a file with the first 5,000 bytes of a larger chunk, which it returns.
func writeSparseFile(t *testing.T, v *namespacetest.Volume, version volume.ClusterVersion, inode uint64) *metapb.ChunkReference {
	const session = 100
	chunk, err := v.UploadChunk(t.Context(), session, inode, volume.InodeID(inode), chunktest.GenerateData(inode, 100_000))
	require.NoError(t, err)
	write := &metapb.Write{
		Inode: inode, Create: &metapb.Create{Directory: root, Name: fmt.Append(nil, inode)}, Extents: []*metapb.Extent{{Length: 5000, Chunk: chunk}},
	}
	require.Zero(t, v.Apply(namespace.Context{Version: version, Session: session, Sequence: inode}, namespacetest.WrapWrite(write)).Errno)
	return chunk
}

func TestChunksThatDiedUnderVersion1AreRewritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 300
		v := namespacetest.NewVolume(t, 1)
		for inode := range uint64(fileCount) {
			writeSparseFile(t, v, volume.ClusterVersion1, 10+inode)
		}
		require.Zero(t, v.GetQueueLength(metapb.Queue_QUEUE_REWRITES))
		namespace.UpgradeToVersion2(v.GetStore(0))
		_, err := v.Execute(t.Context(), 0, &metapb.NamespaceCommand{}) // The entry that raises the version.
		require.NoError(t, err)
		v.StartMaintenance()
		f := &fixture{Volume: v, t: t, fs: namespacetest.FileSystem{Client: v.NewClient(0, 0)}}
		f.waitForRewrites()
		require.Equal(t, fileCount*5000, f.GetStoredSize())
		require.Equal(t, chunktest.GenerateData(10, 5000), f.readFile(10))
		f.RequireConsistent()
	})
}

func TestLostChunkHoldsUpNoOtherRewrite(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.DeleteChunks(t.Context(), []*metapb.ChunkReference{writeSparseFile(t, f.Volume, volume.ClusterVersion2, 10)}))
		time.Sleep(time.Minute)
		writeSparseFile(t, f.Volume, volume.ClusterVersion2, 11)
		time.Sleep(time.Minute)
		require.Equal(t, 5000, f.GetStoredSize())
		require.EqualValues(t, 1, f.GetQueueLength(metapb.Queue_QUEUE_REWRITES))
	})
}

func TestRewriteThatFreesNothingWaitsWhileSpaceIsShort(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.IsShortOfSpace.Store(true)
		writeSparseFile(t, f.Volume, volume.LatestClusterVersion, 10)
		_, err := f.GetSnapshotShards().Cut(t.Context(), &metapb.SnapshotID{Number: 1, Nonce: 1}, snapshotcut.Plan{})
		require.NoError(t, err)
		writeSparseFile(t, f.Volume, volume.LatestClusterVersion, 11)
		time.Sleep(time.Minute)
		require.Equal(t, 100_000+5000, f.GetStoredSize(), "only the file that the snapshot lacks is rewritten")
		require.EqualValues(t, 1, f.GetQueueLength(metapb.Queue_QUEUE_REWRITES))
		require.NoError(t, f.View(0, func(store kv.Reader) {
			require.Zero(t, maintenance.EstimateGarbageSize(store, nil), "no upload may wait for the deferred rewrite")
		}))

		require.NoError(t, f.GetSnapshotShards().Delete(t.Context(), 0, &metapb.SnapshotID{Number: 1, Nonce: 1}))
		f.waitForRewrites()
		require.Equal(t, 2*5000, f.GetStoredSize())
	})
}

func TestIntentWithAnUnknownShardIsAborted(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		transaction := &metapb.Transaction{
			Id:      &metapb.TransactionID{Session: uint64(f.fs.Client.SessionID()), Number: 1},
			Entries: []*metapb.EntryStep{{Directory: root, Name: []byte("name"), Inode: uint64(volume.NewInodeID(200, 1, 1)), Type: syscall.S_IFREG}},
		}
		_, err := f.fs.Client.Execute(0, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: transaction}})
		require.NoError(t, err)
		f.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_INTENTS)
		f.createFile("name")
		f.RequireConsistent()
	})
}

// The truncations fill the volume with dead bytes, and the shards' leaders fail before they rewrite any.
func TestClusterRewritesOnAFullVolumeAcrossFailover(t *testing.T) {
	t.Parallel()
	const capacity, keptSize = 64 << 20, 8 << 10
	testcluster.Run(t, testcluster.Options{Node: config.Node{Capacity: capacity}}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx := t.Context()
		writer, _ := connectClient(t, cluster, "west")
		reader, _ := connectClient(t, cluster, "europe")
		var names []string
		for size := volume.MaxChunkSize; size >= 2*keptSize; {
			name := fmt.Sprint("/", len(names))
			if err := writer.WriteFile(ctx, name, chunktest.GenerateData(uint64(len(names)), size), 0o644); err == nil {
				names = append(names, name)
			} else {
				require.ErrorIs(t, err, syscall.ENOSPC)
				size /= 2
			}
		}
		require.ErrorIs(t, writer.WriteFile(ctx, "/full", make([]byte, 3*keptSize), 0o644), syscall.ENOSPC)
		names = names[:8]
		for _, name := range names {
			file, err := writer.OpenFile(ctx, name, os.O_WRONLY, 0)
			require.NoError(t, err)
			require.NoError(t, file.Truncate(64*keptSize))
			require.NoError(t, file.Close())
		}
		// The reader caches the extents of the old chunks, and the data of only their first block.
		open, err := reader.Open(ctx, names[0])
		require.NoError(t, err)
		before, err := open.Stat()
		require.NoError(t, err)
		_, err = open.ReadAt(make([]byte, 1), 0)
		require.NoError(t, err)
		cluster.LosePower("east")

		require.NoError(t, writer.WriteFile(ctx, "/later", make([]byte, volume.MaxChunkSize), 0o644), "the upload waits for the rewrites")
		waitForReport(t, cluster, func(*fsck.Report, int64) bool { return true })
		for index, name := range names {
			content, err := reader.ReadFile(ctx, name)
			require.NoError(t, err)
			require.True(t, bytes.Equal(chunktest.GenerateData(uint64(index), 64*keptSize), content), name)
		}
		after, err := open.Stat()
		require.NoError(t, err)
		require.Equal(t, before.ModTime(), after.ModTime())
		require.NoError(t, open.Close())
	})
}
