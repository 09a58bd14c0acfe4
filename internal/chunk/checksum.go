package chunk

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

const (
	// BlockSize is the unit of verification, in bytes.
	BlockSize = 32 << 10

	blockChecksumSize = 8
)

// Table holds the little-endian XXH3 of each block of a chunk. The chunk's
// checksum is the XXH3 of its table, so a reader that knows only the reference
// can verify any range from the table and the blocks that overlap the range.
type Table []byte

// TableSize returns the size in bytes of the table of a chunk of chunkSize bytes.
func TableSize(chunkSize int) int {
	return (chunkSize + BlockSize - 1) / BlockSize * blockChecksumSize
}

// AppendBlocks returns table extended by the checksums of data, which starts at a block boundary.
func (table Table) AppendBlocks(data []byte) Table {
	for start := 0; start < len(data); start += BlockSize {
		table = binary.LittleEndian.AppendUint64(table, xxh3.Hash(data[start:min(start+BlockSize, len(data))]))
	}
	return table
}

// ComputeChecksum returns the checksum of the chunk that table describes.
func (table Table) ComputeChecksum() uint64 { return xxh3.Hash(table) }

// ComputeChecksum returns the checksum of a chunk with the given content.
func ComputeChecksum(data []byte) uint64 {
	return make(Table, 0, TableSize(len(data))).AppendBlocks(data).ComputeChecksum()
}

// Span is the range [Start, End) of a chunk. Start is a block boundary, and
// End is a block boundary or the end of the chunk.
type Span struct{ Start, End int }

// Size returns the number of bytes in the span.
func (span Span) Size() int { return span.End - span.Start }

// FullSpan returns the span of the whole chunk.
func (reference Reference) FullSpan() Span { return Span{End: reference.Size} }

// AlignRange returns the smallest span that contains length bytes at offset,
// or ErrInvalid if the range is empty or exceeds the chunk.
func (reference Reference) AlignRange(offset, length uint32) (Span, error) {
	end := int(offset) + int(length)
	if length == 0 || end > reference.Size {
		return Span{}, fmt.Errorf("%w: offset %d and length %d do not fit chunk %v of size %d",
			ErrInvalid, offset, length, reference.ID, reference.Size)
	}
	return Span{
		Start: int(offset) / BlockSize * BlockSize,
		End:   min((end+BlockSize-1)/BlockSize*BlockSize, reference.Size),
	}, nil
}

// Verify checks content, which is the chunk's table followed by the bytes of
// span, and returns those bytes. A mismatch is ErrCorrupt.
func (reference Reference) Verify(span Span, content []byte) ([]byte, error) {
	tableSize := TableSize(reference.Size)
	if len(content) != tableSize+span.Size() {
		return nil, fmt.Errorf("%w: content of %v has %d bytes, expected %d",
			ErrCorrupt, reference.ID, len(content), tableSize+span.Size())
	}
	table, data := Table(content[:tableSize]), content[tableSize:]
	if table.ComputeChecksum() != reference.Checksum {
		return nil, fmt.Errorf("%w: checksum table of %v does not match its reference", ErrCorrupt, reference.ID)
	}
	for start := 0; start < len(data); start += BlockSize {
		blockIndex := (span.Start + start) / BlockSize
		expected := binary.LittleEndian.Uint64(table[blockIndex*blockChecksumSize:])
		if xxh3.Hash(data[start:min(start+BlockSize, len(data))]) != expected {
			return nil, fmt.Errorf("%w: block %d of %v does not match its checksum", ErrCorrupt, blockIndex, reference.ID)
		}
	}
	return data, nil
}
