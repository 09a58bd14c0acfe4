package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
)

// localFile implements fileReader and fileWriter.
type localFile struct {
	*os.File
	isInVolume bool
}

func (file *localFile) readRange(_ context.Context, buffer []byte, offset int64) error {
	_, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		return errUnstable
	}
	return err
}

func (file *localFile) readAvailable(_ context.Context, buffer []byte, offset int64) (int, error) {
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (file *localFile) seekSparse(_ context.Context, offset int64, isData bool) (int64, error) {
	if isData {
		return file.Seek(offset, unix.SEEK_DATA)
	}
	return file.Seek(offset, unix.SEEK_HOLE)
}

func (file *localFile) getAttributes(context.Context) (client.Attributes, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return decodeStat(&stat), err
}

func (file *localFile) writeRange(_ context.Context, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	return err
}

// finish makes the data durable before the file gets its name. Otherwise a crash could leave zeros with the size and time of the source.
func (file *localFile) finish(_ context.Context, size int64) error {
	err := file.Truncate(size)
	// In a Kivo mount, close saves the file.
	if err == nil && !file.isInVolume {
		err = file.Sync()
	}
	return cmp.Or(err, file.Close())
}

func (file *localFile) close() { _ = file.Close() } // finish has reported the errors of writes.

func decodeStat(stat *unix.Stat_t) client.Attributes {
	return client.Attributes{
		Inode: client.Inode(stat.Ino), Mode: stat.Mode, UID: stat.Uid, GID: stat.Gid, Size: uint64(stat.Size), Device: stat.Rdev,
		LinkCount:  uint32(stat.Nlink),
		AccessTime: time.Unix(stat.Atim.Unix()), ModifyTime: time.Unix(stat.Mtim.Unix()), ChangeTime: time.Unix(stat.Ctim.Unix()),
	}
}

// setLocalAttributes applies change to the inode of current at path. It sets the owner first, because that clears the set-ID bits.
func setLocalAttributes(path string, current *entry, change client.AttributeChange) error {
	if change.UID != nil || change.GID != nil {
		unchanged := new(uint32(anyID))
		if err := unix.Chown(path, int(int32(*cmp.Or(change.UID, unchanged))), int(int32(*cmp.Or(change.GID, unchanged)))); err != nil {
			return err
		}
	}
	if change.Mode != nil && current.getType() != syscall.S_IFLNK {
		if err := unix.Chmod(path, *change.Mode); err != nil {
			return err
		}
	}
	if change.ModifyTime == nil {
		return nil
	}
	accessTime, accessErr := unix.TimeToTimespec(*change.AccessTime)
	modifyTime, modifyErr := unix.TimeToTimespec(*change.ModifyTime)
	if err := cmp.Or(accessErr, modifyErr); err != nil {
		return err
	}
	return unix.UtimesNano(path, []unix.Timespec{accessTime, modifyTime})
}

func ignoreUnsupported(err error) error {
	if errors.Is(err, syscall.ENOTSUP) {
		return nil
	}
	return err
}

// readSized calls read, first for the size, until the value fits.
func readSized(read func(buffer []byte) (int, error)) ([]byte, error) {
	for {
		size, err := read(nil)
		if size <= 0 {
			return nil, err
		}
		buffer := make([]byte, size)
		if size, err = read(buffer); !errors.Is(err, syscall.ERANGE) {
			return buffer[:max(size, 0)], err
		}
	}
}

// readXattrs sets the extended attributes of found, which is at path. It omits those of an inode that the user cannot read.
func readXattrs(path string, found *entry) error {
	names, err := readSized(func(buffer []byte) (int, error) { return unix.Llistxattr(path, buffer) })
	if len(names) == 0 {
		return ignoreUnsupported(err)
	}
	found.Xattrs = map[string][]byte{}
	var xattrs []*metapb.Xattr
	for name := range strings.SplitSeq(strings.TrimSuffix(string(names), "\x00"), "\x00") {
		if strings.HasPrefix(name, "system.") {
			if strings.HasPrefix(name, "system.posix_acl_") {
				found.aclName = name
			}
			continue
		}
		value, err := readSized(func(buffer []byte) (int, error) { return unix.Lgetxattr(path, name, buffer) })
		if errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EACCES) {
			continue
		} else if err != nil {
			return err
		}
		found.Xattrs[name], xattrs = value, append(xattrs, &metapb.Xattr{Name: []byte(name), Value: value})
	}
	if posix.CheckXattrs(xattrs) != 0 {
		return fmt.Errorf("there are more than %d, or more than %d bytes", posix.MaxXattrCount, posix.MaxXattrTotalSize)
	}
	return nil
}
