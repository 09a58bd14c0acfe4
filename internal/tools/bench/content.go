package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// transferSize is the largest read or write call. It is a multiple of 8.
const transferSize = 1 << 20

// errWrongAnswer marks a result that contradicts an earlier acknowledgement. It voids a run.
var errWrongAnswer = errors.New("wrong answer")

var transferBuffers = sync.Pool{New: func() any { return new([]byte) }}

// getTransferBuffer returns a buffer for the calls that transfer size bytes. The caller puts it into transferBuffers.
func getTransferBuffer(size int64) *[]byte {
	buffer := transferBuffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], int(min(size, transferSize)))
	return buffer
}

// generateContent fills buffer with the incompressible bytes that key has at offset, a multiple of 8.
func generateContent(buffer []byte, key string, offset int64) {
	// The generator is wyrand, whose state is a counter, so it can start at any offset.
	const increment, mask = 0xa0761d6478bd642f, 0xe7037ed1a0b428db
	state := xxh3.HashString(key) + uint64(offset/8)*increment
	generateWord := func() uint64 {
		state += increment
		high, low := bits.Mul64(state, state^mask)
		return high ^ low
	}
	for ; len(buffer) >= 8; buffer = buffer[8:] {
		binary.LittleEndian.PutUint64(buffer, generateWord())
	}
	var tail [8]byte
	binary.LittleEndian.PutUint64(tail[:], generateWord())
	copy(buffer, tail[:])
}

// The base name of a saved file ends in ".SIZE" and determines its content, so
// any client can verify a file that it finds, wherever it has been moved.
func getContentKey(name string) string { return name[strings.LastIndexByte(name, '/')+1:] }

func getFileSize(name string) int64 {
	size, _ := strconv.ParseInt(name[strings.LastIndexByte(name, '.')+1:], 10, 64)
	return size
}

// saveFile creates name with its content. flags are added to those of a plain create.
func saveFile(volume fileSystem, name string, flags int) error {
	return saveContent(volume, name, name, flags)
}

// saveContent is saveFile for a file that will be renamed to finalName.
func saveContent(volume fileSystem, name, finalName string, flags int) error {
	return useFile(volume, name, os.O_WRONLY|os.O_CREATE|flags, func(opened file) error { return writeContent(opened, finalName) })
}

// writeContent writes the content of name.
func writeContent(opened file, name string) error {
	buffer := getTransferBuffer(getFileSize(name))
	defer transferBuffers.Put(buffer)
	for offset, size := int64(0), getFileSize(name); offset < size; offset += transferSize {
		data := (*buffer)[:min(transferSize, size-offset)]
		generateContent(data, getContentKey(name), offset)
		if _, err := opened.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// verifyRange checks that name has its content in [offset, offset+size).
func verifyRange(opened file, name string, offset, size int64) error {
	actual, expected := getTransferBuffer(size), getTransferBuffer(size)
	defer transferBuffers.Put(actual)
	defer transferBuffers.Put(expected)
	for end := offset + size; offset < end; offset += transferSize {
		length := min(transferSize, end-offset)
		byteCount, err := opened.ReadAt((*actual)[:length], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		generateContent((*expected)[:length], getContentKey(name), offset)
		if !bytes.Equal((*actual)[:byteCount], (*expected)[:length]) {
			return fmt.Errorf("%w: %s differs within %d bytes of offset %d, of which %d exist", errWrongAnswer, name, length, offset, byteCount)
		}
	}
	return nil
}

// verifyFile checks a file whose save has been acknowledged.
func verifyFile(volume fileSystem, name string) error {
	return requireExistence(useFile(volume, name, os.O_RDONLY, func(opened file) error {
		size := getFileSize(name)
		if err := verifyRange(opened, name, 0, size); err != nil {
			return err
		}
		if byteCount, _ := opened.ReadAt(make([]byte, 1), size); byteCount > 0 {
			return fmt.Errorf("%w: %s is longer than %d bytes", errWrongAnswer, name, size)
		}
		return nil
	}))
}

// requireExistence turns the absence of a name into a wrong answer.
func requireExistence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errWrongAnswer, err)
	}
	return err
}

// recordSize is the size of an appended record: its key, padded with spaces, and then the key's content.
const recordSize, recordKeySize = 256, 128

func encodeRecord(key string) []byte {
	record := make([]byte, recordSize)
	copy(record, fmt.Sprintf("%-*s", recordKeySize, key))
	generateContent(record[recordKeySize:], key, 0)
	return record
}

// decodeRecord returns the key of record, and whether the record is intact.
func decodeRecord(record []byte) (string, bool) {
	key := string(bytes.TrimRight(record[:min(len(record), recordKeySize)], " "))
	return key, bytes.Equal(record, encodeRecord(key))
}
