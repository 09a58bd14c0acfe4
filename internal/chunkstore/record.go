package chunkstore

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/volume"
)

// A segment is a sequence of records: a header, the checksum table and the
// data. The header is the magic, the reference and a checksum. That checksum
// is seeded with the record's location, so that a segment stored as file data
// is never mistaken for records.
const (
	recordMagic      = "KVC1"
	idSize           = 20
	referenceSize    = idSize + 20
	recordHeaderSize = len(recordMagic) + referenceSize + 8
)

type segmentID uint64

// location is where a record starts.
type location struct {
	segment segmentID
	offset  int64
}

func getRecordSize(reference chunk.Reference) int64 {
	return int64(recordHeaderSize + chunk.TableSize(reference.Size) + reference.Size)
}

func appendID(data []byte, id chunk.ID) []byte {
	data = binary.BigEndian.AppendUint32(data, uint32(id.Group))
	data = binary.BigEndian.AppendUint64(data, uint64(id.Session))
	return binary.BigEndian.AppendUint64(data, id.Counter)
}

func decodeID(data []byte) chunk.ID {
	return chunk.ID{
		Group:   chunk.GroupID(binary.BigEndian.Uint32(data)),
		Session: volume.SessionID(binary.BigEndian.Uint64(data[4:])),
		Counter: binary.BigEndian.Uint64(data[12:]),
	}
}

func appendReference(data []byte, reference chunk.Reference) []byte {
	data = appendID(data, reference.ID)
	data = binary.BigEndian.AppendUint64(data, uint64(reference.Inode))
	data = binary.BigEndian.AppendUint32(data, uint32(reference.Size))
	return binary.BigEndian.AppendUint64(data, reference.Checksum)
}

func decodeReference(data []byte) chunk.Reference {
	return chunk.Reference{
		ID:       decodeID(data),
		Inode:    volume.InodeID(binary.BigEndian.Uint64(data[idSize:])),
		Size:     int(binary.BigEndian.Uint32(data[idSize+8:])),
		Checksum: binary.BigEndian.Uint64(data[idSize+12:]),
	}
}

func computeHeaderChecksum(header []byte, at location) uint64 {
	return xxh3.HashSeed(header[:recordHeaderSize-8], uint64(at.segment)<<32^uint64(at.offset))
}

func encodeRecordHeader(header []byte, reference chunk.Reference, at location) {
	appendReference(append(header[:0], recordMagic...), reference)
	binary.BigEndian.PutUint64(header[recordHeaderSize-8:], computeHeaderChecksum(header, at))
}

// decodeRecord returns the reference of the intact record that data starts with.
func decodeRecord(data []byte, at location) (reference chunk.Reference, isIntact bool) {
	if len(data) < recordHeaderSize || binary.BigEndian.Uint64(data[recordHeaderSize-8:]) != computeHeaderChecksum(data, at) {
		return chunk.Reference{}, false
	}
	reference = decodeReference(data[len(recordMagic):])
	if reference.Size == 0 || reference.Size > volume.MaxChunkSize || getRecordSize(reference) > int64(len(data)) {
		return chunk.Reference{}, false
	}
	_, err := reference.Verify(reference.FullSpan(), data[recordHeaderSize:getRecordSize(reference)])
	return reference, err == nil
}

// Record assembles a chunk in its stored form, so that storing and forwarding it need no further copy.
type Record struct {
	reference  chunk.Reference
	bytes      []byte
	buffer     mem.Buffer // Keeps bytes valid.
	table      chunk.Table
	dataOffset int
	filledSize int // Bytes of data appended.
	hashedSize int // Bytes of data that table covers.
}

// NewRecord returns an empty record, which the caller must Free.
func NewRecord(reference chunk.Reference) *Record {
	recordSize := int(getRecordSize(reference))
	bytes, buffer := chunk.AllocateBuffer(alignSize(recordSize))
	bytes = bytes[:recordSize]
	dataOffset := recordSize - reference.Size
	return &Record{
		reference:  reference,
		bytes:      bytes,
		buffer:     buffer,
		table:      bytes[recordHeaderSize:recordHeaderSize:dataOffset],
		dataOffset: dataOffset,
	}
}

// Append copies payload to the end of the data. With the last byte it verifies the chunk's checksum.
func (record *Record) Append(payload mem.BufferSlice) error {
	data := record.bytes[record.dataOffset:]
	if size := record.filledSize + payload.Len(); size > len(data) {
		return fmt.Errorf("%w: received %d bytes for chunk %v of size %d", chunk.ErrInvalid, size, record.reference.ID, len(data))
	}
	record.filledSize += payload.CopyTo(data[record.filledSize:])
	hashEnd := record.filledSize
	if !record.IsFull() {
		hashEnd -= hashEnd % chunk.BlockSize
	}
	record.table = record.table.AppendBlocks(data[record.hashedSize:hashEnd])
	record.hashedSize = hashEnd
	if record.IsFull() {
		return record.verifyTable()
	}
	return nil
}

func (record *Record) verifyTable() error {
	if !record.IsFull() || record.table.ComputeChecksum() != record.reference.Checksum {
		return fmt.Errorf("%w: data received for %v does not match its reference", chunk.ErrCorrupt, record.reference.ID)
	}
	return nil
}

// FilledSize returns the number of bytes appended.
func (record *Record) FilledSize() int { return record.filledSize }

// IsFull reports whether all data has been appended.
func (record *Record) IsFull() bool { return record.filledSize == record.reference.Size }

// SliceData returns a new reference to the appended data in [start, end). It may overlap Append and Put.
func (record *Record) SliceData(start, end int) mem.Buffer {
	return record.buffer.Slice(record.dataOffset+start, record.dataOffset+end)
}

// Free releases the record. Slices stay valid until they are freed.
func (record *Record) Free() { record.buffer.Free() }
