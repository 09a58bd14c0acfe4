package writeback

import (
	"context"
	"maps"
	"math"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// A descriptor that starts to overwrite a file of a tenant, or starts a large append, has the shard reserve the quota for what follows;
// see metapb.SizeReservation. The reservation lasts until the release of that descriptor, and not only until a flush,
// because a shell closes its first descriptor of a redirection before the program writes.
// A descriptor holds only the reservation that it has asked for: once the shard has ended that, it prolongs no later one.

// reservationRetryDelay follows a failure to submit the end of a reservation.
const reservationRetryDelay = time.Second

// fileReservation is a File's part. File.mu guards it.
type fileReservation struct {
	// holders has the number of the last request of each descriptor whose reservation may still exist.
	holders map[*Descriptor]uint64
	// requestCount numbers those requests.
	requestCount uint64
	// session is nil unless the shard may store one.
	session *router.Session
	// lastCommit, which may be nil, is the last unfinished commit that may use it.
	lastCommit *commit
}

// holdReservationLocked returns the number of the descriptor's new request.
func (descriptor *Descriptor) holdReservationLocked() uint64 {
	reservation := &descriptor.file.reservation
	if reservation.holders == nil {
		reservation.holders = map[*Descriptor]uint64{}
	}
	reservation.requestCount++
	reservation.holders[descriptor], descriptor.hasRequestedReservation = reservation.requestCount, true
	return reservation.requestCount
}

// removeFormerHoldersLocked follows a reply to answered that shows no reservation.
func (file *File) removeFormerHoldersLocked(answered *commit) {
	maps.DeleteFunc(file.reservation.holders, func(_ *Descriptor, number uint64) bool { return number <= answered.reservationRequestCount })
}

// ReserveAppend has the shard reserve size bytes for the file's next append, or fails with EDQUOT. The file must have no buffered append.
func (descriptor *Descriptor) ReserveAppend(ctx context.Context, size uint32) error {
	file := descriptor.file
	session, err := file.table.config.GetSession()
	if err != nil {
		return err
	}
	file.mu.Lock()
	account, refill := file.quota.account, file.findRefillLocked(session, file.quota.size+uint64(size))
	file.mu.Unlock()
	if err := file.table.commitTrims(ctx, account); err != nil {
		return err
	}
	file.mu.Lock()
	descriptor.holdReservationLocked()
	// This request bypasses the queue, so only the commits that start after its reply are ordered behind it.
	file.reservation.holders[descriptor], file.reservation.session = math.MaxUint64, session
	file.mu.Unlock()
	update := &metapb.WriterUpdate{Id: uint64(file.id), ReservedAppendSize: size}
	_, err = file.table.executeWrite(ctx, session, &metapb.Write{Inode: uint64(file.id), Writer: update, Refill: refill})
	file.mu.Lock()
	defer file.mu.Unlock()
	if _, isHolder := file.reservation.holders[descriptor]; isHolder {
		descriptor.holdReservationLocked()
	}
	return err
}

// releaseReservationLocked follows the descriptor's last change.
func (descriptor *Descriptor) releaseReservationLocked() {
	if file := descriptor.file; descriptor.hasRequestedReservation {
		delete(file.reservation.holders, descriptor)
		file.reservation.lastCommit = file.getLastLocked()
		file.endUnusedReservationLocked()
	}
}

// finishReservationUseLocked follows the end of each commit.
func (file *File) finishReservationUseLocked(finished *commit) {
	if file.reservation.lastCommit == finished {
		file.reservation.lastCommit = nil
		file.endUnusedReservationLocked()
	}
}

// endUnusedReservationLocked does not wait. A later reservation has a higher sequence, so this Write cannot end it.
func (file *File) endUnusedReservationLocked() {
	reservation := &file.reservation
	if len(reservation.holders) > 0 {
		return
	}
	file.quota.reservedSize = 0
	session := reservation.session
	if session == nil || reservation.lastCommit != nil {
		return
	}
	write := &metapb.Write{Inode: uint64(file.id), Writer: &metapb.WriterUpdate{Id: uint64(file.id), EndsReservation: true}}
	if _, err := session.Submit(file.id.Shard(), newWriteOperation(write), func(router.Reply) {}); err == nil || session.Err() != nil {
		reservation.session = nil
		return
	}
	file.table.acquireFile(file.id)
	time.AfterFunc(reservationRetryDelay, func() {
		defer file.table.releaseFile(file)
		file.mu.Lock()
		defer file.mu.Unlock()
		file.endUnusedReservationLocked()
	})
}
