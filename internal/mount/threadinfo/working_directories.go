package threadinfo

import (
	"os"

	"golang.org/x/sys/unix"
)

// ListWorkingDirectories returns the inode numbers of the processes' working directories on the file system deviceNumber.
// It omits the processes that the daemon cannot see or may not trace, and a thread that has unshared CLONE_FS.
// It sends no request to any file system, and takes one system call per process.
func ListWorkingDirectories(deviceNumber uint64) (inodes []uint64, err error) {
	proc, err := os.Open("/proc")
	if err != nil {
		return nil, err
	}
	defer proc.Close()
	names, err := proc.Readdirnames(0)
	descriptor := int(proc.Fd())
	for _, name := range names {
		var status unix.Statx_t
		if name[0] < '1' || name[0] > '9' || unix.Statx(descriptor, name+"/cwd", unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) != nil {
			continue
		}
		if unix.Mkdev(status.Dev_major, status.Dev_minor) == deviceNumber {
			inodes = append(inodes, status.Ino)
		}
	}
	return inodes, err
}
