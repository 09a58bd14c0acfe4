package backup

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/tools/backup/workers"
)

const (
	// pageSize is the number of inodes that one task describes.
	pageSize = posix.MaxDescribedNameCount
	// maxEmbeddedSize is the largest file that is embedded in its entry, in bytes.
	maxEmbeddedSize = 1 << 20
	// workerCount bounds the directories, pages of entries and large files in progress.
	workerCount = 96
)

// exporter turns the tree base into that of a snapshot. It visits inodes in rounds, each in the order of the tree's
// keys, so that a batch of rows changes few pages. A round has the inodes with rows of their own that the previous one found.
type exporter struct {
	snapshot *client.Snapshot
	base     tree
	writer   *treeWriter
	progress *Progress
	workers  workers.Pool
	// memory counts the bytes of file data that are being read or encoded.
	memory *semaphore.Weighted
	// If isIncremental, base is the tree of an earlier snapshot, and changed has the sorted inodes that may differ from it.
	// Otherwise base is any tree, and every row is compared.
	isIncremental bool
	changed       []client.Inode
	// relinked has those of changed, sorted, that have lost their parent or their last link.
	relinked []client.Inode
	// firstRound has the sorted inodes with rows of their own in base that may differ from it. It is empty unless isIncremental.
	firstRound []client.Inode
	// links is the balance of the changes if isIncremental, and otherwise that of the new tree.
	links linkBalance
	// isIncomplete is set once a row has damage.
	isIncomplete atomic.Bool

	mu sync.Mutex
	// nextRound has the inodes that this round has found, and nextLinked those of them that another entry may lead to again.
	nextRound, nextLinked []client.Inode
}

func sortInodes(inodes []client.Inode) []client.Inode {
	slices.Sort(inodes)
	return slices.Compact(inodes)
}

func hasInode(sorted []client.Inode, inode client.Inode) bool {
	_, isFound := slices.BinarySearch(sorted, inode)
	return isFound
}

// runPages calls visit for each page of inodes, in parallel.
func (e *exporter) runPages(inodes []client.Inode, visit func(page []client.Inode) error) error {
	tasks := e.workers.NewGroup()
	for page := range slices.Chunk(inodes, pageSize) {
		tasks.Run(func() error { return visit(page) })
	}
	return tasks.Wait()
}

// exportAll walks the whole snapshot, and then deletes the rows of the inodes that it has not met.
func (e *exporter) exportAll(ctx context.Context) error {
	visited, err := e.runRounds(ctx, []client.Inode{client.RootInode})
	if err != nil {
		return err
	}
	visited = sortInodes(append(visited, tenantDirectory))
	for row, err := range e.base.rows.Scan(ctx, e.base.root, nil, nil) {
		if err == nil && (len(row.Key) < keyPrefixSize || !hasInode(visited, getKeyInode(row.Key))) {
			err = e.writer.addRecords(ctx, keyedRecord{key: row.Key})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// exportChanges requires that e.base is the tree of older.
func (e *exporter) exportChanges(ctx context.Context, older *client.Snapshot) (err error) {
	if e.changed, err = older.ListChangedInodes(ctx, e.snapshot); err != nil {
		return err
	}
	e.isIncremental = true
	candidates, err := e.listCandidates(ctx, older)
	if err != nil {
		return err
	}
	// An inode without rows of its own is reached through its entry.
	var firstRound []client.Inode
	lookups := e.workers.NewGroup()
	for _, inode := range candidates {
		lookups.Run(func() error {
			row, err := e.base.rows.Get(ctx, e.base.root, makeKey(inode, kindInode))
			e.mu.Lock()
			defer e.mu.Unlock()
			if row != nil {
				firstRound = append(firstRound, inode)
			}
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	e.firstRound = sortInodes(firstRound)
	_, err = e.runRounds(ctx, e.firstRound)
	return err
}

// listCandidates returns the sorted inodes whose rows may differ from those of older, and sets e.relinked. An embedded file
// is in the directory that was its parent. In a damaged volume, the unchanged parent of a relinked inode still has an entry for it.
func (e *exporter) listCandidates(ctx context.Context, older *client.Snapshot) ([]client.Inode, error) {
	candidates := slices.Clone(e.changed)
	err := e.runPages(e.changed, func(page []client.Inode) error {
		before, err := older.DescribeInodes(ctx, page)
		if err != nil {
			return err
		}
		after, err := e.snapshot.DescribeInodes(ctx, page)
		e.mu.Lock()
		defer e.mu.Unlock()
		for index, inode := range before {
			if inode == nil {
				continue
			}
			isRelinked := !isLinked(after[index]) || after[index].Parent != inode.Parent
			if isRelinked {
				e.relinked = append(e.relinked, inode.Inode)
			}
			if inode.Parent != 0 && (isRelinked || !inode.IsDirectory()) {
				candidates = append(candidates, inode.Parent)
			}
		}
		return err
	})
	slices.Sort(e.relinked)
	return sortInodes(candidates), err
}

// runRounds exports the sorted inodes of round, and all that they lead to, each once. It returns all of those.
func (e *exporter) runRounds(ctx context.Context, round []client.Inode) (visited []client.Inode, _ error) {
	// repeatable has the visited inodes that a later round may find again.
	repeatable := round
	for len(round) > 0 {
		if err := e.runPages(round, func(page []client.Inode) error { return e.exportInodes(ctx, page) }); err != nil {
			return nil, err
		}
		visited = append(visited, round...)
		round = slices.DeleteFunc(sortInodes(e.nextRound), func(inode client.Inode) bool { return hasInode(repeatable, inode) })
		if len(e.nextLinked) > 0 {
			repeatable = sortInodes(slices.Concat(repeatable, e.nextLinked))
		}
		e.nextRound, e.nextLinked = nil, nil
	}
	rowCount := len(visited)
	visited = sortInodes(visited)
	e.links.hasRepeatedRow.Store(len(visited) != rowCount)
	return visited, nil
}

// removeLinks accounts for a row of the base that the run deletes or replaces.
func (e *exporter) removeLinks(old keyedRecord) {
	if e.isIncremental && old.Record != nil {
		e.links.removeRow(old)
	}
}

func (e *exporter) enqueueInode(inode client.Inode, mayHaveOtherNames bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.nextRound = append(e.nextRound, inode); mayHaveOtherNames {
		e.nextLinked = append(e.nextLinked, inode)
	}
}

// exportInodes writes the rows under the numbers of inodes.
func (e *exporter) exportInodes(ctx context.Context, inodes []client.Inode) error {
	described, err := e.snapshot.DescribeInodes(ctx, inodes)
	if err != nil {
		return err
	}
	tasks := e.workers.NewGroup()
	for index, inode := range described {
		tasks.Run(func() error {
			if !isLinked(inode) {
				return e.deleteRows(ctx, inodes[index], kindInode, kindCount)
			}
			return e.exportInode(ctx, inode)
		})
	}
	return tasks.Wait()
}

func (e *exporter) exportInode(ctx context.Context, inode *client.SnapshotInode) error {
	e.progress.Inodes.Add(1)
	record := newInodeRecord(makeKey(inode.Inode, kindInode), inode)
	if e.isIncremental {
		old, err := e.base.getRecord(ctx, record.key)
		if err != nil {
			return err
		}
		e.removeLinks(keyedRecord{record.key, old})
	}
	e.links.addRow(record)
	if err := e.writer.addRecords(ctx, record); err != nil {
		return err
	}
	// After a rollback of the cluster, the number may have been that of another type of inode.
	exportRows, unusedKind := e.exportExtents, kindEntry
	if inode.IsDirectory() {
		exportRows, unusedKind = e.exportEntries, kindExtent
	}
	if err := e.deleteRows(ctx, inode.Inode, unusedKind, unusedKind+1); err != nil {
		return err
	}
	return exportRows(ctx, inode)
}

// deleteRows deletes the rows of inode whose kind is in [startKind, endKind).
func (e *exporter) deleteRows(ctx context.Context, inode client.Inode, startKind, endKind rowKind) error {
	for old, err := range e.base.scanRecords(ctx, makeKey(inode, startKind), makeKey(inode, endKind)) {
		if err == nil {
			e.removeLinks(old)
			err = e.writer.addRecords(ctx, keyedRecord{key: old.key})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recordCursor steps through a scan. Its current record is the zero value at the end, and after an error.
type recordCursor struct {
	current keyedRecord
	err     error
	next    func() (keyedRecord, error, bool)
	stop    func()
}

func newRecordCursor(records iter.Seq2[keyedRecord, error]) *recordCursor {
	cursor := &recordCursor{}
	cursor.next, cursor.stop = iter.Pull2(records)
	cursor.advance()
	return cursor
}

func (cursor *recordCursor) advance() { cursor.current, cursor.err, _ = cursor.next() }

// changedEntry is an entry of the snapshot, with its record in the base, if that has the same inode.
type changedEntry struct {
	client.DirectoryEntry
	old keyedRecord
	// isRepeated is set if an earlier entry of the directory leads to the same subdirectory.
	isRepeated bool
}

// exportEntries merges the listing of directory with its entries in the base.
func (e *exporter) exportEntries(ctx context.Context, directory *client.SnapshotInode) error {
	old, tasks := newRecordCursor(e.base.scanKind(ctx, directory.Inode, kindEntry)), e.workers.NewGroup()
	defer old.stop()
	var err error
	isSubdirectory := map[client.Inode]bool{}
	for afterName, isEnd := "", false; !isEnd && err == nil && tasks.GetError() == nil; {
		var entries []client.DirectoryEntry
		if entries, isEnd, err = e.snapshot.ReadDirectory(ctx, directory.Inode, afterName); err != nil {
			break
		}
		var changed []changedEntry
		for _, entry := range entries {
			if afterName, err = entry.Name, e.deleteEntries(ctx, old, entry.Name); err != nil {
				break
			}
			changed = e.compareEntry(changed, changedEntry{DirectoryEntry: entry, isRepeated: isSubdirectory[entry.Inode]}, old)
			if entry.Type == syscall.S_IFDIR {
				isSubdirectory[entry.Inode] = true
			}
		}
		for page := range slices.Chunk(changed, pageSize) {
			tasks.Run(func() error { return e.exportEntryPage(ctx, directory.Inode, page) })
		}
	}
	if err == nil && tasks.GetError() == nil {
		err = e.deleteEntries(ctx, old, "")
	}
	if taskErr := tasks.Wait(); err == nil {
		return taskErr
	}
	return err
}

// deleteEntries deletes the entries of old that precede endName, or all if that is empty.
func (e *exporter) deleteEntries(ctx context.Context, old *recordCursor, endName string) error {
	for ; old.current.Record != nil && (endName == "" || old.current.getName() < endName); old.advance() {
		e.removeLinks(old.current)
		if err := e.writer.addRecords(ctx, keyedRecord{key: old.current.key}); err != nil {
			return err
		}
	}
	return old.err
}

// compareEntry appends entry to changed if its row may differ from that of old, and advances old past its name.
func (e *exporter) compareEntry(changed []changedEntry, entry changedEntry, old *recordCursor) []changedEntry {
	record := old.current
	if record.Record == nil || record.getName() != entry.Name {
		return append(changed, entry)
	}
	switch old.advance(); {
	case client.Inode(record.Inode) != entry.Inode || record.Type != entry.Type:
		e.removeLinks(record)
		return append(changed, entry)
	case entry.isRepeated || hasInode(e.relinked, entry.Inode):
	case e.isIncremental && (record.Attributes == nil || !hasInode(e.changed, entry.Inode)):
		// The first round has each changed inode with rows of its own.
		return changed
	}
	e.removeLinks(record)
	entry.old = record
	return append(changed, entry)
}

// isEmbeddable requires that the file is found through its parent, which is how exportChanges finds its entry.
func isEmbeddable(inode *client.SnapshotInode, directory client.Inode) bool {
	return !inode.IsDirectory() && inode.LinkCount == 1 && inode.Parent == directory && inode.Size <= maxEmbeddedSize
}

func (e *exporter) exportEntryPage(ctx context.Context, directory client.Inode, entries []changedEntry) error {
	inodes := make([]client.Inode, len(entries))
	for index, entry := range entries {
		inodes[index] = entry.Inode
	}
	described, err := e.snapshot.DescribeInodes(ctx, inodes)
	if err != nil {
		return err
	}
	records := make([]keyedRecord, len(entries))
	var copies []pieceCopy
	for index, entry := range entries {
		inode, key := described[index], makeEntryKey(directory, entry.Name)
		switch damage := findEntryDamage(directory, entry, inode); {
		case damage != "":
			records[index] = e.newDamagedRecord(key, damage)
		// A file of the first round keeps its own rows, which need an entry that refers to them.
		case isEmbeddable(inode, directory) && inode.HasAllExtents() && !hasInode(e.firstRound, entry.Inode):
			e.progress.Inodes.Add(1)
			records[index] = newInodeRecord(key, inode)
			if copies, err = e.planEmbeddedPieces(ctx, copies, inode, records[index].Record, entry.old.GetPieces()); err != nil {
				return err
			}
		default:
			records[index] = newEmptyRecord(key)
			e.enqueueInode(entry.Inode, !inode.IsDirectory() && inode.LinkCount > 1)
		}
		records[index].Inode, records[index].Type = uint64(entry.Inode), entry.Type
		e.links.addRow(records[index])
	}
	if err := e.copyPieces(ctx, copies); err != nil {
		return err
	}
	return e.writer.addRecords(ctx, records...)
}
