package shard_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// The rates and sizes are those of scripts/hot-shard.sh. A step has one job, three uploads and 4.5 updates of session files.
const (
	mixStepsPerSecond, mixUploadsPerStep         = 440, 3
	mixClientCount, mixSessionFileCount          = 1008, 100_800
	mixSessionSize, mixJobSize, mixUploadSize    = 512, 1 << 10, 10 << 10
	mixSessionRange, mixUploadRange, mixJobRange = 2, 3, 4
	// mixRoundTrip is the steps between two entries of one file.
	mixRoundTrip = 15
	// mixIncarnation is that of the replica, which is in west. Its entries have no caller.
	mixIncarnation = 1
)

// The directories of the mix are in the first range of inodes.
const (
	mixSessions = volume.InodesPerRange + iota
	mixUploads
	mixTemporary
	mixQueue
	mixClaimed
)

// mixLog generates the log of the peak's busiest shard.
type mixLog struct {
	random    *rand.Rand
	now       time.Time
	entries   []raftgroup.Entry
	lastIndex uint64
	sequences [mixClientCount]uint64
	stepCount uint32
	// confirmations holds those of the last mixRoundTrip steps.
	confirmations [mixRoundTrip][mixUploadsPerStep]*metapb.UploadConfirmation
}

func (log *mixLog) addEntry(region uint32, entry *metapb.LogEntry) {
	log.lastIndex++
	entry.Region, entry.Incarnation, entry.Proposal = region, mixIncarnation+uint64(region^uint32(west)), log.lastIndex
	entry.UnixNanoseconds, entry.ClusterVersion = log.now.UnixNano(), uint32(volume.LatestClusterVersion)
	data, _ := entry.MarshalVT()
	log.entries = append(log.entries, raftgroup.Entry{Index: log.lastIndex, Term: 1, Data: data})
}

// addOperation returns the session and the sequence of the operation. number selects its client.
func (log *mixLog) addOperation(number uint32, change *metapb.NamespaceOperation, confirmations ...*metapb.UploadConfirmation) (session, sequence uint64) {
	client, operation := number%mixClientCount, metapb.NewOperation(change)
	log.sequences[client]++
	operation.Session, operation.Sequence, operation.LowWatermark = uint64(client)+1, log.sequences[client], log.sequences[client]
	log.addEntry(client%volume.RegionCount, &metapb.LogEntry{Kind: &metapb.LogEntry_Operation{Operation: operation}, UploadConfirmations: confirmations})
	return operation.Session, operation.Sequence
}

func (log *mixLog) newWrite(inodeRange, number uint32, extents ...*metapb.Extent) *metapb.NamespaceOperation {
	now := &metapb.Timestamp{Seconds: log.now.Unix(), Nanoseconds: uint32(log.now.Nanosecond())}
	return &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: &metapb.Write{
		Inode: uint64(volume.NewInodeID(0, inodeRange, number)), Extents: extents, Attributes: &metapb.AttributeChange{ModifyTime: now, ChangeTime: now},
		Fence: &metapb.WriteFence{Token: volume.GetFirstWriteToken(log.lastIndex), IsBuffered: true},
	}}}
}

func getMixName(number uint32) []byte {
	return fmt.Appendf(nil, "client-%d-%d", number%mixClientCount, number)
}

func newInlineExtent(size uint32) *metapb.Extent {
	return &metapb.Extent{Length: size, InlineData: make([]byte, size)}
}

func (log *mixLog) addCreate(directory uint64, inodeRange, number uint32, extents ...*metapb.Extent) {
	change := log.newWrite(inodeRange, number, extents...)
	change.GetWrite().Create, change.GetWrite().Fence = &metapb.Create{Directory: directory, Name: getMixName(number), Mode: 0o644}, &metapb.WriteFence{}
	log.addOperation(number, change)
}

func (log *mixLog) addRename(client, job uint32, source, target uint64) {
	name, inode := getMixName(job), uint64(volume.NewInodeID(0, mixJobRange, job))
	log.addOperation(client, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: &metapb.Transaction{Entries: []*metapb.EntryStep{
		{Directory: source, Name: name, ExpectedInode: inode},
		{Directory: target, Name: name, Inode: inode, Type: syscall.S_IFREG, ReplacesAnyLocalFile: true},
	}}}})
}

func (log *mixLog) addSetup() {
	for region := range uint32(volume.RegionCount) {
		log.addEntry(region, &metapb.LogEntry{Kind: &metapb.LogEntry_Join{Join: &metapb.Join{}}})
	}
	for inode := uint64(mixSessions); inode <= mixClaimed; inode++ {
		log.addOperation(0, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: &metapb.Transaction{
			Entries:  []*metapb.EntryStep{{Directory: root, Name: fmt.Append(nil, inode), Inode: inode, Type: syscall.S_IFDIR}},
			NewInode: &metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR | 0o755},
		}}})
	}
	for number := range uint32(mixSessionFileCount) {
		log.addCreate(mixSessions, mixSessionRange, number, newInlineExtent(mixSessionSize))
	}
}

// addUploadData also carries the confirmation of the upload one round trip earlier.
func (log *mixLog) addUploadData(number uint32) {
	inode, slot := uint64(volume.NewInodeID(0, mixUploadRange, number)), &log.confirmations[number/mixUploadsPerStep%mixRoundTrip][number%mixUploadsPerStep]
	chunk := &metapb.ChunkReference{Session: uint64(number%mixClientCount) + 1, Counter: uint64(number / mixClientCount), Inode: inode, Size: mixUploadSize}
	change := log.newWrite(mixUploadRange, number, &metapb.Extent{Length: chunk.Size, Chunk: chunk})
	change.GetWrite().UnconfirmedChunks = []*metapb.ChunkReference{chunk}
	var confirmations []*metapb.UploadConfirmation
	if *slot != nil {
		confirmations = append(confirmations, *slot)
	}
	session, sequence := log.addOperation(number, change, confirmations...)
	*slot = &metapb.UploadConfirmation{Session: session, Upload: &metapb.ConfirmUpload{Inode: inode, Sequence: sequence, IsIrrevocable: true}}
}

func (log *mixLog) addStep() {
	step := log.stepCount
	log.stepCount, log.now = step+1, log.now.Add(time.Second/mixStepsPerSecond)
	for range 4 + step%2 {
		file := log.random.Uint32N(mixSessionFileCount)
		// A file stays in its region.
		client := log.random.Uint32N(mixClientCount/volume.RegionCount)*volume.RegionCount + file%volume.RegionCount
		log.addOperation(client, log.newWrite(mixSessionRange, file, newInlineExtent(mixSessionSize)))
	}
	for offset := range uint32(mixUploadsPerStep) {
		if log.addCreate(mixUploads, mixUploadRange, step*mixUploadsPerStep+offset); step >= mixRoundTrip {
			log.addUploadData((step-mixRoundTrip)*mixUploadsPerStep + offset)
		}
	}
	log.addCreate(mixTemporary, mixJobRange, step)
	if job := step - mixRoundTrip; step >= mixRoundTrip {
		log.addOperation(job, log.newWrite(mixJobRange, job, newInlineExtent(mixJobSize)))
	}
	if job := step - 2*mixRoundTrip; step >= 2*mixRoundTrip {
		log.addRename(job, job, mixTemporary, mixQueue)
	}
	if step >= 3*mixRoundTrip {
		log.addRename(log.random.Uint32(), step-3*mixRoundTrip, mixQueue, mixClaimed)
	}
	const stepsPerRenewal = 40
	if step%stepsPerRenewal == 0 {
		region := step / stepsPerRenewal % volume.RegionCount
		progress := &metapb.Progress{Region: region, Generation: 1, Sequence: uint64(step) + 1, AppliedIndex: log.lastIndex}
		log.addEntry(region, &metapb.LogEntry{Kind: &metapb.LogEntry_Renew{Renew: &metapb.Renew{Progress: progress}}})
	}
}

// pointReadCounter counts the calls of Get.
type pointReadCounter struct {
	kv.Reader
	count int
}

func (counter *pointReadCounter) Get(key []byte) ([]byte, bool) {
	counter.count++
	return counter.Reader.Get(key)
}

func getThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for invalid arguments.
	return time.Duration(now.Nano())
}

// mixReplica is a replica on Pebble that has no clients.
type mixReplica struct {
	*shard.Replica
	database *pebble.DB
	keyspace kv.Keyspace
	base     *pointReadCounter
	store    *kv.Cache
	// lockedTime is the CPU time of the work that a driver does under the mutex.
	lockedTime time.Duration
}

func newMixReplica(b *testing.B, now time.Time) *mixReplica {
	options := &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 384 << 20, Logger: kv.PebbleLogger{Logger: slog.New(slog.DiscardHandler)}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, database.Close()) })
	replica := &mixReplica{database: database, keyspace: kv.Keyspace{Prefix: []byte{1}}, Replica: shard.NewReplica(0, mixIncarnation, shard.Environment{
		Region: west, Logger: slog.New(slog.DiscardHandler), Metrics: shard.NewMetrics(prometheus.NewRegistry()),
		Propose: func([]byte) error { return nil }, SendProgress: func(*metapb.Progress) {},
		GetNearestRegion: func(volume.Region) volume.Region { return east }, GetRoundTrips: getRoundTrips,
	})}
	replica.base = &pointReadCounter{Reader: replica.keyspace.NewReader(database)}
	replica.store = kv.NewCache(replica.base, 256<<20)
	namespace.FilterEntries(replica.store)
	state, err := shardstate.Load(0, replica.store)
	require.NoError(b, err)
	replica.Restore(state, replica.store, 0, now)
	return replica
}

// applyLog consumes the entries of log, one step or setup at a time, and flushes as a driver does.
func (replica *mixReplica) applyLog(b *testing.B, log *mixLog) {
	committed := shard.DecodeCommitted(log.entries, nil)
	log.entries = nil
	committed.PredictKeys(0)
	startTime := getThreadTime()
	replica.Apply(committed, log.now)
	for region := range volume.AllRegions.Without(west).All() {
		replica.ReceiveProgress(&metapb.Progress{Region: uint32(region), Generation: 1, Sequence: log.lastIndex, AppliedIndex: log.lastIndex - 500}, log.now)
	}
	replica.Advance(log.now)
	replica.store.FinishFlushStep(256)
	if replica.store.GetDirtySize() < 8<<20 {
		replica.lockedTime += getThreadTime() - startTime
		return
	}
	flush := replica.store.StartFlush()
	replica.lockedTime += getThreadTime() - startTime
	batch := replica.database.NewBatch()
	flush.WriteTo(replica.keyspace.NewWriter(batch))
	require.NoError(b, batch.Commit(pebble.NoSync))
	require.NoError(b, batch.Close())
	flush.LoadFilter()
}

// BenchmarkApplyPeak applies one minute of the peak's busiest shard per iteration, and logs the cost of each. -benchtime 10x shows whether it grows.
func BenchmarkApplyPeak(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	log := &mixLog{random: rand.New(rand.NewPCG(1, 0)), now: time.Unix(1e9, 0)}
	replica := newMixReplica(b, log.now)
	log.addSetup()
	replica.applyLog(b, log)
	for b.Loop() {
		firstIndex := log.lastIndex
		replica.lockedTime, replica.base.count = 0, 0
		for range 60 * mixStepsPerSecond {
			log.addStep()
			replica.applyLog(b, log)
		}
		entryCount := float64(log.lastIndex - firstIndex)
		lockedNanoseconds, readCount := float64(replica.lockedTime)/entryCount, float64(replica.base.count)/entryCount
		b.Logf("%.0f ns under the mutex and %.3f reads of Pebble per entry", lockedNanoseconds, readCount)
		b.ReportMetric(lockedNanoseconds, "locked-ns/entry")
		b.ReportMetric(readCount, "reads/entry")
	}
	stepCount := uint64(log.stepCount)
	expectedSize := mixSessionFileCount*mixSessionSize + (stepCount-mixRoundTrip)*mixUploadsPerStep*mixUploadSize + (stepCount-mixRoundTrip)*mixJobSize
	require.Equal(b, expectedSize, namespace.GetUsage(replica.store).ByteCount)
	lastClaimed, _ := namespace.Lookup(replica.store, mixClaimed, string(getMixName(log.stepCount-1-3*mixRoundTrip)))
	require.NotZero(b, lastClaimed.GetInode())
}
