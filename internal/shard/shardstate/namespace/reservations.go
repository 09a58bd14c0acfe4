package namespace

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// An overwrite and a large append each take several Writes or requests, and cannot be undone after the first. So the first
// reserves the quota for all: the file stays charged for it until it has the bytes, its writer ends the reservation, or that
// session is fenced. tableReservations lists the files of each session.

// getReservedSize returns the size for which a file of size bytes with reservations is charged.
func getReservedSize(size uint64, reservations []*metapb.SizeReservation) uint64 {
	var minSize uint64
	for _, reservation := range reservations {
		size, minSize = size+uint64(reservation.AppendSize), max(minSize, reservation.Size)
	}
	return max(size, minSize)
}

// planReservations returns the reservations of file once write has applied, with finalSize as the result. It modifies none.
func (m *mutation) planReservations(file *inodeRecord, write *metapb.Write, finalSize uint64) []*metapb.SizeReservation {
	appendSize := write.Writer.GetReservedAppendSize()
	isReserving := (write.ReservesSize || appendSize > 0) && m.Version.HasSizeReservations() && m.Tenants.GetRow(file.Attributes.Tenant) != nil
	if !isReserving && len(file.Reservations) == 0 {
		return nil
	}
	planned := cloneMessages(file.Reservations)
	index := slices.IndexFunc(planned, func(reservation *metapb.SizeReservation) bool { return reservation.Session == uint64(m.Session) })
	if index < 0 {
		index, planned = len(planned), append(planned, &metapb.SizeReservation{Session: uint64(m.Session)})
	}
	own := planned[index]
	if write.Writer.GetEndsReservation() && own.Sequence < m.Sequence {
		own.Size, own.AppendSize = 0, 0
	} else if len(write.Appends) > 0 {
		own.AppendSize = 0
	}
	if isReserving {
		own.Sequence, own.AppendSize = max(own.Sequence, m.Sequence), max(own.AppendSize, appendSize)
	}
	if isReserving && write.ReservesSize {
		// A second overwrite that starts during the first replaces the same saved bytes.
		own.Size = max(own.Size, file.Attributes.Size)
		for _, other := range planned {
			own.Size = max(own.Size, other.Size)
		}
	}
	return slices.DeleteFunc(planned, func(reservation *metapb.SizeReservation) bool {
		return reservation.Size <= finalSize && reservation.AppendSize == 0
	})
}

// setReservations keeps tableReservations in line. The caller saves or deletes file.
func (m *mutation) setReservations(file *inodeRecord, reservations []*metapb.SizeReservation) {
	for _, previous := range file.Reservations {
		if !hasReservation(reservations, previous.Session) {
			m.store.Delete(makeKey(tableReservations, previous.Session, uint64(file.id())))
		}
	}
	for _, next := range reservations {
		if !hasReservation(file.Reservations, next.Session) {
			kv.SetMessage(m.store, makeKey(tableReservations, next.Session, uint64(file.id())), &metapb.SizeReservation{Session: next.Session})
		}
	}
	file.Reservations = reservations
}

func hasReservation(reservations []*metapb.SizeReservation, session uint64) bool {
	return slices.ContainsFunc(reservations, func(reservation *metapb.SizeReservation) bool { return reservation.Session == session })
}

// hasReservations reports whether any file of the shard has one.
func (m *mutation) hasReservations() bool {
	keys, _ := loadRows(m.store, makeKey(tableReservations), makeKey(tableReservations+1), 1)
	return len(keys) > 0
}

// EndReservations follows the fence of session. It announces no change, because no read of a file returns what it changes.
func EndReservations(ctx *Context, store kv.Writer, session volume.SessionID) {
	var inodes []volume.InodeID
	prefix := makeKey(tableReservations, uint64(session))
	store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		inodes = append(inodes, volume.InodeID(getKeyNumber(key, 1)))
		return true
	})
	if len(inodes) == 0 {
		return
	}
	m := newMutation(ctx, store)
	for _, inode := range inodes {
		file := loadInode(store, inode)
		if file == nil {
			panicCorrupt("the reservation of inode %d has no inode record", inode)
		}
		m.setReservations(file, slices.DeleteFunc(slices.Clone(file.Reservations), func(reservation *metapb.SizeReservation) bool {
			return reservation.Session == uint64(session)
		}))
		m.saveInode(file)
	}
	m.saveUsage()
}
