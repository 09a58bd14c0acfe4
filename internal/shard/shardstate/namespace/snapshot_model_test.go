package namespace_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/snapshotcut"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/volume"
)

// cuttingFileSystem calls beforeRead between a step's change and the reads that would wait for its intents and uploads.
type cuttingFileSystem struct {
	fsmodel.FileSystem
	beforeRead func()
}

func (fs *cuttingFileSystem) Describe(inode uint64) (fsmodel.Description, error) {
	fs.beforeRead()
	return fs.FileSystem.Describe(inode)
}

// snapshotModel holds the tree that each kept snapshot must have.
type snapshotModel struct {
	*namespacetest.Volume
	t          *testing.T
	shardCount int
	lastNumber uint64
	trees      map[uint64]map[uint64]fsmodel.Description
	// patchedCount is the number of cuts that met an intent or an upload.
	patchedCount int
}

func newSnapshotID(number uint64) *metapb.SnapshotID {
	return &metapb.SnapshotID{Number: number, Nonce: number}
}

// cut takes snapshots of one state. Their numbers have gaps, as after failed attempts.
func (model *snapshotModel) cut(count int) (numbers []uint64) {
	if model.GetQueueLength(metapb.Queue_QUEUE_INTENTS)+model.GetQueueLength(metapb.Queue_QUEUE_UPLOADS) > 0 {
		model.patchedCount++
	}
	for range count {
		model.lastNumber += 1 + model.lastNumber%2
		_, err := model.GetSnapshotShards().Cut(context.Background(), newSnapshotID(model.lastNumber), snapshotcut.Plan{})
		require.NoError(model.t, err)
		numbers = append(numbers, model.lastNumber)
	}
	return numbers
}

func (model *snapshotModel) compareSnapshots() {
	numbers := slices.Sorted(maps.Keys(model.trees))
	for index, number := range numbers {
		require.Equal(model.t, model.trees[number], model.DescribeTree(newSnapshotID(number)), "snapshot %d", number)
		require.Empty(model.t, model.CheckSnapshot(newSnapshotID(number)).Problems, "snapshot %d", number)
		if index > 0 {
			model.compareChanges(numbers[index/2], number)
		}
	}
	model.RequireConsistent()
}

func (model *snapshotModel) compareChanges(older, newer uint64) {
	isListed := map[uint64]bool{}
	for shard := range volume.ShardID(model.shardCount) {
		require.NoError(model.t, model.View(shard, func(store kv.Reader) {
			for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
				var inodes []volume.InodeID
				inodes, cursor = namespace.ListChangedInodes(store, older, newer, cursor, 3)
				for _, inode := range inodes {
					isListed[uint64(inode)] = true
				}
			}
		}))
	}
	for inode, before := range model.trees[older] {
		if !reflect.DeepEqual(before, model.trees[newer][inode]) {
			require.True(model.t, isListed[inode], "inode %d differs between snapshots %d and %d", inode, older, newer)
		}
	}
}

// Each snapshot is cut while the last operation's intents and uploads are undecided, and must equal the tree once they are decided.
func TestSnapshotsKeepTheirTreesWhileTheVolumeChanges(t *testing.T) {
	for seed := range uint64(8) {
		shardCount := []int{1, 2, 4, 4}[seed%4]
		t.Run(fmt.Sprintf("seed=%d,shards=%d", seed, shardCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runSnapshotModel(t, seed, shardCount) })
		})
	}
}

func runSnapshotModel(t *testing.T, seed uint64, shardCount int) {
	const maxKeptCount = 6
	v, random := namespacetest.NewVolume(t, shardCount), rand.New(rand.NewPCG(seed, 0))
	model := &snapshotModel{Volume: v, t: t, shardCount: shardCount, trees: map[uint64]map[uint64]fsmodel.Description{}}
	v.StartMaintenance()
	var cutNumbers []uint64
	cutCount := 0
	fileSystem := &cuttingFileSystem{namespacetest.FileSystem{Client: v.NewClient(seed, 30*time.Millisecond)}, func() {
		if cutCount > 0 {
			cutNumbers, cutCount = model.cut(cutCount), 0
		}
	}}
	runner := fsmodel.NewRunner(t, seed, uint64(volume.RootInode), fileSystem)
	for step := range 500 {
		cutNumbers, cutCount = nil, []int{0, 0, 0, 0, 1, 2}[random.IntN(6)]
		if runner.Step(); len(cutNumbers) > 0 {
			v.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_INTENTS, metapb.Queue_QUEUE_UPLOADS)
			for _, number := range cutNumbers {
				model.trees[number] = v.DescribeTree(nil)
			}
		}
		for len(model.trees) > maxKeptCount {
			number := slices.Sorted(maps.Keys(model.trees))[random.IntN(len(model.trees))]
			require.Equal(t, model.trees[number], v.DescribeTree(newSnapshotID(number)), "snapshot %d", number)
			delete(model.trees, number)
			v.DeleteSnapshot(newSnapshotID(number))
		}
		if step%100 == 99 {
			v.WaitUntilEmpty(15*time.Minute, metapb.Queue_QUEUE_ORPHANS, metapb.Queue_QUEUE_ERASED_RANGES, metapb.Queue_QUEUE_GARBAGE)
			model.compareSnapshots()
		}
	}
	cutCount = 0
	runner.CompareAll()
	require.Positive(t, model.patchedCount)

	for number := range model.trees {
		v.DeleteSnapshot(newSnapshotID(number))
	}
	v.WaitUntilEmpty(15*time.Minute, metapb.Queue_QUEUE_REWRITES, metapb.Queue_QUEUE_GARBAGE)
	require.EqualValues(t, v.RequireConsistent().ChunkCount, v.CountChunks(), "every stored chunk is referenced")
	for shard := range volume.ShardID(shardCount) {
		require.NoError(t, v.View(shard, func(store kv.Reader) { requireNoHistory(t, store) }))
	}
}

// requireNoHistory fails if store has any key of snapshots besides the catalog.
func requireNoHistory(t *testing.T, store kv.Reader) {
	store.Scan([]byte{kv.SnapshotBase + 1}, []byte{kv.SnapshotBase + 0x10}, func(key, _ []byte) bool {
		t.Errorf("key %x outlives the snapshots", key)
		return false
	})
}
