package rafthost

import (
	"cmp"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// A snapshot reserves its size before it is staged, so catching up needs no more space than the state has afterwards.
// Snapshots are staged beside the old states while all of them fit. One that does not fit waits until it is the only one.
// If it still does not fit, the old state is deleted first. No snapshot ever takes the space that the log needs.

// smallSnapshotDivisor divides the reserve step to give the size of the snapshots that may be staged beside their states on a full disk.
const smallSnapshotDivisor = 8

// stagingAccount holds the space of the snapshots that are being received. All sizes are in bytes.
type stagingAccount struct {
	mutex        sync.Mutex
	reservations map[raftgroup.GroupID]stagingReservation
	// failedSizes holds the size at which the last snapshot of a group ran out of space.
	failedSizes [raftgroup.ControlGroup + 1]int64
}

type stagingReservation struct {
	size, writtenSize int64
	// isExclusive is set for a snapshot that does not fit beside the old state.
	isExclusive bool
}

// reserve admits one snapshot per group. If isExclusive is set, the caller must free space before it stages.
func (account *stagingAccount) reserve(group raftgroup.GroupID, estimatedSize int64, space disk.Space) (isExclusive bool, err error) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if _, isReceiving := account.reservations[group]; isReceiving {
		return false, status.Errorf(codes.Aborted, "%s is already receiving a snapshot", group)
	}
	size, hasExclusive := max(estimatedSize, account.failedSizes[group]), false
	for _, other := range account.reservations {
		space.AvailableBytes -= max(other.size-other.writtenSize, 0)
		hasExclusive = hasExclusive || other.isExclusive
	}
	isExclusive = !canStageBesideState(size, space)
	if hasExclusive || isExclusive && len(account.reservations) > 0 {
		return false, status.Errorf(codes.ResourceExhausted, "the snapshot of %s, of %d bytes, waits for the space of %d others", group, size, len(account.reservations))
	}
	if account.reservations == nil {
		account.reservations = make(map[raftgroup.GroupID]stagingReservation)
	}
	account.reservations[group] = stagingReservation{size: size, isExclusive: isExclusive}
	return isExclusive, nil
}

func canStageBesideState(size int64, space disk.Space) bool {
	return size <= max(space.GetFreeBytes(disk.PurposeGrowth), min(space.GetReserveStep()/smallSnapshotDivisor, space.GetFreeBytes(disk.PurposeReplacement)))
}

func (account *stagingAccount) release(group raftgroup.GroupID) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	delete(account.reservations, group)
}

// recordProgress fails if the snapshot of group must not grow. Its size is only an estimate, and others write to the disk too.
func (account *stagingAccount) recordProgress(group raftgroup.GroupID, writtenSize int64, space disk.Space) error {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	reservation := account.reservations[group]
	reservation.writtenSize = writtenSize
	account.reservations[group], account.failedSizes[group] = reservation, 0
	if space.IsFullFor(disk.PurposeReplacement) {
		account.failedSizes[group] = writtenSize + snapshotPartSize
		return newStagingSpaceError(group, account.failedSizes[group], space.GetFreeBytes(disk.PurposeReplacement)+writtenSize)
	}
	return nil
}

// checkRetry fails for a snapshot that would only fill the disk again. The estimate alone refuses none, because it includes deleted keys.
func (account *stagingAccount) checkRetry(group raftgroup.GroupID, estimatedSize int64, space disk.Space) error {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if size, freeSize := min(estimatedSize, account.failedSizes[group]), space.GetFreeBytes(disk.PurposeReplacement); size > max(freeSize, 0) {
		return newStagingSpaceError(group, size, freeSize)
	}
	return nil
}

func newStagingSpaceError(group raftgroup.GroupID, size, freeSize int64) error {
	return status.Errorf(codes.ResourceExhausted, "the snapshot of %s needs at least %d bytes, and the receiver has %d for it", group, size, max(freeSize, 0))
}

// GetReservedBytes returns what the snapshots that are being staged will still write. Other writers must leave that free.
// It omits a snapshot that has not begun, whose space its old state may still hold.
func (host *Host) GetReservedBytes() (size int64) {
	host.staging.mutex.Lock()
	defer host.staging.mutex.Unlock()
	for _, reservation := range host.staging.reservations {
		if reservation.writtenSize > 0 {
			size += max(reservation.size-reservation.writtenSize, 0)
		}
	}
	return size
}

// reserveStaging makes space for the snapshot of header. After a success, the caller must release the reservation.
func (host *Host) reserveStaging(header *raftgrouppb.SnapshotHeader) (err error) {
	store, group := host.store, raftgroup.GroupID(header.Group)
	stateSize, hasState := uint64(0), false
	if err := store.runUntilFailure(func() { stateSize, hasState = store.estimateStateSize(group), store.ReadAppliedState(group).Index > 0 }); err != nil {
		return err
	}
	size := int64(cmp.Or(header.Size, stateSize))
	isExclusive, err := host.staging.reserve(group, size, store.measureSpace())
	if !isExclusive {
		return err
	}
	defer func() {
		if err != nil {
			host.staging.release(group)
		}
	}()
	// What was readable in a quarantined state has been copied, or has lost its log.
	if err := host.config.FileSystem.RemoveAll(store.getPath(quarantineDirectoryName, stateDirectoryName)); err != nil {
		return err
	}
	if hasState && !canStageBesideState(max(size, host.staging.getFailedSize(group)), store.measureSpace()) {
		if err := host.deleteObsoleteState(header); err != nil {
			return err
		}
	}
	return host.staging.checkRetry(group, cmp.Or(int64(header.Size), math.MaxInt64), store.measureSpace())
}

func (account *stagingAccount) getFailedSize(group raftgroup.GroupID) int64 {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	return account.failedSizes[group]
}

// deleteObsoleteState deletes the state that the snapshot of header will replace, if the Node allows that.
func (host *Host) deleteObsoleteState(header *raftgrouppb.SnapshotHeader) error {
	store, group, result := host.store, raftgroup.GroupID(header.Group), make(chan error, 1)
	host.events.push(func(now time.Time) { host.node.ReleaseState(now, header, func(err error) { result <- err }) })
	if err := host.awaitVerdict(result); err != nil {
		return err
	}
	defer host.events.push(func(time.Time) { host.node.FinishStateRelease(group) })
	host.config.Logger.Warn("deleting the state of a group, because its snapshot does not fit beside it", "group", group.String(), "snapshot_size", header.Size)
	return store.runUntilFailure(func() {
		// As in InstallSnapshot, an overlap with a memtable would block the commits of all groups.
		store.flushState(host.ctx)
		store.check(store.exciseState(group))
	})
}
