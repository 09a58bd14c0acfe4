package chunkstore

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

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

// Record is a verified chunk in its stored form, so that storing and forwarding it need no further copy.
type Record struct {
	reference chunk.Reference
	bytes     []byte
	buffer    mem.Buffer // Keeps bytes valid.
}

// ReadRecord reads the data of a chunk, and fails with chunk.ErrCorrupt unless it matches reference. The caller must Free the record.
func ReadRecord(reference chunk.Reference, source io.Reader) (*Record, error) {
	record := allocateRecord(reference)
	dataOffset := len(record.bytes) - reference.Size
	table := chunk.Table(record.bytes[recordHeaderSize:recordHeaderSize:dataOffset])
	// Each block is hashed while it is in the processor's cache.
	for block := range slices.Chunk(record.bytes[dataOffset:], chunk.BlockSize) {
		if _, err := io.ReadFull(source, block); err != nil {
			record.Free()
			return nil, fmt.Errorf("%w: data received for %v has less than %d bytes", chunk.ErrCorrupt, reference.ID, reference.Size)
		}
		table = table.AppendBlocks(block)
	}
	if table.ComputeChecksum() != reference.Checksum {
		record.Free()
		return nil, fmt.Errorf("%w: data received for %v does not match its reference", chunk.ErrCorrupt, reference.ID)
	}
	return record, nil
}

// allocateRecord leaves space for padRecord.
func allocateRecord(reference chunk.Reference) *Record {
	recordSize := int(getRecordSize(reference))
	bytes, buffer := chunk.AllocateBuffer(alignSize(recordSize))
	return &Record{reference: reference, bytes: bytes[:recordSize], buffer: buffer}
}

// Reference returns the chunk's reference.
func (record *Record) Reference() chunk.Reference { return record.reference }

// ShareData returns a new reference to the chunk's data, which stays valid until it is freed.
func (record *Record) ShareData() mem.Buffer {
	return record.buffer.Slice(len(record.bytes)-record.reference.Size, len(record.bytes))
}

// Free releases the caller's reference to the record.
func (record *Record) Free() { record.buffer.Free() }
