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

func TestIntentKeepsThePositionOfItsPrepare(t *testing.T) {
	const directory, otherDirectory volume.InodeID = 5, 6
	log, change := New(0), Change{Kind: metapb.ChangeKind_CHANGE_KIND_MOVED_IN, Directory: directory}
	listStatuses := func() (statuses []Status) {
		for record := range log.ScanAfter(Position{}) {
			require.Equal(t, change.Kind, record.Decode().Kind)
			statuses = append(statuses, record.GetStatus())
		}
		return statuses
	}
	log.Add(1, change)
	log.AddIntent(1, IntentID{Number: 1}, []Change{change, change})
	log.AddIntent(2, IntentID{Number: 2}, []Change{change})
	log.Add(3, Change{Kind: change.Kind, Directory: otherDirectory})
	require.True(t, log.ResolveIntent(4, IntentID{Number: 2}, StatusCommitted))
	require.Equal(t, []volume.InodeID{directory}, log.GetDirectories(4))
	require.Equal(t, []Status{StatusCommitted, StatusPrepared, StatusPrepared, StatusCommitted, StatusCommitted}, listStatuses())
	require.True(t, log.ResolveIntent(5, IntentID{Number: 1}, StatusAborted))
	require.Equal(t, []Status{StatusCommitted, StatusAborted, StatusAborted, StatusCommitted, StatusCommitted}, listStatuses())
	require.False(t, log.ResolveIntent(6, IntentID{Number: 1}, StatusCommitted))

	log.SkipEntry(6)
	for range MaxSize/headerSize - 1 {
		log.Add(7, change)
	}
	require.False(t, log.HasAllAfter(GetEntryEnd(5)))
}
