package workload

import (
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
			var reader io.Reader = file
			if isSize(path) {
				// Such a file is a hole of up to maxSparseSize bytes.
				reader = io.LimitReader(file, maxContentSize)
			}
			_, err := io.Copy(hasher, reader)
			return err
		})
		return hasher.Sum64(), nil, err
	}
}
