package disk

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBufferSize = 256 << 10

// BufferTables returns fileSystem with buffered writes to new Pebble tables.
// Pebble itself makes a system call for every 4 KiB of a flush or compaction.
func BufferTables(fileSystem vfs.FS) vfs.FS { return tableBufferingFS{fileSystem} }

type tableBufferingFS struct{ vfs.FS }

func (fileSystem tableBufferingFS) Unwrap() vfs.FS { return fileSystem.FS }

func (fileSystem tableBufferingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fileSystem.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return bufferedTable{file, bufio.NewWriterSize(file, tableBufferSize)}, nil
}

// bufferedTable is written sequentially, and is read only after it has been closed.
type bufferedTable struct {
	vfs.File
	buffer *bufio.Writer
}

func (table bufferedTable) Write(data []byte) (int, error) { return table.buffer.Write(data) }

func (table bufferedTable) Sync() error { return errors.Join(table.buffer.Flush(), table.File.Sync()) }

func (table bufferedTable) SyncData() error {
	return errors.Join(table.buffer.Flush(), table.File.SyncData())
}

func (table bufferedTable) SyncTo(length int64) (isFullSync bool, err error) {
	if err := table.buffer.Flush(); err != nil {
		return false, err
	}
	return table.File.SyncTo(length)
}

func (table bufferedTable) Close() error {
	return errors.Join(table.buffer.Flush(), table.File.Close())
}
