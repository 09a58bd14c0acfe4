package maintenance_test

import (
	"bytes"
	"fmt"
	"math"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/volume"
)

const root = uint64(volume.RootInode)

type fixture struct {
	*namespacetest.Volume
	t  *testing.T
	fs namespacetest.FileSystem
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		v := namespacetest.NewVolume(t, 1)
		v.StartMaintenance()
		test(t, &fixture{Volume: v, t: t, fs: namespacetest.FileSystem{Client: v.NewClient(0, 0)}})
	})
}

func (f *fixture) createFile(name string) uint64 {
	inode, err := f.fs.Create(root, name, syscall.S_IFREG|0o644, 0, "")
	require.NoError(f.t, err)
	return inode
}

// appendData leaves a chunk unconfirmed.
func (f *fixture) appendData(inode uint64, data []byte) *metapb.Write {
	writes := f.fs.Client.NewWrites(inode, []fsmodel.Edit{{Kind: fsmodel.EditAppend, Data: data}})
	_, err := f.fs.Client.ApplyChain(writes)
	require.NoError(f.t, err)
	return writes[0]
}

func (f *fixture) readFile(inode uint64) []byte {
	description, err := f.fs.Describe(inode)
	require.NoError(f.t, err)
	return description.Content
}

var chunkData = bytes.Repeat([]byte("chunk"), 2000)

func TestUnconfirmedUploadsAreDecided(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		stored, lost := f.createFile("stored"), f.createFile("lost")
		f.appendData(lost, []byte("old"))
		f.appendData(stored, chunkData)
		require.NoError(t, f.DeleteChunks(t.Context(), f.appendData(lost, chunkData).UnconfirmedChunks))

		time.Sleep(999 * time.Millisecond)
		require.EqualValues(t, 2, f.GetQueueLength(metapb.Queue_QUEUE_UPLOADS), "a client has a second to confirm")
		require.Equal(t, chunkData, f.readFile(stored))
		require.Equal(t, []byte("old"), f.readFile(lost))
		f.RequireConsistent()
	})
}

func TestOpenOrphanOutlivesClosedOnes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var inodes []uint64
		for name := range 300 {
			inodes = append(inodes, f.createFile(fmt.Sprint(name)))
			f.appendData(inodes[name], chunkData)
		}
		f.SetOpen(volume.InodeID(inodes[0]), true)
		for name := range inodes {
			require.NoError(t, f.fs.Unlink(root, fmt.Sprint(name)))
		}
		time.Sleep(volume.SessionTerm - time.Second)
		require.Equal(t, len(inodes), f.CountChunks())
		require.EqualValues(t, len(inodes), f.GetQueueLength(metapb.Queue_QUEUE_ORPHANS), "a client may still open them")

		time.Sleep(time.Minute)
		require.Equal(t, 1, f.CountChunks())
		require.Equal(t, chunkData, f.readFile(inodes[0]))
		f.SetOpen(volume.InodeID(inodes[0]), false)
		f.WaitUntilEmpty(15*time.Minute, metapb.Queue_QUEUE_ORPHANS, metapb.Queue_QUEUE_GARBAGE)
		require.Zero(t, f.CountChunks())

		f.Fence(f.fs.Client.SessionID())
		rowCount := 0
		f.GetStore(0).Scan(nil, nil, func(_, _ []byte) bool { rowCount++; return true })
		require.Equal(t, 2, rowCount, "only the root directory and the counters remain")
	})
}

func TestSmallAppendsAreMerged(t *testing.T) { testSmallAppends(t, 100*time.Millisecond) }

// Without a pause, one batch holds all merges, and each two adjacent ones share an extent.
func TestBacklogOfSmallAppendsIsMerged(t *testing.T) { testSmallAppends(t, 0) }

func testSmallAppends(t *testing.T, pauseDuration time.Duration) {
	runFixture(t, func(t *testing.T, f *fixture) {
		inode := f.createFile("log")
		var expected []byte
		for line := range 20_000 {
			record := fmt.Appendf(nil, "%099d\n", line)
			f.appendData(inode, record)
			if expected = append(expected, record...); line%1000 == 0 {
				time.Sleep(pauseDuration)
			}
		}
		f.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_MERGES)
		require.Equal(t, expected, f.readFile(inode))
		extents, _, _ := namespace.GetExtents(f.GetStore(0), volume.InodeID(inode), 0, math.MaxInt, math.MaxInt)
		inlineSize := 0
		for _, extent := range extents {
			inlineSize += len(extent.InlineData)
		}
		require.Less(t, inlineSize, 256<<10)
		require.Less(t, len(extents), 100)
		f.RequireConsistent()
	})
}

func TestSweepRejectsOnlyUnreferencedChunks(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		inode := f.createFile("file")
		abandoned := f.fs.Client.NewWrites(inode, []fsmodel.Edit{{Kind: fsmodel.EditAppend, Data: chunkData}})
		chunks := []*metapb.ChunkReference{f.appendData(inode, chunkData).UnconfirmedChunks[0], abandoned[0].UnconfirmedChunks[0]}

		// The stale replica has seen neither chunk.
		isGarbage, err := maintenance.RejectUnreferenced(t.Context(), f, 0, chunks, []bool{false, false})
		require.NoError(t, err)
		require.Equal(t, []bool{false, true}, isGarbage)
		_, err = f.fs.Client.ApplyChain(abandoned)
		require.ErrorIs(t, err, syscall.EIO)
	})
}
