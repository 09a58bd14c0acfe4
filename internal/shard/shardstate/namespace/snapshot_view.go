package namespace

import (
	"bytes"
	"errors"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// The errors of OpenSnapshot. A replica that lags returns either for a snapshot that is ready.
var (
	ErrSnapshotAbsent   = errors.New("the shard does not keep the snapshot")
	ErrSnapshotNotReady = errors.New("a rollback can still change the snapshot")
)

// overlayPageSize is the number of rows of the history or the patches that a scan loads at a time.
const overlayPageSize = 128

// snapshotView is a kv.Reader of the inodes, entries, extents and extended attributes of one snapshot. Its other tables are empty.
type snapshotView struct {
	store  kv.Reader
	number uint64
}

// OpenSnapshot returns a store for the read functions of this package. Its content no longer changes.
func OpenSnapshot(store kv.Reader, id *metapb.SnapshotID) (kv.Reader, error) {
	kept := LoadCatalog(store).findSnapshot(id)
	if kept == nil {
		return nil, ErrSnapshotAbsent
	}
	if index, isFound := getOldestUploadIndex(store); isFound && index < kept.SealIndex {
		return nil, ErrSnapshotNotReady
	}
	return snapshotView{store, id.Number}, nil
}

// DescribeInode returns an inode of a snapshot with its extended attributes and, if they are few, its extents.
func DescribeInode(view kv.Reader, inode volume.InodeID) *metapb.EntryDescription {
	const firstExtentCount, firstInlineSize = 16, 2 * volume.MaxInlineSize
	record := loadInode(view, inode)
	if record == nil {
		return &metapb.EntryDescription{IsAbsent: true}
	}
	extents, end := readExtents(view, record, 0, firstExtentCount, firstInlineSize)
	if end != volume.MaxFileSize {
		extents = nil
	}
	return &metapb.EntryDescription{
		Attributes: record.Attributes, Xattrs: readXattrs(view, record), Extents: extents, HasAllExtents: end == volume.MaxFileSize,
		HasLostWrites: record.HasLostWrites,
	}
}

func (view snapshotView) makePatchKey(key []byte) []byte {
	return append(makeKey(tablePatches, view.number), key...)
}

// Get implements kv.Reader.
func (view snapshotView) Get(key []byte) (value []byte, isFound bool) {
	if !isVersionedKey(key) {
		return nil, false
	}
	if patch := (&metapb.RowVersion{}); kv.GetMessage(view.store, view.makePatchKey(key), patch) {
		return patch.Value, !patch.IsAbsent
	}
	value, isFound = view.store.Get(key)
	if isFound = isFound && getRowBirth(key, value) <= view.number; isFound && key[0] != tableXattrs {
		return value, true
	}
	view.store.Scan(makeHistoryKey(key, view.number+1), makeHistoryKey(key, ^uint64(0)), func(historyKey, encoded []byte) bool {
		version := &metapb.RowVersion{}
		kv.Decode(historyKey, encoded, version)
		value, isFound = version.Value, version.Birth <= view.number && !version.IsAbsent
		return false
	})
	if !isFound {
		return nil, false
	}
	return value, true
}

// Scan implements kv.Reader, for a range within one table.
func (view snapshotView) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if !isVersionedKey(start) {
		return
	}
	scanLiveRows := func(visit func(key, value []byte) bool) {
		view.store.Scan(start, end, func(key, value []byte) bool { return getRowBirth(key, value) > view.number || visit(key, value) })
	}
	history, patches := &overlay{load: view.loadHistory, start: start, end: end}, &overlay{load: view.loadPatches, start: start, end: end}
	patches.scan(func(visit func(key, value []byte) bool) { history.scan(scanLiveRows, visit) }, visit)
}

// overlayRow replaces or hides a row of the layer below.
type overlayRow struct {
	key []byte
	*metapb.RowVersion
}

// loadHistory returns the first overlayPageSize rows of the history in [start, end) that the snapshot reads.
func (view snapshotView) loadHistory(start, end []byte) (rows []overlayRow) {
	view.store.Scan(append(makeKey(tableHistory), start...), append(makeKey(tableHistory), end...), func(historyKey, value []byte) bool {
		if key, death := splitHistoryKey(historyKey); death > view.number && bytes.Compare(key, start) >= 0 {
			version := &metapb.RowVersion{}
			if kv.Decode(historyKey, value, version); version.Birth <= view.number {
				rows = append(rows, overlayRow{bytes.Clone(key), version})
			}
		}
		return len(rows) < overlayPageSize
	})
	return rows
}

// loadPatches returns the first overlayPageSize patches in [start, end).
func (view snapshotView) loadPatches(start, end []byte) (rows []overlayRow) {
	view.store.Scan(view.makePatchKey(start), view.makePatchKey(end), func(patchKey, value []byte) bool {
		version := &metapb.RowVersion{}
		kv.Decode(patchKey, value, version)
		rows = append(rows, overlayRow{bytes.Clone(patchKey[numberedPrefixSize:]), version})
		return len(rows) < overlayPageSize
	})
	return rows
}

// overlay is the rows of a range that take precedence over those of another scan.
type overlay struct {
	load func(start, end []byte) []overlayRow
	// start is that of the next page, or nil after the last.
	start, end []byte
	page       []overlayRow
}

// peekRow returns the next row, or nil.
func (layer *overlay) peekRow() *overlayRow {
	if len(layer.page) == 0 && layer.start != nil {
		if layer.page, layer.start = layer.load(layer.start, layer.end), nil; len(layer.page) == overlayPageSize {
			layer.start = append(bytes.Clone(layer.page[overlayPageSize-1].key), 0)
		}
	}
	if len(layer.page) == 0 {
		return nil
	}
	return &layer.page[0]
}

// scan visits the rows of scanBase and of the overlay in order, until visit returns false.
func (layer *overlay) scan(scanBase func(visit func(key, value []byte) bool), visit func(key, value []byte) bool) {
	isContinuing := true
	visitRow := func(row *overlayRow) {
		layer.page = layer.page[1:]
		isContinuing = row.IsAbsent || visit(row.key, row.Value)
	}
	scanBase(func(key, value []byte) bool {
		row := layer.peekRow()
		for ; isContinuing && row != nil && bytes.Compare(row.key, key) < 0; row = layer.peekRow() {
			visitRow(row)
		}
		if isContinuing && row != nil && bytes.Equal(row.key, key) {
			visitRow(row)
		} else if isContinuing {
			isContinuing = visit(key, value)
		}
		return isContinuing
	})
	for isContinuing && layer.peekRow() != nil {
		visitRow(layer.peekRow())
	}
}

// patchWriter stores the writes of versioned rows as patches of one snapshot, and discards all others.
type patchWriter struct {
	snapshotView
	writer kv.Writer
}

func (patcher patchWriter) Set(key, value []byte) {
	patcher.savePatch(key, &metapb.RowVersion{Value: value})
}

func (patcher patchWriter) Delete(key []byte) {
	patcher.savePatch(key, &metapb.RowVersion{IsAbsent: true})
}

func (patcher patchWriter) savePatch(key []byte, version *metapb.RowVersion) {
	if isVersionedKey(key) {
		kv.SetMessage(patcher.writer, patcher.makePatchKey(key), version)
	}
}

// ignoringObserver is the Observer of a snapshot, which no client leases.
type ignoringObserver struct{}

func (ignoringObserver) BeforeChange(volume.Key)        {}
func (ignoringObserver) AfterCreate(*metapb.Attributes) {}
func (ignoringObserver) AfterRemove(volume.InodeID)     {}

// newPatchMutation returns a mutation of the snapshot with this number. It has no key locks and no chunk counts.
func (m *mutation) newPatchMutation(number uint64) *mutation {
	ctx := &Context{Shard: m.Shard, Index: m.Index, Version: m.Version, Time: m.Time, IsFenced: m.IsFenced, Observer: ignoringObserver{}}
	return newMutation(ctx, patchWriter{snapshotView{m.store, number}, m.store})
}

// patchRollback undoes a pending Write of inode in the snapshots that were sealed after it.
func (m *mutation) patchRollback(inode volume.InodeID, undo *metapb.UndoRecord) {
	for _, kept := range m.Snapshots.listSnapshotsFrom(undo.Epoch) {
		patcher := m.newPatchMutation(kept.Id.Number)
		file := loadInode(patcher.store, inode)
		if file == nil {
			panicCorrupt("snapshot %d lacks inode %d, which had a pending Write at its seal", kept.Id.Number, inode)
		}
		patcher.restoreContent(file, undo)
		restoreLostWrites(file, undo)
		patcher.saveInode(file)
	}
}
