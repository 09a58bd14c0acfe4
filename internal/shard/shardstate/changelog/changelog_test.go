package changelog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func TestLogHasEveryChangeAfterItsStartAndBoundedSize(t *testing.T) {
	const restoredIndex = 10
	random, log := rand.New(rand.NewPCG(1, 1)), New(restoredIndex)
	require.False(t, log.HasAllAfter(Position{restoredIndex, 1}))
	require.True(t, log.HasAllAfter(GetEntryEnd(restoredIndex)))
	generateName := func() []byte { return bytes.Repeat([]byte{0xff}, random.IntN(volume.MaxNameSize+1)) }
	var changes []Change
	var positions []Position
	for index := uint64(restoredIndex + 1); len(changes) < 3*MaxSize/(headerSize+volume.MaxNameSize); index += 2 {
		var directories []volume.InodeID
		for number := range uint32(1 + random.IntN(200)) {
			change := Change{
				Kind: metapb.ChangeKind_CHANGE_KIND_RENAMED, Directory: volume.InodeID(random.Uint64()), Name: generateName(), OldName: generateName(),
				Inode: random.Uint64(), ReplacedFile: random.Uint64(), Type: syscall.S_IFSOCK, Tenant: random.Uint64(),
			}
			log.Add(index, change)
			changes, positions, directories = append(changes, change), append(positions, Position{index, number + 1}), append(directories, change.Directory)
		}
		require.Equal(t, directories, log.GetDirectories(index))
		require.Empty(t, log.GetDirectories(index+1))
	}
	require.Len(t, log.segments, MaxSize/segmentSize)

	first := slices.IndexFunc(positions, log.HasAllAfter)
	require.Greater(t, first, len(positions)/2)
	for _, start := range []int{first, first + 1, len(positions) - 500, len(positions) - 1} {
		next := start + 1
		for record := range log.ScanAfter(positions[start]) {
			decoded := record.Decode()
			actual := Change{decoded.Kind, record.GetDirectory(), decoded.Name, decoded.OldName, decoded.Inode, decoded.ReplacedFile, decoded.Type, uint64(record.GetTenant())}
			require.Equal(t, changes[next], actual)
			require.Equal(t, positions[next], record.GetPosition())
			next++
		}
		require.Len(t, positions, next)
	}
}

func BenchmarkAdd(b *testing.B) {
	log, change := New(0), Change{Kind: metapb.ChangeKind_CHANGE_KIND_CREATED, Directory: 1, Name: []byte("1799566920.M20P4711.web-17"), Inode: 2}
	b.ReportAllocs()
	for index := uint64(1); b.Loop(); index++ {
		log.Add(index, change)
	}
}
