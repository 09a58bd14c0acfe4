package posix

import (
	"bytes"
	"syscall"

	"github.com/kivane/kivo/internal/volume"
)

// CheckName returns the error of giving name to a directory entry, or 0.
func CheckName(name []byte) syscall.Errno {
	switch {
	case len(name) > volume.MaxNameSize:
		return syscall.ENAMETOOLONG
	case len(name) == 0, string(name) == ".", string(name) == "..", bytes.IndexByte(name, '/') >= 0, bytes.IndexByte(name, 0) >= 0:
		return syscall.EINVAL
	}
	return 0
}
