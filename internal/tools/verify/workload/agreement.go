package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// maxDenseSize is above the size of any file that a workload writes whole. Larger ones are mostly holes, of up to maxSparseSize bytes.
const maxDenseSize = 1 << 30

// waitForAgreement returns Config.AuditDelay after the mount has first answered, which shows that it has a session.
func waitForAgreement(c *client) {
	c.findNames("..")
	c.sleep(c.AuditDelay)
}

// auditRunDirectory records the state of every path of the run, including those that no workload's audit reads. It changes nothing.
func auditRunDirectory(c *client) {
	c.directory = path.Dir(c.directory)
	c.auditPath(".")
	c.recordAuditEnd()
}

// auditPath tries key only once, and expects no ENOENT, because its directory has listed it.
func (c *client) auditPath(key string) {
	if c.ctx.Err() != nil {
		return
	}
	var children []string
	c.callOnce(history.Operation{Kind: history.Read, Key: key}, func(result *history.Result) error {
		info, err := os.Lstat(c.getPath(key))
		if err != nil {
			return err
		}
		digest, names, err := computeDigest(c.getPath(key), info.Mode())
		for _, name := range names {
			children = append(children, path.Join(key, name))
		}
		status := info.Sys().(*syscall.Stat_t)
		result.Type, result.Size = getFileType(info.Mode()), info.Size()
		result.State = fmt.Sprintf("%v,owner:%d:%d,links:%d,mtime:%s,digest:%016x",
			info.Mode(), status.Uid, status.Gid, status.Nlink, info.ModTime().UTC().Format(time.RFC3339Nano), digest)
		if !isRoot && info.Mode()&unix.S_IRUSR == 0 {
			return expectErrno(result, err, unix.EACCES)
		}
		return err
	})
	c.auditEach(children, (*client).auditPath)
}

// computeDigest hashes the content of a file, the target of a symbolic link, or the names in a directory, which it also returns.
func computeDigest(path string, mode fs.FileMode) (digest uint64, names []string, err error) {
	switch getFileType(mode) {
	case history.Directory:
		names, err = listNames(path)
		slices.Sort(names)
		return xxh3.HashString(strings.Join(names, "/")), names, err
	case history.Symlink:
		target, err := os.Readlink(path)
		return xxh3.HashString(target), nil, err
	default:
		hasher := xxh3.New()
		err = useFile(path, os.O_RDONLY, func(file *os.File) error {
			if info, err := file.Stat(); err != nil {
				return err
			} else if info.Size() > maxDenseSize {
				return copyNonzeroBlocks(hasher, file)
			}
			_, err := io.Copy(hasher, file)
			return err
		})
		return hasher.Sum64(), nil, err
	}
}

// copyNonzeroBlocks writes the offset and the content of each block of file that has more than zeros. So the output does not depend on where file reports holes.
func copyNonzeroBlocks(output io.Writer, file *os.File) error {
	block := make([]byte, 4<<10)
	for offset := int64(0); ; offset += int64(len(block)) {
		dataOffset, err := file.Seek(offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		offset = dataOffset - dataOffset%int64(len(block))
		count, err := file.ReadAt(block, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if content := bytes.TrimRight(block[:count], "\x00"); len(content) > 0 {
			if _, err := fmt.Fprintf(output, "%d:%s", offset, content); err != nil {
				return err
			}
		}
	}
}
