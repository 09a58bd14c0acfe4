package workload

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// retryInterrupted repeats call after EINTR, as programs do. A file system that
// returns EINTR for a call that took effect therefore fails the checks.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// expectErrno stores err in result and returns nil if err is one of the
// expected errnos. Otherwise it returns err.
func expectErrno(result *history.Result, err error, expected ...unix.Errno) error {
	var errno unix.Errno
	if errors.As(err, &errno) && slices.Contains(expected, errno) {
		result.Errno = unix.ErrnoName(errno)
		return nil
	}
	return err
}

// useFile opens path, calls use and closes the file. Only an error from open
// matches an errno, so that no later error is mistaken for an answer about the name.
func useFile(path string, flags int, use func(*os.File) error) error {
	file, err := os.OpenFile(path, flags, 0o644)
	if err != nil {
		return err
	}
	return hideErrno(errors.Join(use(file), file.Close()))
}

func hideErrno(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

// writeContent writes content with one write call.
func writeContent(file *os.File, content []byte) error {
	_, err := file.Write(content)
	return err
}

func saveFile(path string, flags int, content []byte) error {
	return useFile(path, os.O_WRONLY|flags, func(file *os.File) error { return writeContent(file, content) })
}

func renamePath(source, destination string, flags uint) error {
	return os.NewSyscallError("rename", retryInterrupted(func() error {
		return unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, destination, flags)
	}))
}

func getFileType(mode fs.FileMode) history.FileType {
	switch {
	case mode.IsDir():
		return history.Directory
	case mode&fs.ModeSymlink != 0:
		return history.Symlink
	default:
		return history.Regular
	}
}

// The three ways to read a file. Each goes through a different kernel path.
const (
	MethodRead     = "read"
	MethodMmap     = "mmap"
	MethodSendfile = "sendfile"
)

// ReadContent returns the data of an open file from offset to its end.
func ReadContent(file *os.File, method string, offset int64) ([]byte, error) {
	switch method {
	case MethodMmap:
		return readByMmap(file, offset)
	case MethodSendfile:
		return readThroughKernel(func(buffer *os.File) error { return copyBySendfile(buffer, file, offset) })
	default:
		return io.ReadAll(io.NewSectionReader(file, offset, 1<<62))
	}
}

func useMemoryFile(use func(buffer *os.File) error) error {
	descriptor, err := unix.MemfdCreate("content", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	buffer := os.NewFile(uintptr(descriptor), "content")
	return errors.Join(use(buffer), buffer.Close())
}

// readThroughKernel returns the data that fill writes to an in-memory file.
func readThroughKernel(fill func(buffer *os.File) error) (data []byte, err error) {
	err = useMemoryFile(func(buffer *os.File) error {
		if err := fill(buffer); err != nil {
			return err
		}
		data, err = ReadContent(buffer, MethodRead, 0)
		return err
	})
	return data, err
}

func mapFile(file *os.File, size int64) ([]byte, error) {
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	return mapping, os.NewSyscallError("mmap", err)
}

// readMapping has the kernel read mapping. A page fault in Go code would
// block the garbage collector, and with it the whole worker.
func readMapping(mapping []byte) ([]byte, error) {
	return readThroughKernel(func(buffer *os.File) error { return writeContent(buffer, mapping) })
}

func readByMmap(file *os.File, offset int64) ([]byte, error) {
	info, err := file.Stat()
	if err != nil || info.Size() <= offset {
		return nil, err
	}
	mapping, err := mapFile(file, info.Size())
	if err != nil {
		return nil, err
	}
	data, err := readMapping(mapping[offset:])
	return data, errors.Join(err, unix.Munmap(mapping))
}

func copyBySendfile(destination, source *os.File, offset int64) error {
	for {
		byteCount, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), &offset, maxContentSize)
		if !errors.Is(err, unix.EINTR) && (err != nil || byteCount == 0) {
			return os.NewSyscallError("sendfile", err)
		}
	}
}

// inspectFile reads path into result. ENOENT is an answer.
func inspectFile(result *history.Result, path, method string) error {
	return expectErrno(result, useFile(path, os.O_RDONLY, func(file *os.File) error {
		data, err := ReadContent(file, method, 0)
		*result = inspectContent(data)
		return err
	}), unix.ENOENT)
}

// inspectName stores the type and size of path in result. ENOENT is an answer.
func inspectName(result *history.Result, path string) error {
	info, err := os.Lstat(path)
	if err == nil {
		result.Type, result.Size = getFileType(info.Mode()), info.Size()
	}
	return expectErrno(result, err, unix.ENOENT)
}

// listNames returns the names in a directory, unsorted and with any duplicates.
func listNames(path string) (names []string, err error) {
	err = useFile(path, os.O_RDONLY|unix.O_DIRECTORY, func(directory *os.File) error {
		names, err = directory.Readdirnames(0)
		return err
	})
	return names, err
}

// inspectListing stores ENOENT in result if the listing of the parent of path lacks its name.
func inspectListing(result *history.Result, path string) error {
	names, err := listNames(filepath.Dir(path))
	if !slices.Contains(names, filepath.Base(path)) {
		result.Errno = unix.ErrnoName(unix.ENOENT)
	}
	return err
}

// GetDescriptorPath returns a path that resolves to file, whatever its name is now.
func GetDescriptorPath(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }

func isMountRoot(descriptor int) (bool, error) {
	var status unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status)
	return status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, os.NewSyscallError("statx", err)
}

// openRoot returns an O_PATH descriptor of path, and whether path is a mount point.
func openRoot(path string) (root *os.File, isMounted bool, err error) {
	if root, err = os.OpenFile(path, unix.O_PATH, 0); err != nil {
		return nil, false, err
	}
	if isMounted, err = isMountRoot(int(root.Fd())); err != nil {
		return nil, false, errors.Join(err, root.Close())
	}
	return root, isMounted, nil
}
