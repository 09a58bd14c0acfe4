package importer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
)

const permissionBits = 0o7777

// sourceEntry is a local inode as it was when the import reached it. Errors about it are *os.PathError.
type sourceEntry struct {
	path, name string
	stat       unix.Stat_t
	xattrs     map[string][]byte
	// aclName is set if the inode has an access control list, which the volume cannot enforce.
	aclName       string
	symlinkTarget string
}

func (source *sourceEntry) getType() uint32          { return source.stat.Mode & syscall.S_IFMT }
func (source *sourceEntry) getModifyTime() time.Time { return time.Unix(source.stat.Mtim.Unix()) }
func (source *sourceEntry) getAccessTime() time.Time { return time.Unix(source.stat.Atim.Unix()) }

func (source *sourceEntry) getLinkCount() uint64 {
	return uint64(source.stat.Nlink) //nolint:unconvert // The type depends on the architecture.
}

func (source *sourceEntry) isHardLinked() bool {
	return source.stat.Nlink > 1 && source.getType() != syscall.S_IFDIR
}

// statSource returns a usable entry even with an error, so that its path can be reported.
func statSource(path, name string) (*sourceEntry, error) {
	source := &sourceEntry{path: path, name: name}
	if err := unix.Lstat(path, &source.stat); err != nil {
		return source, &os.PathError{Op: "lstat", Path: path, Err: err}
	}
	if err := source.readXattrs(); err != nil {
		return source, &os.PathError{Op: "read extended attributes", Path: path, Err: err}
	}
	var err error
	if source.getType() == syscall.S_IFLNK {
		source.symlinkTarget, err = os.Readlink(path)
	}
	return source, err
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

func (source *sourceEntry) readXattrs() error {
	names, err := readSized(func(buffer []byte) (int, error) { return unix.Llistxattr(source.path, buffer) })
	if len(names) == 0 {
		if errors.Is(err, syscall.ENOTSUP) {
			return nil
		}
		return err
	}
	source.xattrs = map[string][]byte{}
	var xattrs []*metapb.Xattr
	for name := range strings.SplitSeq(strings.TrimSuffix(string(names), "\x00"), "\x00") {
		if strings.HasPrefix(name, "system.") {
			if strings.HasPrefix(name, "system.posix_acl_") {
				source.aclName = name
			}
			continue
		}
		value, err := readSized(func(buffer []byte) (int, error) { return unix.Lgetxattr(source.path, name, buffer) })
		if errors.Is(err, syscall.ENODATA) {
			continue
		} else if err != nil {
			return err
		}
		source.xattrs[name], xattrs = value, append(xattrs, &metapb.Xattr{Name: []byte(name), Value: value})
	}
	if posix.CheckXattrs(xattrs) != 0 {
		return fmt.Errorf("there are more than %d, or more than %d bytes", posix.MaxXattrCount, posix.MaxXattrTotalSize)
	}
	return nil
}

// open does not follow a link, or wait for a FIFO, that has taken the file's name.
func (source *sourceEntry) open() (*os.File, error) {
	return os.OpenFile(source.path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
}

// checkUnchanged returns errUnstable if the inode at the path is no longer as it was.
func (source *sourceEntry) checkUnchanged() error {
	var current unix.Stat_t
	if unix.Lstat(source.path, &current) != nil || current.Ino != source.stat.Ino || current.Ctim != source.stat.Ctim || current.Size != source.stat.Size {
		return errUnstable
	}
	return nil
}

// readRange fills buffer from offset.
func readRange(file *os.File, buffer []byte, offset int64) error {
	if _, err := file.ReadAt(buffer, offset); errors.Is(err, io.EOF) {
		return errUnstable
	} else if err != nil {
		return err
	}
	return nil
}

// readAll returns the content of a small file.
func (source *sourceEntry) readAll() ([]byte, error) {
	if source.stat.Size == 0 {
		return nil, nil
	}
	file, err := source.open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, source.stat.Size)
	if err := readRange(file, data, 0); err != nil {
		return nil, err
	}
	return data, source.checkUnchanged()
}

// findData returns the first range of data in [offset, size), or an empty one at size.
func findData(file *os.File, offset, size int64) (start, end int64, err error) {
	if start, err = file.Seek(offset, unix.SEEK_DATA); errors.Is(err, syscall.ENXIO) || (err == nil && start >= size) {
		return size, size, nil
	} else if err != nil {
		return 0, 0, err
	}
	end, err = file.Seek(start, unix.SEEK_HOLE)
	return start, min(end, size), err
}
