package namespace

import (
	"bytes"
	"crypto/sha256"
	"math"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxReclaimCount is the most extents that one command deletes for orphans and erased ranges together.
	maxReclaimCount = 2048
	// MaxMergeExtentCount bounds the inline extents that one merge replaces.
	MaxMergeExtentCount = 1024
)

// ApplyCommand executes a node's command. Parts that no longer apply are ignored.
//
// The proposer of a completion guarantees the condition of its queue:
//
//	QUEUE_OUTCOMES       every participant has resolved the transaction
//	QUEUE_ORPHANS        no session has the inode open, or can open it
//	QUEUE_ERASED_RANGES  none; a long range stays queued until further completions finish it
//	QUEUE_GARBAGE        the session has no uploads in progress that began before the chunk's
//	QUEUE_MERGES         none
//	QUEUE_REWRITES       the chunks that were sparse at some time after the item was added are garbage
func ApplyCommand(ctx *Context, store kv.Writer, command *metapb.NamespaceCommand) *metapb.NamespaceCommandResult {
	m := newMutation(ctx, store)
	result := &metapb.NamespaceCommandResult{}
	for _, id := range command.GetQueries() {
		result.States = append(result.States, m.query(id))
	}
	for _, resolution := range command.GetResolutions() {
		m.resolve(resolution)
	}
	for _, decision := range command.GetUploadDecisions() {
		m.applyUploadDecision(decision)
	}
	reclaimBudget := maxReclaimCount
	for _, item := range command.GetCompletions() {
		reclaimBudget -= m.complete(item, reclaimBudget)
	}
	if index := min(command.GetDeletedGarbageIndex(), m.Index); index > m.usage.DeletedGarbageIndex {
		m.editUsage().DeletedGarbageIndex = index
	}
	for _, chunk := range command.GetSweeps() {
		result.IsReferenced = append(result.IsReferenced, m.sweepChunk(chunk))
	}
	if count := command.GetMergeCounterCount(); count > 0 {
		last := max(m.usage.MergeCounter, min(command.GetMergeCounterFloor(), math.MaxInt64))
		result.FirstMergeCounter, m.editUsage().MergeCounter = last+1, last+uint64(count)
	}
	for _, merge := range command.GetMerges() {
		m.applyMerge(merge)
	}
	m.applyRewrite(command.GetRewrite())
	m.applySurvey(command.GetSurvey())
	m.saveUsage()
	return result
}

// complete finishes a queue item, and returns how many extents it deleted.
func (m *mutation) complete(item *metapb.QueueItem, reclaimBudget int) (deletedCount int) {
	if item = m.loadQueueItem(item); item == nil {
		return 0
	}
	switch item.Queue {
	case metapb.Queue_QUEUE_INTENTS, metapb.Queue_QUEUE_UPLOADS, metapb.Queue_QUEUE_SURVEYS:
		return 0
	case metapb.Queue_QUEUE_ORPHANS:
		return m.removeOrphan(item, reclaimBudget)
	case metapb.Queue_QUEUE_ERASED_RANGES:
		return m.reclaimRange(item, reclaimBudget)
	case metapb.Queue_QUEUE_OUTCOMES:
		m.store.Delete(makeTransactionKey(tableIntents, item.Transaction))
	case metapb.Queue_QUEUE_GARBAGE:
		m.raiseSweepLowWatermark(item.Chunks[0])
		m.store.Delete(makeChunkKey(item.Chunks[0]))
	case metapb.Queue_QUEUE_MERGES, metapb.Queue_QUEUE_REWRITES:
	}
	m.dequeue(item)
	return 0
}

func (m *mutation) removeOrphan(item *metapb.QueueItem, reclaimBudget int) (deletedCount int) {
	inode := volume.InodeID(item.Inode)
	record := loadInode(m.store, inode)
	if record == nil {
		panicCorrupt("orphan %d has no inode record", inode)
	}
	claims := []claim{newExclusiveClaim(volume.InodeKey(inode))}
	if posix.IsDirectory(record.fileType()) {
		claims = append(claims, newExclusiveClaim(volume.ListingKey(inode)))
	}
	if m.checkClaims(nil, claims...) != 0 {
		return 0
	}
	m.announceChanges(claims...)
	editor := m.newContentEditor(record)
	editor.erase(0, volume.MaxFileSize, max(0, min(reclaimBudget, maxEagerEraseCount)))
	m.commitContent(inode, editor.undo)
	for _, xattr := range readXattrs(m.store, record) {
		m.deleteRow(makeXattrKey(inode, xattr.Name))
	}
	m.setReservations(record, nil)
	m.deleteRow(makeInodeKey(inode))
	m.editUsage().InodeCount--
	m.addTenantUsage(record.Attributes.Tenant, -int64(record.ChargedSize), -1)
	m.dequeue(item)
	m.Observer.AfterRemove(inode)
	return len(editor.undo.Changes)
}

// reclaimRange deletes hidden extents. The only visible effect is on
// allocated_size, which is an estimate until then, so nothing is announced.
func (m *mutation) reclaimRange(item *metapb.QueueItem, reclaimBudget int) (deletedCount int) {
	if reclaimBudget <= 0 {
		return 0
	}
	inode := volume.InodeID(item.Inode)
	var extents []*metapb.Extent
	scanExtents(m.store, inode, item.Range, func(extent *metapb.Extent) bool {
		extents = append(extents, extent)
		return len(extents) < reclaimBudget
	})
	file := loadInode(m.store, inode)
	changes := make([]*metapb.ExtentChange, len(extents))
	for position, extent := range extents {
		m.deleteExtent(inode, file, item.Range.Layer, extent)
		m.releaseChunk(extent.Chunk, item.Epoch)
		changes[position] = &metapb.ExtentChange{Extent: extent}
	}
	if file != nil {
		m.countDeadBytes(file, changes)
		m.saveInode(file)
	}
	m.dequeue(item)
	if len(extents) == reclaimBudget {
		// Starting after the deleted extents keeps the next scan off their tombstones.
		if item.Range.Start = extents[len(extents)-1].GetEnd(); item.Range.Start < item.Range.End {
			m.enqueue(item)
		}
	}
	return len(extents)
}

// applyMerge replaces a run of inline extents by a chunk with the same bytes.
func (m *mutation) applyMerge(merge *metapb.Merge) {
	file, chunk := loadInode(m.store, volume.InodeID(merge.GetInode())), merge.GetChunk()
	if file == nil || !isValidChunk(m.Shard, chunk) || merge.Offset >= file.Attributes.Size || !m.canReferenceChunk(chunk) {
		return
	}
	if m.Version >= volume.ClusterVersion2 && chunk.Session != uint64(volume.GetMergeSession(m.Shard)) {
		return
	}
	inodeClaim := newExclusiveClaim(volume.InodeKey(file.id()))
	if m.checkClaims(nil, inodeClaim) != 0 {
		return
	}
	editor := m.newContentEditor(file)
	merged := &metapb.Extent{Offset: merge.Offset, Length: chunk.Size, Chunk: chunk}
	start, end := merged.Offset, merged.GetEnd()
	extents := editor.findExtents(splitByLayer(file.Layers, start, end), MaxMergeExtentCount)
	digest, offset := sha256.New(), start
	for _, found := range extents {
		if found.Extent.Chunk != nil || found.Extent.Offset > offset {
			return
		}
		clipped := clipExtent(found.Extent, start, end)
		digest.Write(clipped.InlineData)
		offset = clipped.GetEnd()
	}
	if offset != end || !bytes.Equal(digest.Sum(nil), merge.Digest) {
		return
	}

	m.announceChanges(inodeClaim)
	editor.cutExtents(extents, start, end)
	editor.insert(merged)
	m.commitFileContent(file, editor.undo)
	if file.Attributes.Version = m.Index; m.Version < volume.ClusterVersion2 {
		file.Attributes.ContentVersion = m.Index
	}
	m.saveInode(file)
}
