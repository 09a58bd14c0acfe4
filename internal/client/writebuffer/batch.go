// Package writebuffer accumulates the changes of one inode that commit as one
// Write operation, and overlays them on the committed state. It does no I/O and
// is not safe for concurrent use.
package writebuffer

import (
	"slices"
	"sort"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// MaxChangeSize bounds the data of one Write or Append call, in bytes.
	MaxChangeSize = volume.MaxChunkSize
	// maxSegmentCount is the segment count at which a batch accepts no more data.
	maxSegmentCount = 1000
	// maxInlineAppendSize bounds the appended bytes that travel in the log entry, as
	// several extents. A chunk of appends must be stored first, which costs a second round trip.
	maxInlineAppendSize = 64 << 10
)

// Pack holds written bytes, in order of arrival, that become one chunk or inline extents.
type Pack struct {
	// Data is immutable once the pack is closed. The owner may set it to nil after Chunk is stored.
	Data []byte
	// Chunk is set by the owner when it starts the upload.
	Chunk *metapb.ChunkReference
}

// segment maps length bytes of the file at offset to a range of a pack.
type segment struct {
	offset     uint64
	length     uint32
	packOffset uint32
	pack       *Pack
}

func (segment segment) getEnd() uint64 { return segment.offset + uint64(segment.length) }

// clip returns the part of the segment in [start, end), which must overlap it.
func (segment segment) clip(start, end uint64) segment {
	start, end = max(start, segment.offset), min(end, segment.getEnd())
	segment.packOffset += uint32(start - segment.offset)
	segment.offset, segment.length = start, uint32(end-start)
	return segment
}

func (segment segment) getData() []byte {
	return segment.pack.Data[segment.packOffset:][:segment.length]
}

func (segment segment) isContinuedBy(next segment) bool {
	return segment.pack == next.pack && segment.getEnd() == next.offset && segment.packOffset+segment.length == next.packOffset
}

// Batch is a set of changes that apply in the order truncate, allocation, writes, appends,
// attributes. A change that does not fit this order needs a new Batch.
type Batch struct {
	truncateSize *uint64
	allocation   *metapb.Allocation
	// writes are sorted and disjoint.
	writes []segment
	// appends have offsets that count from the first appended byte.
	appends    []segment
	attributes metapb.AttributeChange
	// openPack receives new data. It is nil or has space.
	openPack      *Pack
	hasFilledPack bool
	// hasExplicitChange is set by MarkExplicitChange.
	hasExplicitChange bool
}

// HasTruncation reports whether the batch sets the size.
func (batch *Batch) HasTruncation() bool { return batch.truncateSize != nil }

// HasAppends reports whether the batch has data whose offset is not known yet.
func (batch *Batch) HasAppends() bool { return len(batch.appends) > 0 }

// HasData reports whether the batch has a write or an append.
func (batch *Batch) HasData() bool { return len(batch.writes) > 0 || batch.HasAppends() }

// MarkExplicitChange records that a call other than an open has changed the size or the attributes.
func (batch *Batch) MarkExplicitChange() { batch.hasExplicitChange = true }

// HasExplicitChange reports whether the batch has data, or any other change that is not part of an open.
func (batch *Batch) HasExplicitChange() bool { return batch.hasExplicitChange || batch.HasData() }

// HasPositionalChanges reports whether the batch changes the content other than by appends.
func (batch *Batch) HasPositionalChanges() bool {
	return batch.HasTruncation() || batch.allocation != nil || len(batch.writes) > 0
}

// AcceptsAppend reports whether Append may be called.
func (batch *Batch) AcceptsAppend() bool {
	return len(batch.writes)+len(batch.appends) < maxSegmentCount
}

// AcceptsWrite reports whether Write may be called.
func (batch *Batch) AcceptsWrite() bool { return !batch.HasAppends() && batch.AcceptsAppend() }

// AcceptsTruncate reports whether Truncate may be called. One size cannot express a shrink and then a growth.
func (batch *Batch) AcceptsTruncate(size uint64) bool {
	return !batch.HasAppends() && (batch.truncateSize == nil || size <= *batch.truncateSize)
}

// Write copies data, of at most MaxChangeSize bytes, to offset. It returns the
// number of bytes that packs grew by, and the pack that became full, if any.
func (batch *Batch) Write(data []byte, offset uint64) (addedSize int, filled *Pack) {
	end := offset + uint64(len(data))
	if index := batch.findWrite(offset); index < len(batch.writes) {
		if existing := batch.writes[index]; existing.pack == batch.openPack && existing.offset <= offset && end <= existing.getEnd() {
			copy(existing.clip(offset, end).getData(), data)
			return 0, nil
		}
	}
	return len(data), batch.store(data, offset, batch.insertWrite)
}

// Append copies data, of at most MaxChangeSize bytes, to the end of the file. It returns as Write does.
func (batch *Batch) Append(data []byte) (addedSize int, filled *Pack) {
	return len(data), batch.store(data, getEnd(batch.appends), func(added segment) {
		if last := len(batch.appends) - 1; last >= 0 && batch.appends[last].isContinuedBy(added) {
			batch.appends[last].length += added.length
		} else {
			batch.appends = append(batch.appends, added)
		}
	})
}

// Truncate sets the size of the file.
func (batch *Batch) Truncate(size uint64) {
	batch.truncateSize = &size
	index := batch.findWrite(size)
	if index < len(batch.writes) && batch.writes[index].offset < size {
		batch.writes[index] = batch.writes[index].clip(0, size)
		index++
	}
	batch.writes = slices.Delete(batch.writes, index, len(batch.writes))
}

// Allocate sets the allocation of a batch that has no change of the content. Such a batch cannot be overlaid.
func (batch *Batch) Allocate(allocation *metapb.Allocation) { batch.allocation = allocation }

// SetAttributes merges the set fields of change, which must stay unmodified.
func (batch *Batch) SetAttributes(change *metapb.AttributeChange) {
	mergeChange(&batch.attributes, change)
}

// MarkModified sets the modification and change times.
func (batch *Batch) MarkModified(now time.Time) {
	timestamp := EncodeTime(now)
	batch.attributes.ModifyTime, batch.attributes.ChangeTime = timestamp, timestamp
}

// EncodeTime converts instant to its message.
func EncodeTime(instant time.Time) *metapb.Timestamp {
	return &metapb.Timestamp{Seconds: instant.Unix(), Nanoseconds: uint32(instant.Nanosecond())}
}

// Seal ends the changes. It returns the last pack if that must be uploaded, or nil if its data travels inline.
func (batch *Batch) Seal() *Pack {
	pack := batch.openPack
	batch.openPack = nil
	inlineLimit := volume.MaxInlineSize
	if batch.HasAppends() {
		inlineLimit = maxInlineAppendSize
	}
	if pack == nil || batch.GetReferencedSize(pack) <= inlineLimit {
		return nil
	}
	return pack
}

// GetReferencedSize returns the bytes of pack that are not overwritten or truncated.
func (batch *Batch) GetReferencedSize(pack *Pack) int {
	size := 0
	for _, segments := range [][]segment{batch.writes, batch.appends} {
		for _, segment := range segments {
			if segment.pack == pack {
				size += int(segment.length)
			}
		}
	}
	return size
}

// Encode returns the operation of a sealed batch. Packs without a Chunk are encoded inline.
func (batch *Batch) Encode() *metapb.Write {
	return &metapb.Write{
		TruncateSize: batch.truncateSize,
		Allocation:   batch.allocation,
		Extents:      encodeSegments(batch.writes),
		Appends:      encodeSegments(batch.appends),
		Attributes:   &batch.attributes,
	}
}

func encodeSegments(segments []segment) []*metapb.Extent {
	var extents []*metapb.Extent
	for _, segment := range segments {
		if chunk := segment.pack.Chunk; chunk != nil {
			extents = append(extents, &metapb.Extent{Offset: segment.offset, Length: segment.length, Chunk: chunk, ChunkOffset: segment.packOffset})
			continue
		}
		offset := segment.offset
		for data := range slices.Chunk(segment.getData(), volume.MaxInlineSize) {
			extents = append(extents, &metapb.Extent{Offset: offset, Length: uint32(len(data)), InlineData: data})
			offset += uint64(len(data))
		}
	}
	return extents
}

// store copies data into packs, and passes the resulting segments to insert.
func (batch *Batch) store(data []byte, offset uint64, insert func(segment)) (filled *Pack) {
	for len(data) > 0 {
		if batch.openPack == nil {
			batch.openPack = &Pack{}
		}
		pack := batch.openPack
		length := min(len(data), volume.MaxChunkSize-len(pack.Data))
		batch.reserveCapacity(pack, length)
		insert(segment{offset: offset, length: uint32(length), packOffset: uint32(len(pack.Data)), pack: pack})
		pack.Data = append(pack.Data, data[:length]...)
		data, offset = data[length:], offset+uint64(length)
		if len(pack.Data) == volume.MaxChunkSize {
			filled, batch.openPack, batch.hasFilledPack = pack, nil, true
		}
	}
	return filled
}

// reserveCapacity doubles the capacity of pack as needed. After one full pack, the next is allocated whole.
func (batch *Batch) reserveCapacity(pack *Pack, addedSize int) {
	size := len(pack.Data) + addedSize
	if size <= cap(pack.Data) || pack.Data == nil && !batch.hasFilledPack {
		return
	}
	capacity := volume.MaxChunkSize
	if !batch.hasFilledPack {
		capacity = min(capacity, max(size, 2*cap(pack.Data)))
	}
	pack.Data = append(make([]byte, 0, capacity), pack.Data...)
}

// findWrite returns the index of the first write that ends after offset.
func (batch *Batch) findWrite(offset uint64) int {
	return sort.Search(len(batch.writes), func(index int) bool { return batch.writes[index].getEnd() > offset })
}

func (batch *Batch) insertWrite(added segment) {
	first := batch.findWrite(added.offset)
	last := first
	for last < len(batch.writes) && batch.writes[last].offset < added.getEnd() {
		last++
	}
	replacement := make([]segment, 0, 3)
	if first < last && batch.writes[first].offset < added.offset {
		replacement = append(replacement, batch.writes[first].clip(0, added.offset))
	} else if first > 0 && batch.writes[first-1].isContinuedBy(added) {
		first--
		previous := batch.writes[first]
		previous.length += added.length
		added = previous
	}
	replacement = append(replacement, added)
	if first < last && batch.writes[last-1].getEnd() > added.getEnd() {
		replacement = append(replacement, batch.writes[last-1].clip(added.getEnd(), ^uint64(0)))
	}
	batch.writes = slices.Replace(batch.writes, first, last, replacement...)
}

func getEnd(segments []segment) uint64 {
	if len(segments) == 0 {
		return 0
	}
	return segments[len(segments)-1].getEnd()
}
