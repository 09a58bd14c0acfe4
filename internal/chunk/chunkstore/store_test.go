package chunkstore

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/volume"
)

const testDirectory = "/chunks"

func makeConfig(fileSystem vfs.FS) Config {
	return Config{FS: fileSystem, Directory: testDirectory, Capacity: MinCapacity, CompactionRate: 100 << 20, Logger: slog.New(slog.DiscardHandler)}
}

func openStore(t *testing.T, fileSystem vfs.FS) *Store {
	t.Helper()
	store, err := Open(makeConfig(fileSystem))
	require.NoError(t, err)
	return store
}

func makeChunk(counter uint64, size int) (chunk.Reference, []byte) {
	data := chunktest.GenerateData(counter, size)
	id := chunk.ID{Group: chunk.GroupID(counter % 2), Session: 7, Counter: counter}
	return chunk.Reference{ID: id, Inode: 9, Size: size, Checksum: chunk.ComputeChecksum(data)}, data
}

func putData(store *Store, reference chunk.Reference, data []byte, purpose Purpose) error {
	record, err := ReadRecord(reference, bytes.NewReader(data))
	if err != nil {
		return err
	}
	defer record.Free()
	return store.Put(record, purpose)
}

func putChunk(t *testing.T, store *Store, counter uint64, size int) chunk.Reference {
	t.Helper()
	reference, data := makeChunk(counter, size)
	require.NoError(t, putData(store, reference, data, PurposeUpload))
	return reference
}

func requireContent(t *testing.T, store *Store, references ...chunk.Reference) {
	t.Helper()
	for _, reference := range references {
		buffer, err := store.Read(reference, reference.FullSpan())
		require.NoError(t, err)
		expected := chunktest.GenerateData(reference.Counter, reference.Size)
		require.True(t, slices.Equal(expected, buffer.ReadOnlyData()[chunk.TableSize(reference.Size):]), "content of %v", reference.ID)
		buffer.Free()
	}
}

func requireState(t *testing.T, store *Store, reference chunk.Reference, expected State) {
	t.Helper()
	state, err := store.GetState(reference.ID)
	require.NoError(t, err)
	require.Equal(t, expected, state, "state of %v", reference.ID)
}

// requireConsistentCounters compares the maintained counters with a scan of the index.
func requireConsistentCounters(t *testing.T, store *Store) {
	t.Helper()
	var liveBytes, chunkCount, changeCount int64
	require.NoError(t, store.visitRecords(0, 1<<62, func(found entry) error {
		liveBytes, chunkCount = liveBytes+getRecordSize(found.reference), chunkCount+1
		return nil
	}))
	require.NoError(t, store.scanPrefix(prefixChange, func(_, value []byte) {
		if State(value[referenceSize]) != StateDeleted {
			changeCount++
		}
	}))
	require.Equal(t, liveBytes, store.GetUsage().LiveBytes)
	require.Equal(t, chunkCount, store.GetGroupSummary(0).ChunkCount+store.GetGroupSummary(1).ChunkCount)
	require.Equal(t, chunkCount, changeCount)
}

func TestReadReturnsOnlyTheRequestedBlocks(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	defer store.Close()
	reference, data := makeChunk(1, 10*chunk.BlockSize+5)
	require.NoError(t, putData(store, reference, data, PurposeUpload))
	span, err := reference.AlignRange(9*chunk.BlockSize+1, chunk.BlockSize)
	require.NoError(t, err)
	buffer, err := store.Read(reference, span)
	require.NoError(t, err)
	require.Equal(t, data[9*chunk.BlockSize:], buffer.ReadOnlyData()[chunk.TableSize(reference.Size):])
}

func TestPutRejectsWrongContent(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	defer store.Close()
	reference, data := makeChunk(1, 1000)
	require.ErrorIs(t, putData(store, reference, make([]byte, 1000), PurposeUpload), chunk.ErrCorrupt)
	require.ErrorIs(t, putData(store, reference, data[:999], PurposeUpload), chunk.ErrCorrupt)
	requireState(t, store, reference, StateAbsent)

	putChunk(t, store, 1, 1000)
	other, otherData := makeChunk(1, 2000)
	require.ErrorIs(t, putData(store, other, otherData, PurposeUpload), chunk.ErrInvalid)
	putChunk(t, store, 1, 1000)
	requireContent(t, store, reference)
	requireConsistentCounters(t, store)
}

// A put that skipped its lookup wrongly would restore a deleted chunk or count one twice.
func TestPutFindsEveryEarlierEntryAcrossRestarts(t *testing.T) {
	disk, random, isDeleted := vfs.NewMem(), rand.New(rand.NewPCG(1, 0)), map[uint64]bool{}
	for round := range uint64(10) {
		store := openStore(t, disk)
		for step := range uint64(40) {
			counter := 8*round + step/5 + random.Uint64N(6)
			reference, data := makeChunk(counter, 10)
			switch {
			case random.IntN(4) == 0:
				isDeleted[counter] = true
				require.NoError(t, store.Delete([]chunk.Reference{reference}))
			case isDeleted[counter]:
				require.ErrorIs(t, putData(store, reference, data, PurposeUpload), chunk.ErrRefused)
			default:
				putChunk(t, store, counter, 10)
			}
		}
		requireConsistentCounters(t, store)
		require.NoError(t, errors.Join(store.Sync(), store.Close()))
	}
}

func TestPutCostsOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int32
		store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
			}
			return nil
		})))
		defer store.Close()
		synctest.Wait()
		syncCount.Store(0)
		putChunk(t, store, 1, 16<<10)
		require.EqualValues(t, 1, syncCount.Load())
	})
}

// The disk is cloned while puts, deletions and compaction are running.
func TestCrashKeepsAcknowledgedPutsAndSyncedDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		live, deleted := map[chunk.Reference]bool{}, []chunk.Reference(nil)
		var mu sync.Mutex
		var lastCounter atomic.Uint64
		var compactedBytes int64
		for round := range uint64(12) {
			store := openStore(t, disk)
			for reference := range live {
				requireContent(t, store, reference)
			}
			for _, reference := range deleted {
				requireState(t, store, reference, StateDeleted)
			}
			requireConsistentCounters(t, store)

			var crashedDisk *vfs.MemFS
			var writers sync.WaitGroup
			crashCounter := lastCounter.Load() + 20 + round
			for writer := range uint64(4) {
				random := rand.New(rand.NewPCG(round, writer))
				writers.Go(func() {
					for counter := lastCounter.Add(1); counter < crashCounter+8; counter = lastCounter.Add(1) {
						reference, data := makeChunk(counter, 1+random.IntN(1<<(10+random.IntN(10))))
						assert.NoError(t, putData(store, reference, data, PurposeUpload))
						isDeleted := random.IntN(2) == 0
						if isDeleted {
							assert.NoError(t, errors.Join(store.Delete([]chunk.Reference{reference}), store.Sync()))
						}
						mu.Lock()
						switch {
						case crashedDisk != nil:
						case counter >= crashCounter:
							crashedDisk = chunktest.CloneDisk(disk, int(round%3)*50, round)
						case isDeleted:
							deleted = append(deleted, reference)
						default:
							live[reference] = true
						}
						mu.Unlock()
						time.Sleep(time.Duration(random.IntN(2)) * 3 * compactionInterval)
					}
				})
			}
			writers.Wait()
			compactedBytes += store.GetUsage().CompactedBytes
			require.NoError(t, store.Close())
			disk = crashedDisk
		}
		require.Positive(t, compactedBytes)
	})
}

func TestCompactionReturnsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem())
		defer store.Close()
		var kept, garbage []chunk.Reference
		for counter := range uint64(200) {
			if reference := putChunk(t, store, counter, 20_000); counter%5 == 0 {
				garbage = append(garbage, reference)
			} else {
				kept = append(kept, reference)
			}
		}
		getFileBytes := func() (total int64) {
			sizes, err := store.listSegmentFiles()
			if err != nil { // A segment was removed during the listing.
				return 1 << 40
			}
			for _, size := range sizes {
				total += size
			}
			return total
		}
		require.NoError(t, store.Delete(garbage))
		chunktest.WaitUntil(t, time.Minute, "at most 6% dead bytes", func() bool { return getFileBytes() <= store.GetUsage().LiveBytes*106/100 })
		requireContent(t, store, kept...)
		requireConsistentCounters(t, store)
		require.NoError(t, store.Delete(kept))
		chunktest.WaitUntil(t, time.Minute, "empty segments", func() bool { return getFileBytes() == 0 })
	})
}

func TestFullStoreRefusesUploadsBeforeRepairAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem())
		defer store.Close()
		// Leaves 2 MiB for uploads, without the time that writing the rest would take.
		store.mu.Lock()
		store.mu.space.reservedBytes = store.mu.space.getFreeBytes(PurposeUpload) - 2<<20
		store.mu.Unlock()
		var stored []chunk.Reference
		reference, data := makeChunk(0, 100_000)
		for putData(store, reference, data, PurposeUpload) == nil {
			stored = append(stored, reference)
			reference, data = makeChunk(uint64(len(stored)), 100_000)
		}
		require.Len(t, stored, 20)
		require.ErrorIs(t, putData(store, reference, data, PurposeUpload), chunk.ErrNoSpace)
		require.NoError(t, putData(store, reference, data, PurposeRepair))
		requireContent(t, store, stored...)

		require.NoError(t, store.Delete(stored[:10]))
		reference, data = makeChunk(100, 100_000)
		chunktest.WaitUntil(t, time.Minute, "space for an upload", func() bool {
			err := putData(store, reference, data, PurposeUpload)
			require.NotErrorIs(t, err, chunk.ErrNoSpace)
			return err == nil
		})
	})
}

func TestFailedWriteIsNotAcknowledged(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var isFailing atomic.Bool
		store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == kind && !strings.Contains(operation.Path, indexName) {
				return syscall.ENOSPC
			}
			return nil
		})))
		earlier := putChunk(t, store, 1, 1000)
		isFailing.Store(true)
		reference, data := makeChunk(2, 1000)
		require.ErrorIs(t, putData(store, reference, data, PurposeUpload), chunk.ErrNoSpace)
		requireState(t, store, reference, StateAbsent)
		isFailing.Store(false)
		requireContent(t, store, earlier, putChunk(t, store, 2, 1000))
		require.NoError(t, store.Close())
	}
}

// A process crash keeps the page cache, and with it the record whose sync failed.
func TestRecordOfAFailedSyncIsNotReplayed(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, segmentSuffix) {
			return syscall.EIO
		}
		return nil
	})))
	reference, data := makeChunk(1, 1000)
	require.ErrorIs(t, putData(store, reference, data, PurposeUpload), syscall.EIO)
	crashedDisk := chunktest.CloneDisk(disk, 100, 0)
	require.NoError(t, store.Close())
	store = openStore(t, crashedDisk)
	defer store.Close()
	requireState(t, store, reference, StateAbsent)
}

func TestScrubMarksDamageAndPutRepairsIt(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	defer store.Close()
	reference := putChunk(t, store, 1, 3*chunk.BlockSize)
	chunktest.FlipBytes(t, disk, store.getSegmentsPath(), segmentSuffix, 2*chunk.BlockSize, 1<<30)
	position, err := store.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0))
	require.NoError(t, err)
	requireState(t, store, reference, StateDamaged)
	position, err = store.Scrub(t.Context(), position, rate.NewLimiter(rate.Inf, 0))
	require.NoError(t, err)
	require.Zero(t, position)
	_, err = store.Read(reference, reference.FullSpan())
	require.ErrorIs(t, err, chunk.ErrCorrupt)
	_, err = store.Refuse(reference.ID)
	require.ErrorIs(t, err, chunk.ErrCorrupt, "a damaged chunk is neither present nor absent")

	requireContent(t, store, putChunk(t, store, 1, reference.Size))
	require.Equal(t, GroupSummary{ChunkCount: 1, DataBytes: int64(reference.Size), LastSequence: 2}, store.GetGroupSummary(reference.Group))
}

func TestMissingSegmentIsDamageAtOpen(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	reference := putChunk(t, store, 1, 1000)
	require.NoError(t, errors.Join(store.Close(), disk.RemoveAll(store.getSegmentsPath())))
	store = openStore(t, disk)
	defer store.Close()
	requireState(t, store, reference, StateDamaged)
}

func TestCorruptIndexIsRebuilt(t *testing.T) {
	for _, suffix := range []string{".sst", ""} {
		disk := vfs.NewMem()
		store := openStore(t, disk)
		references := []chunk.Reference{putChunk(t, store, 1, 1000), putChunk(t, store, 2, 300_000)}
		cursor, err := store.SyncChanges()
		require.NoError(t, errors.Join(err, store.index.Flush(), store.Close()))
		chunktest.FlipBytes(t, disk, disk.PathJoin(testDirectory, indexName), suffix, 20, 50)

		store = openStore(t, disk)
		requireContent(t, store, references...)
		_, hasLostChanges := store.ResolveCursor(cursor)
		require.True(t, hasLostChanges)
		require.NoError(t, store.Close())
	}
}

func TestCursorExposesRollbackButNotCrash(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openStore(t, disk)
	putChunk(t, store, 1, 100)
	_, err := store.SyncChanges()
	require.NoError(t, err)
	oldDisk := chunktest.CloneDisk(disk, 100, 0)
	putChunk(t, store, 2, 100)
	cursor, err := store.SyncChanges()
	require.NoError(t, err)
	putChunk(t, store, 3, 100)
	crashedDisk := chunktest.CloneDisk(disk, 0, 0)
	require.NoError(t, store.Close())

	for expectedSequence, disk := range []*vfs.MemFS{vfs.NewMem(), oldDisk, crashedDisk} {
		store := openStore(t, disk)
		for counter := range uint64(5) {
			putChunk(t, store, 10+counter, 100)
		}
		sequence, hasLostChanges := store.ResolveCursor(cursor)
		require.EqualValues(t, expectedSequence, sequence)
		require.Equal(t, disk != crashedDisk, hasLostChanges)
		require.NoError(t, store.Close())
	}
}

func TestTombstoneBlocksPutUntilTrimmed(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	defer store.Close()
	kept := putChunk(t, store, 2, 100)
	reference, data := makeChunk(4, 100)
	require.NoError(t, store.Delete([]chunk.Reference{reference}))
	require.ErrorIs(t, putData(store, reference, data, PurposeRepair), chunk.ErrRefused)
	changes, err := store.ListChanges(0, 0, 10, 10)
	require.NoError(t, err)
	require.Equal(t, []Change{{Reference: kept, Sequence: 1}, {Reference: reference, IsDeletion: true, Sequence: 2}}, changes)

	require.NoError(t, store.TrimTombstones(0, 1))
	requireState(t, store, reference, StateDeleted)
	require.NoError(t, store.TrimTombstones(0, 2))
	requireState(t, store, reference, StateAbsent)
	requireContent(t, store, kept)
}

func TestDropGroupKeepsLaterChunksAndOtherGroups(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	defer store.Close()
	for counter := range uint64(scanBatchCount + 10) {
		putChunk(t, store, 2*counter, 10)
	}
	otherGroup, later := putChunk(t, store, 1, 10), putChunk(t, store, 1<<20, 10)
	require.NoError(t, store.DropGroup(0, store.GetGroupSummary(1).LastSequence))
	require.EqualValues(t, 1, store.GetGroupSummary(0).ChunkCount)
	requireContent(t, store, otherGroup, later)
	requireConsistentCounters(t, store)
}

func TestRefusalSurvivesPowerLossAndRepair(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openStore(t, disk)
	present := putChunk(t, store, 1, 100)
	absent, data := makeChunk(2, 100)
	for _, reference := range []chunk.Reference{present, absent} {
		isPresent, err := store.Refuse(reference.ID)
		require.NoError(t, err)
		require.Equal(t, reference == present, isPresent)
	}
	disk = chunktest.CloneDisk(disk, 0, 0)
	require.NoError(t, store.Close())

	store = openStore(t, disk)
	defer store.Close()
	require.NoError(t, errors.Join(putData(store, absent, data, PurposeRepair), store.ExpireRefusals(time.Hour)))
	require.Equal(t, []chunk.ID{absent.ID}, store.ListRefusals())
	require.NoError(t, store.ExpireRefusals(-1))
	require.False(t, store.IsRefused(absent.ID))
}

func TestOpenNamesTheCauseOfRefusal(t *testing.T) {
	for name, expected := range map[string]string{"format-2": `format version is "2"`, "photo.jpg": "not a chunk store"} {
		disk := vfs.NewMem()
		require.NoError(t, disk.MkdirAll(testDirectory, 0o700))
		_, err := disk.Create(disk.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = Open(makeConfig(disk))
		require.ErrorContains(t, err, expected)
	}
	config := makeConfig(vfs.NewMem())
	config.Capacity = 1 << 20
	_, err := Open(config)
	require.ErrorContains(t, err, "expected at least")
}

func encodeSegment(sizes ...int) (segment []byte) {
	for counter, size := range sizes {
		reference, data := makeChunk(uint64(counter), size)
		header := make([]byte, recordHeaderSize)
		encodeRecordHeader(header, reference, location{segment: 1, offset: int64(len(segment))})
		segment = slices.Concat(segment, header, chunk.Table{}.AppendBlocks(data), data)
	}
	return segment
}

func listCounters(t *testing.T, segment []byte) (counters []uint64) {
	require.NoError(t, scanRecords(segment, location{segment: 1}, func(reference chunk.Reference, at location) error {
		data := segment[at.offset+getRecordSize(reference)-int64(reference.Size):][:reference.Size]
		require.Equal(t, reference.Checksum, chunk.ComputeChecksum(data))
		counters = append(counters, reference.Counter)
		return nil
	}))
	return counters
}

func TestScanSkipsOnlyTheDamagedRecord(t *testing.T) {
	start, end := len(encodeSegment(10)), len(encodeSegment(10, 20))
	for offset := start; offset < end; offset++ {
		segment := encodeSegment(10, 20, 30)
		segment[offset] ^= 1
		require.Equal(t, []uint64{0, 2}, listCounters(t, segment))
	}
	require.Empty(t, listCounters(t, append([]byte("x"), encodeSegment(10)...)), "records at another location are data")
}

func FuzzScanRecords(f *testing.F) {
	f.Add(encodeSegment(10, 20))
	f.Add(encodeSegment(100)[:90])
	f.Fuzz(func(t *testing.T, segment []byte) { listCounters(t, segment) })
}

func TestRecordsOfEverySizeClassOnARealFileSystem(t *testing.T) {
	config := makeConfig(vfs.Default)
	config.Directory, config.Capacity = t.TempDir(), 0
	store, err := Open(config)
	require.NoError(t, err)
	var references []chunk.Reference
	for counter, size := range []int{1, chunk.MaxSmallSize, chunk.MaxSmallSize + 1, maxWriteSize, 1<<20 + 3000, volume.MaxChunkSize} {
		references = append(references, putChunk(t, store, uint64(counter), size))
	}
	for _, reference := range references {
		// Each read caches a block that the next rewrite overwrites.
		requireContent(t, store, reference)
		require.NoError(t, store.Rewrite(reference))
		requireContent(t, store, reference)
	}
	require.NoError(t, errors.Join(store.Close(), removeIndex(config.FS, config.Directory)))
	store, err = Open(config)
	require.NoError(t, err)
	defer store.Close()
	requireContent(t, store, references...)
}
