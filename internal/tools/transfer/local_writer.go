package transfer

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

// localWriter implements fileWriter.
type localWriter struct {
	*localFile
	parent  *localDirectory
	created *entry
}

// createFile uses temporaryName only on a file system without O_TMPFILE. It then omits O_EXCL, which would cost a commit
// under the directory's lock in a mount. It sets the owner first, because a later change would remove the file's capabilities.
func (d *localDirectory) createFile(ctx context.Context, temporaryName string, initial client.NewInode) (fileWriter, *entry, error) {
	created := &entry{Description: &client.Description{}, parent: d, name: temporaryName}
	file, err := d.openChild(selfName, unix.O_WRONLY|unix.O_TMPFILE)
	if err == nil {
		created.procPath = descriptor(file.Fd()).getProcPath()
	} else if errors.Is(err, syscall.EOPNOTSUPP) {
		file, err = d.openChild(temporaryName, unix.O_WRONLY|unix.O_CREAT)
	}
	if err != nil {
		return nil, nil, err
	}
	if err = file.Chown(int(int32(initial.UID)), int(int32(initial.GID))); err == nil {
		created.Attributes, err = file.getAttributes(ctx)
	}
	if err != nil {
		file.close()
		return nil, nil, err
	}
	created.id = fileID{d.id.fileSystem, created.Inode}
	return localWriter{file, d, created}, created, nil
}

func (writer localWriter) writeRange(_ context.Context, data []byte, offset int64) error {
	_, err := writer.WriteAt(data, offset)
	return err
}

// finish closes a named file, because a network file system reports the errors of writes then.
func (writer localWriter) finish(_ context.Context, size int64) error {
	if writer.created.procPath != "" {
		return writer.Truncate(size)
	}
	return cmp.Or(writer.Truncate(size), writer.Close())
}

// publish needs the temporary name to replace a file, because linkat replaces none.
func (writer localWriter) publish(ctx context.Context, name string) error {
	parent, created := writer.parent, writer.created
	if created.procPath != "" {
		defer func() { created.procPath = "" }()
		if err := parent.link(ctx, created, name); !errors.Is(err, syscall.EEXIST) {
			return err
		}
		if err := parent.link(ctx, created, created.name); err != nil {
			return err
		}
	}
	return parent.rename(ctx, created.name, name)
}
