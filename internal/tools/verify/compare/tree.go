package compare

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/workload"
)

// result is what a step returned.
type result struct {
	err  error
	text string
	data []byte
}

func (r result) String() string {
	var errno unix.Errno
	switch {
	case errors.As(r.err, &errno):
		return unix.ErrnoName(errno)
	case r.err != nil:
		return r.err.Error()
	case r.text == "":
		return "0"
	}
	return r.text
}

// tree is the directory of one program, as seen through each mount.
type tree struct {
	// roots are O_PATH descriptors, so that other users need no access to the directories above.
	roots []*os.File
	files map[int]*os.File
	// creates is empty for the local directory.
	creates []bufferedCreate
}

// createTree creates paths[homeMount]. All paths must name that directory.
func createTree(paths []string, homeMount int) (*tree, error) {
	created := &tree{files: make(map[int]*os.File)}
	if err := errors.Join(os.MkdirAll(paths[homeMount], 0o755), os.Chmod(paths[homeMount], 0o777)); err != nil {
		return nil, err
	}
	for _, path := range paths {
		root, err := os.OpenFile(path, unix.O_PATH, 0)
		if err != nil {
			created.close()
			return nil, err
		}
		created.roots = append(created.roots, root)
	}
	return created, nil
}

// close ignores errors, because a program that ran to its end has closed its files by steps.
func (t *tree) close() {
	for _, file := range t.files {
		_ = file.Close()
	}
	t.removeCreates(func(bufferedCreate) bool { return true })
	for _, root := range t.roots {
		_ = root.Close()
	}
}

func (t *tree) getPath(mount int, path string) string {
	return workload.GetDescriptorPath(t.roots[mount]) + "/" + path
}

// runStep does not repeat a call after EINTR, which a local directory never returns.
func (t *tree) runStep(s step) (outcome result) {
	run := func() error {
		if s.path == "" {
			outcome = t.runDescriptorStep(s, t.files[s.descriptor])
		} else {
			outcome = t.runPathStep(s, t.getPath(s.mount, s.path))
		}
		return outcome.err
	}
	if s.user == 0 {
		outcome.err = run()
	} else {
		outcome.err = workload.RunAsUser(s.user, run)
	}
	return outcome
}

func (t *tree) runDescriptorStep(s step, file *os.File) (outcome result) {
	descriptor := int(file.Fd())
	switch s.kind {
	case callWrite:
		return describeCount(unix.Write(descriptor, generateData(s)))
	case callPwrite:
		return describeCount(unix.Pwrite(descriptor, generateData(s), s.offset))
	case callFtruncate:
		outcome.err = unix.Ftruncate(descriptor, s.size)
	case callFallocate:
		outcome.err = unix.Fallocate(descriptor, uint32(s.flags), s.offset, s.size)
	case callFchmod:
		outcome.err = unix.Fchmod(descriptor, s.mode)
	case callFchown:
		outcome.err = unix.Fchown(descriptor, s.owner, s.group)
	case callFutimens:
		outcome.err = unix.UtimesNanoAt(descriptor, "", listTimes(s), unix.AT_EMPTY_PATH)
	case callFsetxattr:
		outcome.err = unix.Fsetxattr(descriptor, s.name, fmt.Append(nil, s.value), s.flags)
	case callFlock:
		outcome.err = unix.Flock(descriptor, s.flags|unix.LOCK_NB)
	case callLockRange:
		outcome.err = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: int16(s.flags), Start: s.offset, Len: s.size})
	case callFsync:
		outcome.err = unix.Fsync(descriptor)
	case callClose:
		delete(t.files, s.descriptor)
		outcome.err = file.Close()
	case callPread:
		return describeData(workload.ReadContent(file, s.name, 0))
	case callFstat:
		var status unix.Stat_t
		return describeStatus(&status, unix.Fstat(descriptor, &status))
	}
	return outcome
}

func (t *tree) runPathStep(s step, path string) (outcome result) {
	switch s.kind {
	case callOpen:
		var descriptor int
		if descriptor, outcome.err = unix.Open(path, s.flags|unix.O_CLOEXEC, s.mode); outcome.err == nil {
			t.files[s.descriptor] = os.NewFile(uintptr(descriptor), s.path)
		}
	case callTruncate:
		outcome.err = unix.Truncate(path, s.size)
	case callChmod:
		outcome.err = unix.Chmod(path, s.mode)
	case callChown:
		outcome.err = unix.Chown(path, s.owner, s.group)
	case callUtimens:
		outcome.err = unix.UtimesNano(path, listTimes(s))
	case callSetxattr:
		outcome.err = unix.Setxattr(path, s.name, fmt.Append(nil, s.value), s.flags)
	case callRemovexattr:
		outcome.err = unix.Removexattr(path, s.name)
	case callRename:
		outcome.err = unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, t.getPath(s.mount, s.newPath), uint(s.flags))
	case callLink:
		outcome.err = unix.Link(path, t.getPath(s.mount, s.newPath))
	case callUnlink:
		outcome.err = unix.Unlink(path)
	case callMkdir:
		outcome.err = unix.Mkdir(path, s.mode)
	case callRmdir:
		outcome.err = unix.Rmdir(path)
	case callStat:
		return statPath(path)
	case callGetxattrs:
		return readXattrs(path)
	case callReadFile:
		return readFile(path, s.name)
	case callList:
		entries, err := os.ReadDir(path)
		return result{err: err, text: fmt.Sprint(entries)}
	case callWalk:
		return walkTree(path)
	}
	return outcome
}

func listTimes(s step) []unix.Timespec { return []unix.Timespec{{Sec: s.value}, {Sec: s.value}} }

func generateData(s step) []byte {
	data := bytes.Repeat([]byte{'.'}, int(s.size))
	if s.value != 0 {
		random := rand.New(rand.NewPCG(uint64(s.value), 0))
		for index := range data {
			data[index] = 'a' + byte(random.IntN(26))
		}
	}
	return data
}

func describeCount(byteCount int, err error) result {
	return result{err: err, text: fmt.Sprint(byteCount)}
}

func describeData(data []byte, err error) result {
	return result{err: err, data: data, text: fmt.Sprintf("%d bytes, hash %08x", len(data), uint32(xxh3.Hash(data)))}
}

// describeStatus leaves out the size and link count of a directory, which differ among local file systems.
func describeStatus(status *unix.Stat_t, err error) result {
	text := fmt.Sprintf("mode=%#o owner=%d:%d mtime=", status.Mode, status.Uid, status.Gid)
	if status.Mtim.Sec < maxExplicitTime {
		text += fmt.Sprint(status.Mtim.Sec)
	} else {
		text += "recent"
	}
	if status.Mode&unix.S_IFMT != unix.S_IFDIR {
		text += fmt.Sprintf(" size=%d links=%d", status.Size, status.Nlink)
	}
	return result{err: err, text: text}
}

func statPath(path string) result {
	var status unix.Stat_t
	return describeStatus(&status, unix.Stat(path, &status))
}

func readFile(path, method string) result {
	file, err := os.Open(path)
	if err != nil {
		return result{err: err}
	}
	defer file.Close()
	if _, err := file.Read(make([]byte, 1)); err != nil && err != io.EOF {
		return result{err: err} // EISDIR is the same on all file systems, and the errors of mmap and sendfile are not.
	}
	return describeData(workload.ReadContent(file, method, 0))
}

func readXattrs(path string) result {
	buffer := make([]byte, 1<<10)
	size, err := unix.Listxattr(path, buffer)
	if err != nil {
		return result{err: err}
	}
	listedNames := strings.Split(string(buffer[:size]), "\x00")
	var values []string
	for _, name := range xattrNames {
		size, err := unix.Getxattr(path, name, buffer)
		if isListed := slices.Contains(listedNames, name); isListed || !errors.Is(err, unix.ENODATA) {
			values = append(values, fmt.Sprintf("%s=%v listed=%t", name, result{err: err, text: string(buffer[:max(0, size)])}, isListed))
		}
	}
	return result{text: fmt.Sprint(values)}
}

// walkTree returns one line for each name under root.
func walkTree(root string) result {
	var lines []string
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		path := filepath.Join(root, name)
		line := fmt.Sprintf("\n      %s: %v, xattrs %v", name, statPath(path), readXattrs(path))
		if !entry.IsDir() {
			line += fmt.Sprint(", ", readFile(path, workload.MethodRead))
		}
		lines = append(lines, line)
		return nil
	})
	return result{err: err, text: strings.Join(lines, "")}
}
