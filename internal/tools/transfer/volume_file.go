package transfer

import (
	"cmp"
	"context"
	"syscall"

	"github.com/kivane/kivo/client"
)

// volumeReader implements fileReader. It reads a small file as it was described, with no request for metadata.
type volumeReader struct {
	inodes *client.InodeClient
	file   *client.Description
	// handle is nil until it is needed.
	handle *client.Handle
}

func (reader *volumeReader) isDescribed() bool {
	return reader.handle == nil && reader.file.HasAllExtents() && reader.file.Size <= maxSmallFileSize
}

func (reader *volumeReader) openHandle(ctx context.Context) error {
	if reader.handle != nil {
		return nil
	}
	// The handle sees at least the state that this returns.
	_, err := reader.inodes.GetAttributes(ctx, reader.file.Inode)
	if err == nil {
		reader.handle, _, err = reader.inodes.Open(ctx, reader.file.Inode, syscall.O_RDONLY)
	}
	return describeSourceError(err)
}

func (reader *volumeReader) readRange(ctx context.Context, buffer []byte, offset int64) error {
	// This fails if the described chunks have been collected since.
	if reader.isDescribed() {
		if count, err := reader.inodes.ReadDescribed(ctx, reader.file, buffer, offset); err == nil && count == len(buffer) {
			return nil
		}
	}
	count, err := reader.readAvailable(ctx, buffer, offset)
	if err == nil && count < len(buffer) {
		return errUnstable
	}
	return err
}

func (reader *volumeReader) readAvailable(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if err := reader.openHandle(ctx); err != nil {
		return 0, err
	}
	return reader.handle.ReadAt(ctx, buffer, offset)
}

func (reader *volumeReader) seekSparse(ctx context.Context, offset int64, isData bool) (int64, error) {
	if reader.isDescribed() && reader.file.AllocatedSize == reader.file.Size {
		if isData {
			return offset, nil
		}
		return int64(reader.file.Size), nil
	}
	if err := reader.openHandle(ctx); err != nil {
		return 0, err
	}
	if isData {
		return reader.handle.SeekData(ctx, offset)
	}
	return reader.handle.SeekHole(ctx, offset)
}

func (reader *volumeReader) getAttributes(ctx context.Context) (client.Attributes, error) {
	if reader.handle == nil {
		return reader.file.Attributes, nil
	}
	return reader.inodes.GetAttributes(ctx, reader.file.Inode)
}

func (reader *volumeReader) close() {
	if reader.handle != nil {
		reader.handle.Release()
	}
}

// volumeWriter implements fileWriter.
type volumeWriter struct{ handle *client.Handle }

func (writer volumeWriter) writeRange(ctx context.Context, data []byte, offset int64) error {
	return writer.handle.WriteAt(ctx, data, offset)
}

func (writer volumeWriter) finish(ctx context.Context, size int64) error {
	return cmp.Or(writer.handle.Truncate(ctx, size), writer.handle.Sync(ctx))
}

func (writer volumeWriter) close() { writer.handle.Release() }
