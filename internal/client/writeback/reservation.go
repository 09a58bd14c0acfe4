package writeback

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// A descriptor that empties a file of a tenant, or starts a large append, has the shard reserve the quota for what follows;
// see metapb.SizeReservation. The reservation lasts until the release of that descriptor, and not only until a flush,
// because a shell closes its first descriptor of a redirection before the program writes.

// reservationRetryDelay follows a failure to submit the end of a reservation.
const reservationRetryDelay = time.Second

// fileReservation is a File's part. File.mu guards it.
type fileReservation struct {
	// holderCount counts the descriptors that have asked for one.
	holderCount int
	// session is nil unless the shard may store one.
	session *router.Session
	// lastCommit, which may be nil, is the last unfinished commit that may use it.
	lastCommit *commit
}

func (descriptor *Descriptor) holdReservationLocked() {
	if !descriptor.holdsReservation {
		descriptor.holdsReservation = true
		descriptor.file.reservation.holderCount++
	}
}

// ReserveAppend has the shard reserve size bytes for the file's next append, or fails with EDQUOT. The file must have no buffered append.
func (descriptor *Descriptor) ReserveAppend(ctx context.Context, size uint32) error {
	file := descriptor.file
	session, err := file.table.config.GetSession()
	if err != nil {
		return err
	}
	file.mu.Lock()
	descriptor.holdReservationLocked()
	file.reservation.session = session
	file.mu.Unlock()
	update := &metapb.WriterUpdate{Id: uint64(file.id), ReservedAppendSize: size}
	_, err = file.table.executeWrite(ctx, session, &metapb.Write{Inode: uint64(file.id), Writer: update})
	return err
}

// releaseReservationLocked follows the descriptor's last change.
func (descriptor *Descriptor) releaseReservationLocked() {
	if file := descriptor.file; descriptor.holdsReservation {
		file.reservation.holderCount--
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
	if reservation.holderCount > 0 {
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
