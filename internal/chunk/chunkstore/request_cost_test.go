package chunkstore

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
)

// countSegmentOperations returns a file system that counts the operations of one kind on segment files.
func countSegmentOperations(kind errorfs.OpKind, count *atomic.Int64) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.HasSuffix(operation.Path, segmentSuffix) {
			count.Add(1)
		}
		return nil
	}))
}

func TestFrequentSmallPutsShareSyncsAndALoneOneDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int64
		store := openStore(t, countSegmentOperations(errorfs.OpFileSyncData, &syncCount))
		defer store.Close()
		start, interval := time.Now(), uploadLayouts[chunk.Small].minSyncInterval
		putChunk(t, store, 1, 5000)
		require.Zero(t, time.Since(start))

		var puts sync.WaitGroup
		for counter := range uint64(1000) {
			puts.Go(func() {
				putStart := time.Now()
				reference, data := makeChunk(2+counter, 5000)
				assert.NoError(t, putData(store, reference, data, PurposeUpload))
				assert.LessOrEqual(t, time.Since(putStart), interval)
			})
			time.Sleep(interval / 10)
		}
		puts.Wait()
		require.Positive(t, syncCount.Load())
		require.LessOrEqual(t, syncCount.Load(), int64(time.Since(start)/interval+syncBurstCount))
	})
}

func TestReadsShareADescriptorButFindARemovedSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var openCount atomic.Int64
		disk := countSegmentOperations(errorfs.OpOpen, &openCount)
		store := openStore(t, disk)
		defer store.Close()
		reference := putChunk(t, store, 1, 5000)
		requireContent(t, store, reference, reference, reference)
		require.EqualValues(t, 1, openCount.Load())

		found, err := store.getCachedEntry(reference.ID)
		require.NoError(t, err)
		require.NoError(t, disk.Remove(store.getSegmentPath(found.location.segment)))
		time.Sleep(compactionInterval)
		synctest.Wait()
		_, err = store.Read(reference, reference.FullSpan())
		require.ErrorIs(t, err, chunk.ErrCorrupt)
		requireState(t, store, reference, StateDamaged)
	})
}

func TestCachedEntriesFollowEveryChangeOfTheIndex(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	defer store.Close()
	first := putChunk(t, store, 2, 5000)
	_, isCached := store.recentEntries.get(first.ID)
	require.True(t, isCached)
	colliding, _ := makeChunk(first.Counter+recentEntryCount, 5000)
	for index, change := range []func() error{
		func() error { return store.Rewrite(first) },
		func() error { return store.Delete([]chunk.Reference{first}) },
		func() error { return store.TrimTombstones(first.Group, 1<<62) },
		func() error { putChunk(t, store, first.Counter, first.Size); return nil },
		func() error { putChunk(t, store, colliding.Counter, colliding.Size); return nil },
		func() error { return store.DropGroup(first.Group, 1<<62) },
	} {
		require.NoError(t, change())
		for _, id := range []chunk.ID{first.ID, colliding.ID} {
			expected, err := store.getEntry(store.index, id)
			require.NoError(t, err)
			cached, err := store.getCachedEntry(id)
			require.NoError(t, err)
			require.Equal(t, expected, cached, "%v after change %d", id, index)
		}
	}
}

func TestScrubSharesReadsAmongSmallChunksAndMarksOnlyTheDamagedOne(t *testing.T) {
	const chunkCount, chunkSize, damagedIndex = 100, 10_000, 40
	var readCount atomic.Int64
	disk := countSegmentOperations(errorfs.OpFileReadAt, &readCount)
	store := openStore(t, disk)
	defer store.Close()
	var references []chunk.Reference
	for counter := range uint64(chunkCount) {
		references = append(references, putChunk(t, store, counter, chunkSize))
	}
	damaged, err := store.getCachedEntry(references[damagedIndex].ID)
	require.NoError(t, err)
	file, err := disk.OpenReadWrite(store.getSegmentPath(damaged.location.segment), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damaged bytes"), damaged.location.offset+chunkSize/2)
	require.NoError(t, errors.Join(err, file.Close()))

	for position, isFirst := uint64(0), true; isFirst || position != 0; isFirst = false {
		position, err = store.Scrub(t.Context(), position, rate.NewLimiter(rate.Inf, 0))
		require.NoError(t, err)
	}
	require.Less(t, readCount.Load(), int64(chunkCount/10))
	requireState(t, store, references[damagedIndex], StateDamaged)
	require.EqualValues(t, 1, store.GetGroupSummary(damaged.reference.Group).DamagedCount)
}
