package transfer

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// descriptor is an O_PATH descriptor.
type descriptor int

// getProcPath returns a path that leads to the inode, even if that is a symbolic link or has been moved.
func (d descriptor) getProcPath() string { return "/proc/self/fd/" + strconv.Itoa(int(d)) }
func (d descriptor) close()              { _ = unix.Close(int(d)) } // Nothing was written through it.

// localDirectory is accessed by system calls, relative to a descriptor. So a symbolic link that replaces an ancestor redirects nothing.
type localDirectory struct {
	displayPath
	descriptor
	id      fileID
	device  uint64
	mountID uint64
	isRoot  bool
	// isInVolume is set inside a Kivo mount.
	isInVolume bool
}

// openLocalDirectory opens name with flags, relative to parent, or to the working directory if that is nil.
func openLocalDirectory(parent *localDirectory, name string, flags int) (*localDirectory, error) {
	opened, start := &localDirectory{displayPath: displayPath(name)}, unix.AT_FDCWD
	if parent != nil {
		opened.displayPath, start = displayPath(parent.getPath(name)), int(parent.descriptor)
	}
	number, err := unix.Openat(start, name, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC|flags, 0)
	if err != nil {
		return nil, opened.wrapError("open", selfName, err)
	}
	opened.descriptor = descriptor(number)
	var stat unix.Statx_t
	if err := unix.Statx(number, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_MNT_ID, &stat); err != nil {
		opened.close()
		return nil, opened.wrapError("stat", selfName, err)
	}
	opened.device, opened.mountID, opened.isRoot = unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Mnt_id, stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	opened.id = fileID{strconv.FormatUint(opened.device, 10), client.Inode(stat.Ino)}
	if parent != nil && parent.device == opened.device {
		opened.id.fileSystem, opened.isInVolume = parent.id.fileSystem, parent.isInVolume
	} else if location, err := mountapi.GetLocation(opened.getProcPath()); err == nil {
		opened.id.fileSystem, opened.isInVolume = location.ClusterID, true
	} else if !errors.Is(err, mountapi.ErrNotMounted) && !opened.hasOtherFileSystemType() {
		// The checks for nested and identical operands compare IDs, so an inode of a volume must never get a local one.
		opened.close()
		return nil, opened.wrapError("open", selfName, err)
	}
	return opened, nil
}

// hasOtherFileSystemType reports whether the mount table proves that d is outside a Kivo mount.
func (d *localDirectory) hasOtherFileSystemType() bool {
	mounts, err := mountinfo.GetMounts(nil)
	return err == nil && slices.ContainsFunc(mounts, func(info *mountinfo.Info) bool {
		return uint64(info.ID) == d.mountID && info.FSType != supervisor.FileSystemType
	})
}

func (d *localDirectory) getID() fileID     { return d.id }
func (d *localDirectory) isMountRoot() bool { return d.isRoot }

func (d *localDirectory) getChildPath(name string) string { return d.getProcPath() + "/" + name }

// listAncestors ends early at a directory that the user cannot search, since no walk from above passes that.
// It also ends at one that has been moved out of its bind mount, where ".." fails with ENOENT.
// ".." leaves a Kivo mount at its root, so the mount reports the directories of the volume above that.
func (d *localDirectory) listAncestors(ctx context.Context) (ancestors ancestry, err error) {
	parent, parentErr := openLocalDirectory(d, "..", 0)
	if parentErr == nil {
		defer parent.close()
	} else if !errors.Is(parentErr, os.ErrPermission) && !errors.Is(parentErr, syscall.ENOENT) {
		return ancestors, parentErr
	}
	isTop := parentErr != nil || parent.id == d.id && parent.mountID == d.mountID
	if !isTop {
		if ancestors, err = parent.listAncestors(ctx); err != nil {
			return ancestors, err
		}
	}
	switch ancestors.ids = append(ancestors.ids, d.id); {
	case !d.isRoot && !isTop:
	case !d.isInVolume:
		ancestors.boundaries = append(ancestors.boundaries, d.id)
	default:
		var inodes []client.Inode
		inodes, err = mountapi.ListAncestors(d.getProcPath())
		ancestors.addVolumeAncestors(d.id.fileSystem, inodes)
	}
	return ancestors, d.wrapError("list the ancestors of", selfName, err)
}

func (d *localDirectory) isTenantRoot(context.Context) (bool, error) {
	if !d.isInVolume {
		return false, nil
	}
	isRoot, err := mountapi.IsTenantRoot(d.getProcPath())
	return isRoot, d.wrapError("stat", selfName, err)
}

func (d *localDirectory) listEntries(_ context.Context, prefix string) ([]client.DirectoryEntry, error) {
	listed, err := os.ReadDir(d.getProcPath())
	listed = slices.DeleteFunc(listed, func(child os.DirEntry) bool { return !strings.HasPrefix(child.Name(), prefix) })
	entries := make([]client.DirectoryEntry, len(listed))
	for index, child := range listed {
		// Users of a listing tell only directories from other types.
		if entries[index].Name = child.Name(); child.IsDir() {
			entries[index].Type = syscall.S_IFDIR
		}
	}
	return entries, d.wrapError("list", selfName, err)
}

func (d *localDirectory) describeEntries(_ context.Context, names []string) []lookupResult {
	results := make([]lookupResult, len(names))
	for index, name := range names {
		if found, err := d.describeChild(name); !isAbsent(err) {
			results[index] = lookupResult{found, err}
		}
	}
	return results
}

func (d *localDirectory) statChild(name string) (stat unix.Stat_t, id fileID, err error) {
	err = unix.Fstatat(int(d.descriptor), name, &stat, unix.AT_SYMLINK_NOFOLLOW)
	if id = (fileID{d.id.fileSystem, client.Inode(stat.Ino)}); stat.Dev != d.device {
		id.fileSystem = strconv.FormatUint(stat.Dev, 10)
	}
	return stat, id, d.wrapError("stat", name, err)
}

func (d *localDirectory) getChildID(_ context.Context, name string) (fileID, error) {
	_, id, err := d.statChild(name)
	return id, err
}

func (d *localDirectory) describeChild(name string) (*entry, error) {
	stat, id, err := d.statChild(name)
	if err != nil {
		return nil, err
	}
	found := &entry{Description: &client.Description{Attributes: decodeStat(&stat)}, parent: d, name: name, id: id}
	if err := readXattrs(d.getChildPath(name), found); err != nil {
		return nil, d.wrapError("read extended attributes of", name, err)
	}
	return found, nil
}

func (d *localDirectory) openDirectory(_ context.Context, child client.DirectoryEntry) (directory, error) {
	opened, err := openLocalDirectory(d, child.Name, unix.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// openFile does not wait for a FIFO that has taken the file's name.
func (d *localDirectory) openFile(_ context.Context, file *entry) (fileReader, error) {
	return d.openChild(file.name, unix.O_RDONLY|unix.O_NONBLOCK)
}

func (d *localDirectory) openChild(name string, flags int) (*localFile, error) {
	number, err := unix.Openat(int(d.descriptor), name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, d.wrapError("open", name, err)
	}
	return &localFile{os.NewFile(uintptr(number), d.getPath(name)), d.isInVolume}, nil
}

func (d *localDirectory) readLink(_ context.Context, symlink *entry) (string, error) {
	target, err := os.Readlink(d.getChildPath(symlink.name))
	return target, d.wrapError("read link", symlink.name, err)
}

func (d *localDirectory) createInode(_ context.Context, name string, initial client.NewInode, symlinkTarget string) (_ *entry, err error) {
	switch initial.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		err = unix.Mkdirat(int(d.descriptor), name, initial.Mode&permissionBits)
	case syscall.S_IFLNK:
		err = unix.Symlinkat(symlinkTarget, int(d.descriptor), name)
	default:
		err = unix.Mknodat(int(d.descriptor), name, initial.Mode, int(initial.Device))
	}
	if err != nil {
		return nil, d.wrapError("create", name, err)
	}
	return d.describeChild(name)
}

// createFile omits O_EXCL, which would cost a commit under the directory's lock in a mount.
// It sets the owner first, because a later change would remove the file's capabilities.
func (d *localDirectory) createFile(_ context.Context, name string, initial client.NewInode) (fileWriter, *entry, error) {
	file, err := d.openChild(name, unix.O_WRONLY|unix.O_CREAT)
	if err != nil {
		return nil, nil, err
	}
	var created *entry
	if err = file.Chown(int(int32(initial.UID)), int(int32(initial.GID))); err == nil {
		created, err = d.describeChild(name)
	}
	if err != nil {
		file.close()
	}
	return file, created, err
}

// runOnInode calls run with a path that leads to the inode of child and to no other. start and path locate child.
func runOnInode(start descriptor, path string, child *entry, run func(procPath string) error) error {
	number, err := unix.Openat(int(start), path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer descriptor(number).close()
	var stat unix.Stat_t
	if err := unix.Fstat(number, &stat); err != nil {
		return err
	}
	if client.Inode(stat.Ino) != child.Inode {
		return syscall.ESTALE
	}
	return run(descriptor(number).getProcPath())
}

func (d *localDirectory) link(_ context.Context, file *entry, name string) error {
	return d.wrapError("link", name, runOnInode(unix.AT_FDCWD, file.getPath(), file, func(procPath string) error {
		return unix.Linkat(unix.AT_FDCWD, procPath, int(d.descriptor), name, unix.AT_SYMLINK_FOLLOW)
	}))
}

func (d *localDirectory) rename(_ context.Context, oldName, newName string, flags client.RenameFlags) error {
	number := int(d.descriptor)
	if flags == 0 {
		return d.wrapError("replace", newName, unix.Renameat(number, oldName, number, newName))
	}
	err := unix.Renameat2(number, oldName, number, newName, unix.RENAME_NOREPLACE)
	// NFS refuses the flag. A link replaces no name either.
	if errors.Is(err, syscall.EINVAL) {
		if err = unix.Linkat(number, oldName, number, newName, 0); err == nil {
			err = unix.Unlinkat(number, oldName, 0)
		}
	}
	return d.wrapError("create", newName, err)
}

func (d *localDirectory) exchange(_ context.Context, firstName, secondName string) error {
	return d.wrapError("replace", secondName, unix.Renameat2(int(d.descriptor), firstName, int(d.descriptor), secondName, unix.RENAME_EXCHANGE))
}

func (d *localDirectory) unlinkFiles(_ context.Context, files []client.DirectoryEntry) []error {
	failures := make([]error, len(files))
	for index, file := range files {
		failures[index] = d.wrapError("remove", file.Name, unix.Unlinkat(int(d.descriptor), file.Name, 0))
	}
	return failures
}

func (d *localDirectory) removeTemporaryFile(_ context.Context, name string) error {
	return unix.Unlinkat(int(d.descriptor), name, 0)
}

func (d *localDirectory) removeDirectory(_ context.Context, name string) error {
	return d.wrapError("remove", name, unix.Unlinkat(int(d.descriptor), name, unix.AT_REMOVEDIR))
}

func (d *localDirectory) setAttributes(_ context.Context, child *entry, change client.AttributeChange) error {
	return d.wrapError("set attributes of", child.name, runOnInode(d.descriptor, child.name, child, func(procPath string) error {
		return setLocalAttributes(procPath, child, change)
	}))
}

func (d *localDirectory) setXattr(_ context.Context, child *entry, name string, value []byte) error {
	return d.wrapError("set extended attribute "+name+" of", child.name, runOnInode(d.descriptor, child.name, child, func(procPath string) error {
		return unix.Setxattr(procPath, name, value, 0)
	}))
}

func (d *localDirectory) removeXattr(_ context.Context, child *entry, name string) error {
	return d.wrapError("remove extended attribute "+name+" of", child.name, runOnInode(d.descriptor, child.name, child, func(procPath string) error {
		return unix.Removexattr(procPath, name)
	}))
}
