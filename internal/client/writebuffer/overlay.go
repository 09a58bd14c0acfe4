package writebuffer

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
)

// Summary is the effect of a sequence of batches on an inode's
// attributes. It is idempotent, so the base may already include some of the batches.
type Summary struct {
	// The size is minimumSize after a truncate, and otherwise at least minimumSize.
	minimumSize uint64
	isTruncated bool
	writtenSize uint64
	change      *metapb.AttributeChange

	hasExplicitChange bool
}

// Add extends the sequence by batch, without its appends.
func (summary *Summary) Add(batch *Batch) {
	if batch.truncateSize != nil {
		summary.isTruncated, summary.minimumSize = true, *batch.truncateSize
	}
	summary.minimumSize = max(summary.minimumSize, getEnd(batch.writes))
	for _, segment := range batch.writes {
		summary.writtenSize += uint64(segment.length)
	}
	if summary.change == nil {
		summary.change = &metapb.AttributeChange{}
	}
	mergeChange(summary.change, &batch.attributes)
	summary.hasExplicitChange = summary.hasExplicitChange || batch.HasExplicitChange()
}

// IsEmpty reports whether no batch has been added.
func (summary *Summary) IsEmpty() bool { return summary.change == nil }

// HasExplicitChange reports whether Batch.HasExplicitChange holds for a batch.
func (summary *Summary) HasExplicitChange() bool { return summary.hasExplicitChange }

// GetSize returns the size of a file whose committed size is baseSize.
func (summary *Summary) GetSize(baseSize uint64) uint64 {
	if summary.isTruncated {
		return summary.minimumSize
	}
	return max(baseSize, summary.minimumSize)
}

// Apply returns base with the changes. It returns base itself if there are none.
// The allocated size is an upper bound, since writes may overlap committed extents.
func (summary *Summary) Apply(base *metapb.Attributes) *metapb.Attributes {
	change := summary.change
	if change == nil {
		return base
	}
	result := base.CloneVT()
	result.Size = summary.GetSize(base.GetSize())
	result.AllocatedSize = min(result.Size, base.GetAllocatedSize()+summary.writtenSize)
	if change.Mode != nil {
		result.Mode = base.GetMode()&syscall.S_IFMT | change.GetMode()
	} else {
		result.Mode = posix.ClearChangedPrivileges(base.GetMode(), base.GetGid(), change)
	}
	result.Uid = *cmp.Or(change.Uid, &result.Uid)
	result.Gid = *cmp.Or(change.Gid, &result.Gid)
	result.AccessTime = cmp.Or(change.AccessTime, result.AccessTime)
	result.ModifyTime = cmp.Or(change.ModifyTime, result.ModifyTime)
	// The base may be newer than the change, and ctime must not go back.
	if isAfter(change.ChangeTime, result.ChangeTime) {
		result.ChangeTime = change.ChangeTime
	}
	return result
}

func isAfter(first, second *metapb.Timestamp) bool {
	return cmp.Or(cmp.Compare(first.GetSeconds(), second.GetSeconds()), cmp.Compare(first.GetNanoseconds(), second.GetNanoseconds())) > 0
}

func mergeChange(target, later *metapb.AttributeChange) {
	mergeClearing(target, later)
	// After a change of the owner in target, later's requirement concerns that change and not the committed inode.
	if target.Uid == nil {
		target.RequiredOwner = cmp.Or(target.RequiredOwner, later.RequiredOwner)
	}
	target.Mode = cmp.Or(later.Mode, target.Mode)
	target.Uid = cmp.Or(later.Uid, target.Uid)
	target.Gid = cmp.Or(later.Gid, target.Gid)
	target.AccessTime = cmp.Or(later.AccessTime, target.AccessTime)
	target.ModifyTime = cmp.Or(later.ModifyTime, target.ModifyTime)
	target.ChangeTime = cmp.Or(later.ChangeTime, target.ChangeTime)
}

// mergeClearing precedes the merge of the mode and the group. A caller that has buffered a mode knows
// its set-group-ID bit, and so decides it with ClearsSetGroupId.
func mergeClearing(target, later *metapb.AttributeChange) {
	if !later.GetClearsPrivileges() {
		return
	}
	clearsSetGroupID := later.ClearsSetGroupId
	switch groups := later.RetainingGroups; {
	case groups == nil || groups == target.RetainingGroups && target.Gid == nil:
	case target.Gid != nil:
		clearsSetGroupID = clearsSetGroupID || !slices.Contains(groups.Ids, *target.Gid)
	case target.RetainingGroups == nil:
		target.RetainingGroups = groups
	default:
		isMissing := func(group uint32) bool { return !slices.Contains(groups.Ids, group) }
		target.RetainingGroups = &metapb.GroupSet{Ids: slices.DeleteFunc(slices.Clone(target.RetainingGroups.Ids), isMissing)}
	}
	target.ClearsPrivileges, target.ClearsSetGroupId = true, target.ClearsSetGroupId || clearsSetGroupID
	if target.Mode != nil {
		target.Mode = new(posix.ClearPrivileges(*target.Mode))
		if clearsSetGroupID {
			*target.Mode &^= syscall.S_ISGID
		}
	}
}

// Range is the byte range [Start, End) of a file.
type Range struct{ Start, End uint64 }

// Read is a read in progress. Batches are applied to it from the newest to the oldest.
type Read struct {
	Buffer []byte
	Offset uint64
	// Gaps are the sorted ranges that no batch has covered, which come from the committed file.
	Gaps []Range
	// Stored are covered ranges whose data is only in chunks.
	Stored []*metapb.Extent
}

// NewRead returns a read of len(buffer) bytes at offset.
func NewRead(buffer []byte, offset uint64) Read {
	return Read{Buffer: buffer, Offset: offset, Gaps: []Range{{offset, offset + uint64(len(buffer))}}}
}

// IsOverlaid reports whether a batch has covered any part of the read.
func (read *Read) IsOverlaid() bool {
	return len(read.Gaps) != 1 || read.Gaps[0] != Range{read.Offset, read.Offset + uint64(len(read.Buffer))}
}

// GetBuffer returns the part of the buffer that receives [start, end).
func (read *Read) GetBuffer(start, end uint64) []byte {
	return read.Buffer[start-read.Offset : end-read.Offset]
}

// Overlay fills the gaps that batch covers, without its appends.
func (read *Read) Overlay(batch *Batch) {
	var gaps []Range
	addGap := func(start, end uint64) {
		if batch.truncateSize != nil && end > *batch.truncateSize {
			limit := max(start, *batch.truncateSize)
			clear(read.GetBuffer(limit, end))
			end = limit
		}
		if start < end {
			gaps = append(gaps, Range{start, end})
		}
	}
	for _, gap := range read.Gaps {
		position := gap.Start
		for _, segment := range batch.writes[batch.findWrite(gap.Start):] {
			if segment.offset >= gap.End {
				break
			}
			segment = segment.clip(gap.Start, gap.End)
			addGap(position, segment.offset)
			position = segment.getEnd()
			if segment.pack.Data != nil {
				copy(read.GetBuffer(segment.offset, position), segment.getData())
			} else {
				read.Stored = append(read.Stored, &metapb.Extent{
					Offset: segment.offset, Length: segment.length, Chunk: segment.pack.Chunk, ChunkOffset: segment.packOffset,
				})
			}
		}
		addGap(position, gap.End)
	}
	read.Gaps = gaps
}
