package transfer

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/kivane/kivo/client"
)

// immutableFile is a regular file of a snapshot or a backup.
type immutableFile interface {
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	SeekSparse(ctx context.Context, offset int64, isData bool) (int64, error)
}

// immutableReader implements fileReader.
type immutableReader struct {
	source    *entry
	file      immutableFile
	wrapError func(operation, name string, err error) error
	closeFile func()
}

func (reader *immutableReader) readRange(ctx context.Context, buffer []byte, offset int64) error {
	count, err := reader.readAvailable(ctx, buffer, offset)
	if err == nil && count < len(buffer) {
		return fmt.Errorf("the file ends at offset %d, inside a read of %d bytes at offset %d", offset+int64(count), len(buffer), offset)
	}
	return err
}

func (reader *immutableReader) readAvailable(ctx context.Context, buffer []byte, offset int64) (int, error) {
	count, err := reader.file.ReadAt(ctx, buffer, offset)
	return count, reader.wrapError("read", reader.source.name, err)
}

func (reader *immutableReader) seekSparse(ctx context.Context, offset int64, isData bool) (int64, error) {
	position, err := reader.file.SeekSparse(ctx, offset, isData)
	if errors.Is(err, syscall.ENXIO) {
		return 0, err
	}
	return position, reader.wrapError("read", reader.source.name, err)
}

func (reader *immutableReader) getAttributes(context.Context) (client.Attributes, error) {
	return reader.source.Attributes, nil
}

func (reader *immutableReader) close() { reader.closeFile() }
