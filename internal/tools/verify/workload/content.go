package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// Content is a sequence of blocks. Each block names its write, the size of that
// write and its own offset in it, followed by bytes derived from those, so any
// reader can tell which write a block came from and whether it is intact.
const (
	blockSize       = 64
	blockHeaderSize = 16
	maxContentSize  = 1 << 20
)

type blockHeader struct {
	value        history.Value
	size, offset uint32
}

func (h blockHeader) encode(block []byte) {
	binary.LittleEndian.PutUint64(block, uint64(h.value))
	binary.LittleEndian.PutUint32(block[8:], h.size)
	binary.LittleEndian.PutUint32(block[12:], h.offset)
	var generator rand.PCG
	generator.Seed(uint64(h.value), uint64(h.size)<<32|uint64(h.offset))
	for index := blockHeaderSize; index < blockSize; index += 8 {
		binary.LittleEndian.PutUint64(block[index:], generator.Uint64())
	}
}

// decodeBlock returns the header of the block that starts data, and whether that block is intact.
func decodeBlock(data []byte) (blockHeader, bool) {
	if len(data) < blockSize {
		return blockHeader{}, false
	}
	header := blockHeader{
		value:  history.Value(binary.LittleEndian.Uint64(data)),
		size:   binary.LittleEndian.Uint32(data[8:]),
		offset: binary.LittleEndian.Uint32(data[12:]),
	}
	var expected [blockSize]byte
	header.encode(expected[:])
	return header, header.offset < header.size && bytes.Equal(expected[:], data[:blockSize])
}

// generateContent returns the content of a write. size is a multiple of blockSize.
func generateContent(value history.Value, size int64) []byte {
	content := make([]byte, size)
	for offset := 0; offset < len(content); offset += blockSize {
		blockHeader{value, uint32(size), uint32(offset)}.encode(content[offset:])
	}
	return content
}

// inspectContent returns the distinct writes that data has blocks of. Damage is
// set unless data is exactly the content of one write.
func inspectContent(data []byte) history.Result {
	result := history.Result{Size: int64(len(data))}
	noteDamage := func(format string, arguments ...any) {
		if result.Damage == "" {
			result.Damage = fmt.Sprintf(format, arguments...)
		}
	}
	if len(data) == 0 {
		noteDamage("empty")
	}
	for offset := 0; offset < len(data); offset += blockSize {
		header, isIntact := decodeBlock(data[offset:])
		if !isIntact {
			noteDamage("invalid block at offset %d, starting %x", offset, data[offset:min(len(data), offset+blockHeaderSize)])
			continue
		}
		if !slices.Contains(result.Values, header.value) {
			result.Values = append(result.Values, header.value)
		}
		switch {
		case len(result.Values) > 1:
			noteDamage("a second write starts at offset %d", offset)
		case int(header.offset) != offset:
			noteDamage("the block of offset %d is at offset %d", header.offset, offset)
		case int(header.size) != len(data):
			noteDamage("%d bytes, expected %d", len(data), header.size)
		}
	}
	return result
}

// inspectRecords splits data into the contents of consecutive writes. Size is
// the length of the intact prefix, and Damage describes what follows it.
func inspectRecords(data []byte) history.Result {
	var result history.Result
	for len(data) > 0 {
		header, _ := decodeBlock(data)
		recordSize := min(len(data), max(blockSize, int(header.size)))
		record := inspectContent(data[:recordSize])
		if record.Damage != "" {
			result.Damage = fmt.Sprintf("record %d: %s", len(result.Values), record.Damage)
			break
		}
		result.Values = append(result.Values, header.value)
		result.Size += int64(recordSize)
		data = data[recordSize:]
	}
	return result
}
