package chunkstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/volume"
)

// layout is a way to store chunks. journal/chunk-layout.md compares them.
type layout struct {
	name string
	open func(b *testing.B) (put func(chunk.Reference, []byte) error, closeLayout func() error)
}

var layouts = []layout{
	{"segments", openSegmentLayout},
	{"pebble-values", func(b *testing.B) (func(chunk.Reference, []byte) error, func() error) {
		return openPebbleLayout(b, false)
	}},
	{"pebble-blobs", func(b *testing.B) (func(chunk.Reference, []byte) error, func() error) {
		return openPebbleLayout(b, true)
	}},
}

func openSegmentLayout(b *testing.B) (func(chunk.Reference, []byte) error, func() error) {
	config := makeConfig(vfs.Default)
	config.Directory, config.Capacity = b.TempDir(), 0
	store, err := Open(config)
	require.NoError(b, err)
	return func(reference chunk.Reference, data []byte) error {
		return putData(store, reference, data, PurposeUpload)
	}, store.Close
}

// openPebbleLayout stores each chunk as a synced Pebble value, in the tables or in separate blob files.
func openPebbleLayout(b *testing.B, isSeparated bool) (func(chunk.Reference, []byte) error, func() error) {
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
		Logger:                      newIndexLogger(makeConfig(nil).Logger),
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: isSeparated, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 0.2}
	}
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	return func(reference chunk.Reference, data []byte) error {
		if chunk.ComputeChecksum(data) != reference.Checksum {
			return chunk.ErrCorrupt
		}
		return database.Set(makeIDKey(prefixChunk, reference.ID), data, pebble.Sync)
	}, database.Close
}

// BenchmarkPut writes 1 GiB per iteration to the disk of the temporary
// directory. In the mixed case, the latency is that of the small chunks.
func BenchmarkPut(b *testing.B) {
	for _, workload := range []struct {
		name  string
		sizes []int // One for each concurrent writer.
	}{
		{"10KB", slices.Repeat([]int{10_000}, 4)},
		{"16KiB", slices.Repeat([]int{16 << 10}, 64)},
		{"256KiB", slices.Repeat([]int{256 << 10}, 16)},
		{"4MiB", slices.Repeat([]int{4 << 20}, 8)},
		{"mixed", []int{16 << 10, 16 << 10, 4 << 20, 4 << 20}},
	} {
		for _, layout := range layouts {
			b.Run(fmt.Sprintf("%s/%s", workload.name, layout.name), func(b *testing.B) { runPutBenchmark(b, layout, workload.sizes) })
		}
	}
}

func runPutBenchmark(b *testing.B, layout layout, sizes []int) {
	const iterationSize = 1 << 30
	put, closeLayout := layout.open(b)
	var before, after unix.Rusage
	var writtenBytes atomic.Int64
	var writers sync.WaitGroup
	latencies := make([][]time.Duration, len(sizes))
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	b.SetBytes(iterationSize)
	b.ResetTimer()
	for writer, size := range sizes {
		writers.Go(func() {
			random, data := rand.New(rand.NewPCG(uint64(writer), 0)), chunktest.GenerateData(uint64(writer), size)
			reference := chunk.Reference{Size: size, Checksum: chunk.ComputeChecksum(data)}
			for writtenBytes.Add(int64(size)) <= int64(b.N)*iterationSize {
				reference.ID = chunk.ID{Group: chunk.GroupID(random.IntN(256)), Session: volume.SessionID(writer), Counter: reference.Counter + 1}
				start := time.Now()
				if assert.NoError(b, put(reference, data)); size == sizes[0] {
					latencies[writer] = append(latencies[writer], time.Since(start))
				}
			}
		})
	}
	writers.Wait()
	b.StopTimer()
	require.NoError(b, errors.Join(closeLayout(), unix.Getrusage(unix.RUSAGE_SELF, &after)))
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	totalBytes := float64(b.N) * iterationSize
	cpuNanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(cpuNanoseconds)/totalBytes, "cpu-s/GB")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/totalBytes, "write-amplification")
}

// BenchmarkIndex stores b.N tiny chunks from 1,000 sessions in 256 groups, and
// reports the size of the index, the Go heap, and the time of a reopen and of a lookup.
func BenchmarkIndex(b *testing.B) {
	const sessionCount, groupCount, lookupCount = 1000, 256, 100_000
	config := makeConfig(vfs.Default)
	config.Directory, config.Capacity = b.TempDir(), 0
	store, err := Open(config)
	require.NoError(b, err)
	makeID := func(index int) chunk.ID {
		group := rand.NewPCG(uint64(index), 0).Uint64() % groupCount
		return chunk.ID{Group: chunk.GroupID(group), Session: volume.SessionID(index % sessionCount), Counter: uint64(index / sessionCount)}
	}
	var writers sync.WaitGroup
	for session := range sessionCount {
		writers.Go(func() {
			for index := session; index < b.N; index += sessionCount {
				data := appendIntegers(nil, uint64(index))
				reference := chunk.Reference{ID: makeID(index), Inode: volume.InodeID(index), Size: len(data), Checksum: chunk.ComputeChecksum(data)}
				assert.NoError(b, putData(store, reference, data, PurposeUpload))
			}
		})
	}
	writers.Wait()
	b.StopTimer()
	require.NoError(b, store.Close())

	start := time.Now()
	store, err = Open(config)
	require.NoError(b, err)
	defer store.Close()
	b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
	start = time.Now()
	for random, count := rand.New(rand.NewPCG(1, 1)), 0; count < lookupCount; count++ {
		state, err := store.GetState(makeID(random.IntN(b.N)))
		require.True(b, err == nil && state == StateStored)
	}
	b.ReportMetric(time.Since(start).Seconds()*1e6/lookupCount, "lookup-µs")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	b.ReportMetric(float64(store.index.Metrics().DiskSpaceUsage())/float64(b.N), "index-B/chunk")
}
