package workload

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// The edits workload is the save workload with files that are built by many
// overlapping writes, appends and truncations, renamed, and read back in between. A
// file's name seeds its edits, so any reader can compute the final content.
var editsDefinition = newSaveDefinition(editPeriod, writeEditedFile, readEditedFile)

const (
	editPeriod   = time.Second
	maxEditCount = 16
)

type editKind string

const (
	editWrite          editKind = "pwrite"
	editAppend         editKind = "append"
	editMapping        editKind = "mmap"
	editTruncate       editKind = "ftruncate"
	editTruncateByPath editKind = "truncate"
	editRename         editKind = "rename"
	editRelink         editKind = "relink"
	editSync           editKind = "fsync"
	editSleep          editKind = "sleep"
	editReadBack       editKind = "read"
)

// edit is one step. offset is the new size of a truncation.
type edit struct {
	kind   editKind
	offset int64
	data   []byte
}

func (e edit) String() string {
	if e.offset == 0 && len(e.data) == 0 {
		return string(e.kind)
	}
	return fmt.Sprintf("%s:%d+%d", e.kind, e.offset, len(e.data))
}

// applyToContent returns content after e. It may change content in place.
func (e edit) applyToContent(content []byte) []byte {
	size := max(int64(len(content)), e.offset+int64(len(e.data)))
	if e.kind == editTruncate || e.kind == editTruncateByPath {
		size = e.offset
	}
	content = append(content, make([]byte, max(0, size-int64(len(content))))...)[:size]
	copy(content[e.offset:], e.data)
	return content
}

// drawEdits returns the edits of the file called key, and its final content.
func drawEdits(key string) (edits []edit, content []byte) {
	random := rand.New(rand.NewPCG(xxh3.HashString(key), 0))
	scale := []int64{300, 6 << 10, 6 << 10, 80 << 10, 80 << 10, 400 << 10}[random.IntN(6)]
	kinds := []editKind{editWrite, editWrite, editWrite, editAppend, editAppend, editMapping, editTruncate, editTruncateByPath,
		editSync, editSleep, editReadBack, editReadBack, []editKind{editRename, editRelink}[random.IntN(2)]}
	for range 1 + random.IntN(maxEditCount) {
		next, size := edit{kind: kinds[random.IntN(len(kinds))]}, int64(len(content))
		length := 1 + random.Int64N(scale)
		switch next.kind {
		case editWrite, editTruncate, editTruncateByPath:
			next.offset = random.Int64N(size + scale/2)
		case editAppend:
			next.offset = size
		case editMapping:
			next.offset = random.Int64N(size + 1)
			length = min(length, size-next.offset)
		}
		if next.kind == editWrite || next.kind == editAppend || next.kind == editMapping {
			next.data = generateContent(history.Value(random.Uint64()), (length/blockSize+1)*blockSize)[:length]
		}
		edits, content = append(edits, next), next.applyToContent(content)
	}
	return edits, content
}

// describeDifference returns "" if actual equals expected.
func describeDifference(actual, expected []byte) string {
	if bytes.Equal(actual, expected) {
		return ""
	}
	offset := 0
	for offset < min(len(actual), len(expected)) && actual[offset] == expected[offset] {
		offset++
	}
	return fmt.Sprintf("%d bytes, expected %d; the first difference is at offset %d", len(actual), len(expected), offset)
}

// getEditSeed is the same on all mounts, and differs between runs.
func (c *client) getEditSeed(key string) string { return path.Join(c.RunDirectory, key) }

func writeEditedFile(c *client, key string) {
	edits, final := drawEdits(c.getEditSeed(key))
	c.call(history.Operation{Kind: history.Write, Key: key, Method: fmt.Sprint(edits), Size: int64(len(final)), StoresData: true}, func(result *history.Result) error {
		return useFile(c.getPath(key), os.O_RDWR|os.O_CREATE, func(file *os.File) error {
			endStep := func() { result.StepEnds = append(result.StepEnds, c.Clock.Now()) }
			defer endStep()
			var content []byte
			for index, next := range edits {
				endStep()
				content = next.applyToContent(content)
				if err := c.applyToFile(next, file, endStep); err != nil {
					return fmt.Errorf("edit %d: %w", index, err)
				}
				if next.kind != editReadBack {
					continue
				}
				method := c.chooseReadMethod()
				actual, err := ReadContent(file, method, 0)
				if err != nil {
					return fmt.Errorf("edit %d: %w", index, err)
				}
				if difference := describeDifference(actual, content); difference != "" && result.Damage == "" {
					result.Damage = fmt.Sprintf("edit %d, %s: %s", index, method, difference)
				}
			}
			return nil
		})
	})
}

func (c *client) applyToFile(e edit, file *os.File, endStep func()) (err error) {
	switch e.kind {
	case editWrite:
		_, err = file.WriteAt(e.data, e.offset)
	case editAppend:
		err = saveFile(file.Name(), os.O_APPEND, e.data)
	case editMapping:
		err = writeByMmap(file, e.data, e.offset)
	case editTruncate:
		err = file.Truncate(e.offset)
	case editTruncateByPath:
		err = os.Truncate(file.Name(), e.offset)
	case editRename, editRelink:
		err = c.moveAndReturn(e.kind, file.Name(), c.getPath(remoteDirectory, c.generateValue().String()), endStep)
	case editSync:
		err = file.Sync()
	case editSleep:
		c.sleepUpTo(1500 * time.Millisecond)
	}
	return err
}

// moveAndReturn leaves the file at name with its content, after it had only temporaryName for a moment.
// It calls endStep after each system call, because each can wait in the kernel's queue of renames.
func (c *client) moveAndReturn(kind editKind, name, temporaryName string, endStep func()) error {
	for _, move := range [][2]string{{name, temporaryName}, {temporaryName, name}} {
		var err error
		if kind == editRename {
			err = c.renamePath(move[0], move[1], 0)
		} else if err = os.Link(move[0], move[1]); err == nil {
			endStep()
			err = os.Remove(move[0])
		}
		endStep()
		if err != nil {
			return err
		}
	}
	return nil
}

// writeByMmap has the kernel copy data into a shared mapping, for the reason given at readMapping.
func writeByMmap(file *os.File, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(offset)+len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	err = useMemoryFile(func(buffer *os.File) error {
		if err := writeContent(buffer, data); err != nil {
			return err
		}
		_, err := buffer.ReadAt(mapping[offset:], 0)
		return err
	})
	return errors.Join(err, unix.Munmap(mapping))
}

func readEditedFile(c *client, key string) {
	// A concurrent truncation makes an access to a mapping fail on any file system.
	method := chooseOne(c, MethodRead, MethodSendfile)
	c.call(history.Operation{Kind: history.Read, Key: key, Method: method}, func(result *history.Result) error {
		return expectErrno(result, useFile(c.getPath(key), os.O_RDONLY, func(file *os.File) error {
			actual, err := ReadContent(file, method, 0)
			_, expected := drawEdits(c.getEditSeed(key))
			result.Size, result.Damage = int64(len(actual)), describeDifference(actual, expected)
			return err
		}), unix.ENOENT)
	})
}
