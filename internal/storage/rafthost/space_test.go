package rafthost

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// smallDiskSize has a reserve step of 8 MiB.
const smallDiskSize = 64 << 20

// spaceLimit is the space of a smallDisk, in bytes.
type spaceLimit struct {
	// capacity is what the files may take, or 0 for a disk of unknown size.
	capacity atomic.Int64
	// isExceeded is set if the files have ever taken more.
	isExceeded atomic.Bool
}

// smallDisk reports a size, and records an excess instead of failing writes.
type smallDisk struct {
	vfs.FS
	limit *spaceLimit
	// afterChange, if set, follows each rename and removal.
	afterChange func()
}

func sumFileSizes(fileSystem vfs.FS, path string) (size int64) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := fileSystem.List(path)
	for _, name := range names {
		size += sumFileSizes(fileSystem, fileSystem.PathJoin(path, name))
	}
	return size
}

func (small *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	capacity := small.limit.capacity.Load()
	if capacity == 0 {
		return vfs.DiskUsage{}, nil
	}
	freeSize := capacity
	// A table that moves from staging/ to state/ during the scan is missed, but never counted twice.
	for _, name := range []string{stateDirectoryName, logDirectoryName, quarantineDirectoryName, stagingDirectoryName} {
		freeSize -= sumFileSizes(small.FS, "/data/metadata/"+name)
	}
	if freeSize < 0 {
		small.limit.isExceeded.Store(true)
	}
	return vfs.DiskUsage{TotalBytes: smallDiskSize, AvailBytes: uint64(max(freeSize, 0))}, nil
}

// Link moves the staged table of an ingestion, so that it has one name at any time.
func (small *smallDisk) Link(oldName, newName string) error {
	_, _ = small.GetDiskUsage("")
	return small.Rename(oldName, newName)
}

func (small *smallDisk) Rename(oldName, newName string) error {
	return small.reportChange(small.FS.Rename(oldName, newName))
}

func (small *smallDisk) RemoveAll(name string) error {
	return small.reportChange(small.FS.RemoveAll(name))
}

func (small *smallDisk) reportChange(err error) error {
	if small.afterChange != nil {
		small.afterChange()
	}
	return err
}

func (limit *spaceLimit) setFreeSize(fileSystem vfs.FS, freeSize int64) {
	limit.capacity.Store(sumFileSizes(fileSystem, "/data") + freeSize)
}

func TestSnapshotsReplaceStatesThatLeaveNoSpaceForThem(t *testing.T) {
	t.Parallel()
	for _, losesPower := range []bool{false, true} {
		t.Run(fmt.Sprint("power loss ", losesPower), func(t *testing.T) {
			if losesPower && testing.Short() {
				t.Skip("replicates 32 MiB")
			}
			limit := &spaceLimit{}
			configure := func(config *Config) {
				if config.Node == west {
					config.FileSystem = &smallDisk{FS: config.FileSystem, limit: limit}
				}
			}
			runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, cluster *testCluster) {
				writeToBothGroups := func(count int) {
					cluster.write(east, 0, count, 64<<10)
					cluster.write(east, 1, count, 64<<10)
					time.Sleep(3 * stateFlushInterval)
				}
				writeToBothGroups(256)
				require.NoError(t, cluster.getHost(west).store.log.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
				cluster.stop(west)
				writeToBothGroups(2)
				limit.setFreeSize(cluster.disks[west], 12<<20)
				cluster.start(west)
				if losesPower {
					cluster.waitUntil("west has deleted a state", func() bool {
						store := cluster.getHost(west).store
						return store.ReadAppliedState(0).Index == 0 || store.ReadAppliedState(1).Index == 0
					})
					cluster.losePower(0, west)
					cluster.start(west)
				}
				cluster.verifyReplicas()
				require.False(t, limit.isExceeded.Load())
			})
		})
	}
}

func TestStateIsKeptUnlessTheSnapshotHasAnEntryThatTheLogLacks(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.write(east, 0, 10, 100)
		time.Sleep(time.Second)
		host, applied := cluster.getHost(west), cluster.getHost(east).store.ReadAppliedState(0)
		err := host.deleteObsoleteState(&raftgrouppb.SnapshotHeader{
			From: applied.Replica, To: host.store.ReadAppliedState(0).Replica, Term: applied.Term, Applied: applied,
		})
		require.ErrorContains(t, err, "needs no snapshot")
		require.GreaterOrEqual(t, host.store.ReadAppliedState(0).Index, applied.Index)
		cluster.verifyReplicas()
	})
}

func TestStagingAccountAdmitsOnlyWhatFits(t *testing.T) {
	t.Parallel()
	host := &Host{}
	account, space := &host.staging, disk.Space{TotalBytes: smallDiskSize, AvailableBytes: 32 << 20}
	requireReservation := func(group raftgroup.GroupID, size int64, expectedCode codes.Code, expectsExclusive bool) {
		t.Helper()
		isExclusive, err := account.reserve(group, size, space)
		require.Equal(t, expectedCode, status.Code(err))
		require.Equal(t, expectsExclusive, isExclusive)
	}
	requireReservation(0, 15<<20, codes.OK, false)
	requireReservation(0, 1, codes.Aborted, false)
	requireReservation(1, 15<<20, codes.ResourceExhausted, false)
	account.release(0)
	requireReservation(1, 21<<20, codes.OK, true)
	requireReservation(0, 1, codes.ResourceExhausted, false)

	require.Zero(t, host.GetReservedBytes())
	require.NoError(t, account.recordProgress(1, 1<<20, space))
	fileSystem := &smallDisk{FS: vfs.NewMem(), limit: &spaceLimit{}}
	fileSystem.limit.capacity.Store(32 << 20)
	require.EqualValues(t, 12<<20, disk.MeasureSpace(disk.SubtractReservations(fileSystem, host.GetReservedBytes), "/").AvailableBytes)

	require.Error(t, account.recordProgress(1, 29<<20, disk.Space{TotalBytes: smallDiskSize, AvailableBytes: 3 << 20}))
	require.Error(t, account.checkRetry(1, 40<<20, space), "it would fail again")
	require.NoError(t, account.checkRetry(1, 20<<20, space), "the sender's state has shrunk")
	require.NoError(t, account.checkRetry(0, 40<<20, space), "an estimate includes deleted keys")
}

func TestLogsForAHungFollowerStayWithinTheirSpace(t *testing.T) {
	limit := &spaceLimit{}
	configure := func(config *Config) {
		if config.Limits.MaxLogSize = 8 << 20; config.Node == east {
			config.FileSystem = &smallDisk{FS: config.FileSystem, limit: limit}
		}
	}
	runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, cluster *testCluster) {
		cluster.syncDelays[europe].Store(int64(3 * time.Minute))
		getLogSize := func() uint64 {
			time.Sleep(2 * stateFlushInterval)
			return cluster.getStatus(east, 0).LogSize
		}
		cluster.write(east, 0, 8, 64<<10)
		limit.setFreeSize(cluster.disks[east], 24<<20)
		require.Greater(t, getLogSize(), uint64(512<<10), "a short absence needs no snapshot")
		cluster.write(east, 0, 64, 64<<10)
		require.Less(t, getLogSize(), uint64(1<<20))
		cluster.syncDelays[europe].Store(0)
		time.Sleep(3 * time.Minute)
		cluster.verifyReplicas()
	})
}

const (
	salvageGroupCount, damagedGroup = 3, 1
	salvageValueCount               = 160
)

func getSalvagePair(group raftgroup.GroupID, index int) (key, value []byte) {
	value = make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(group), byte(index)}).Read(value)
	return []byte{byte(group), machineKeyTag, byte(index)}, value
}

func openTestStorage(t *testing.T, fileSystem vfs.FS) *storage {
	store, err := openStorage(&Config{
		FileSystem: fileSystem, Directory: "/data/metadata", Limits: Limits{CacheSize: 1 << 20, MemTableSize: 8 << 20},
		Logger: slog.New(slog.DiscardHandler), OnStorageFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	return store
}

// createDamagedStore returns a disk with 10 MiB in each group, in tables of 1 MiB, whose next start is a salvage.
func createDamagedStore(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	store := openTestStorage(t, fileSystem)
	for group := range raftgroup.GroupID(salvageGroupCount) {
		store.CreateStates(map[raftgroup.GroupID]*raftgrouppb.AppliedState{group: {Index: 1}})
		for start := 0; start < salvageValueCount; start += 16 {
			tables := &tableWriter{store: store, group: group}
			for index := start; index < start+16; index++ {
				require.NoError(t, tables.addPair(getSalvagePair(group, index)))
			}
			require.NoError(t, tables.finishTable())
			require.NoError(t, store.state.Ingest(context.Background(), tables.paths))
		}
	}
	require.NoError(t, store.markCorruption(errStateCorruption))
	require.NoError(t, store.close())
	_, value := getSalvagePair(damagedGroup, salvageValueCount/2)
	damageValue(t, fileSystem, value)
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// listCompleteGroups salvages fileSystem, and requires that every group with an applied state has all its values.
func listCompleteGroups(t *testing.T, fileSystem vfs.FS) (groups []raftgroup.GroupID) {
	store := openTestStorage(t, fileSystem)
	defer func() { require.NoError(t, store.close()) }()
	for group := range raftgroup.GroupID(salvageGroupCount) {
		if store.ReadAppliedState(group).Index == 0 {
			continue
		}
		groups = append(groups, group)
		for index := range salvageValueCount {
			key, expected := getSalvagePair(group, index)
			value, _ := store.getMachineKeyspace(group).NewReader(store.state).Get(key[2:])
			require.True(t, bytes.Equal(expected, value), "value %d of %s", index, group)
		}
	}
	return groups
}

func TestSalvageNeedsLittleSpaceAndResumesAfterAnyCrash(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("salvages 30 MiB about 40 times")
	}
	fileSystem, limit := createDamagedStore(t), &spaceLimit{}
	limit.setFreeSize(fileSystem, 5<<20)
	expected, changeCount, resumedCount := []raftgroup.GroupID{0, 2}, 0, 0
	afterChange := func() {
		if changeCount++; changeCount%3 != 0 {
			return
		}
		require.Equal(t, expected, listCompleteGroups(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})))
		// If the unfinished copy is damaged too, groups may be lost, but none may be incomplete.
		clone := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		if _, err := clone.Stat("/data/metadata/" + salvageMarkerName); err == nil {
			resumedCount++
			require.NoError(t, (&storage{config: &Config{FileSystem: clone, Directory: "/data/metadata"}}).markCorruption(errStateCorruption))
			listCompleteGroups(t, clone)
		}
	}
	require.Equal(t, expected, listCompleteGroups(t, &smallDisk{FS: fileSystem, limit: limit, afterChange: afterChange}))
	require.False(t, limit.isExceeded.Load())
	require.Greater(t, resumedCount, 10)
}

func TestCompactionSpansCoverAllGroups(t *testing.T) {
	t.Parallel()
	var tables []pebble.SSTableInfo
	for _, lastKey := range []string{"\x02b", "\x01a", "\x02b", "\x01b", "\x03"} {
		table := pebble.SSTableInfo{}
		table.Largest.UserKey, table.Size = []byte(lastKey), 10
		tables = append(tables, table)
	}
	require.Equal(t, []pebble.KeyRange{
		{Start: []byte{0}, End: []byte("\x01b")},
		{Start: []byte("\x01b\x00"), End: []byte("\x02b")},
		{Start: []byte("\x02b\x00"), End: getStateSpan(raftgroup.ControlGroup).End},
	}, splitKeySpace(tables, 20))
}
