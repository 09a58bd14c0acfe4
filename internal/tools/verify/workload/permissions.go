package workload

import (
	"errors"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// The permissions workload changes the mode or the owner of a file or directory,
// and then tries to open that file, or a file in that directory. The value of a
// mode is its nine bits. The value of an owner is given by encodeOwner.
//
// Root opens files as another user. Any other user can only change modes.
var permissionsDefinition = definition{
	files:    listPermissionFiles(),
	prepare:  preparePermissions,
	newSteps: listSteps(listRegisterSteps(permissionKeys, changePermissions, observePermissions)...),
	audit:    func(c *client) { c.auditEach(permissionKeys, statPermissions) },
}

const (
	modeMask history.Value = 0o777
	// ownerOnlyMode is the mode of the keys whose owner changes.
	ownerOnlyMode = 0o700
	// unusedGroupID is not among root's supplementary groups, which stay in effect when it acts as another user.
	unusedGroupID = 60000
	// guardedFile is the name of the file in each key that is a directory.
	guardedFile = "file"
)

var (
	isRoot   = os.Geteuid() == 0
	ownerIDs = []int{60001, 60002, 60003}

	permissionKeys = slices.DeleteFunc([]string{
		"busy/mode", "busy/owner-directory", "quiet/mode", "quiet/mode-directory", "quiet/owner",
		"idle/mode", "idle/mode-directory", "idle/owner", "idle/owner-directory",
	}, func(key string) bool { return isOwnerKey(key) && !isRoot })
)

func isOwnerKey(key string) bool { return strings.Contains(key, "owner") }

func isDirectoryKey(key string) bool { return strings.HasSuffix(key, "directory") }

func getGuardedFile(key string) string {
	if isDirectoryKey(key) {
		return path.Join(key, guardedFile)
	}
	return key
}

func listPermissionFiles() map[string]int64 {
	files := make(map[string]int64)
	for _, key := range permissionKeys {
		files[getGuardedFile(key)] = blockSize
	}
	return files
}

// preparePermissions sets every mode on the path to each key, so that the umask does not matter.
func preparePermissions(root string) (err error) {
	for _, key := range permissionKeys {
		target := path.Join(root, key)
		err = errors.Join(err, os.Chmod(root, 0o755), os.Chmod(path.Dir(target), 0o755), os.Chmod(path.Join(root, getGuardedFile(key)), 0o644),
			os.Chmod(target, ownerOnlyMode))
		if isOwnerKey(key) {
			err = errors.Join(err, os.Chown(target, ownerIDs[0], -1))
		} else if isRoot {
			err = errors.Join(err, os.Chown(target, -1, unusedGroupID))
		}
	}
	return err
}

// encodeOwner returns the value of the owner ownerIDs[index]. Each but the first sets a bit of its own.
func encodeOwner(index int) history.Value { return history.InitialPermissions | (1<<index)>>1 }

func changePermissions(c *client) {
	key, ownerIndex := c.chooseWriteKey(permissionKeys), c.random.IntN(len(ownerIDs))
	operation := history.Operation{Kind: history.Write, Key: key, Method: "chmod", Value: c.generateValue() & modeMask}
	if isOwnerKey(key) {
		operation.Method, operation.Value = "chown", encodeOwner(ownerIndex)
	} else if isDirectoryKey(key) && !isRoot {
		operation.Value |= ownerOnlyMode // The user can still delete the tree afterwards.
	}
	if isRoot && !isDirectoryKey(key) && c.drawChance(0.3) {
		// A change by path must not wait for another descriptor's unsynced write.
		if file := c.openDirtyFile(key); file != nil {
			defer file.Close()
			defer c.sleepUpTo(500 * time.Millisecond)
		}
	}
	c.call(operation, func(*history.Result) error {
		if isOwnerKey(key) {
			return os.Chown(c.getPath(key), ownerIDs[ownerIndex], -1)
		}
		return os.Chmod(c.getPath(key), os.FileMode(operation.Value))
	})
}

// openDirtyFile returns a descriptor of key with an unsynced write, or nil.
func (c *client) openDirtyFile(key string) (file *os.File) {
	c.call(history.Operation{Kind: history.Browse, Key: key, Method: "write", StoresData: true}, func(*history.Result) (err error) {
		if file, err = os.OpenFile(c.getPath(key), os.O_WRONLY, 0); err != nil {
			return err
		}
		return writeContent(file, generateContent(c.generateValue(), blockSize))
	})
	return file
}

func statPermissions(c *client, key string) {
	c.call(history.Operation{Kind: history.Stat, Key: key, Mask: modeMask}, func(result *history.Result) error {
		info, err := os.Stat(c.getPath(key))
		if err != nil {
			return expectErrno(result, err, unix.ENOENT)
		}
		value := history.Value(info.Mode().Perm())
		if isOwnerKey(key) {
			value = history.NoValue
			if index := slices.Index(ownerIDs, int(info.Sys().(*syscall.Stat_t).Uid)); index >= 0 {
				value = encodeOwner(index)
			}
		}
		result.Values = []history.Value{value}
		return nil
	})
}

func observePermissions(c *client, key string) {
	if c.drawChance(0.2) {
		statPermissions(c, key)
		return
	}
	// The open succeeds exactly if the bit in Mask is set.
	operation, userID := history.Operation{Kind: history.Read, Key: key, Method: "open", Mask: unix.S_IROTH}, ownerIDs[0]
	if isDirectoryKey(key) {
		operation.Mask = unix.S_IXOTH
	}
	if isOwnerKey(key) {
		index := 1 + c.random.IntN(len(ownerIDs)-1)
		operation.Mask, userID = encodeOwner(index)&^history.InitialPermissions, ownerIDs[index]
	} else if !isRoot {
		operation.Mask <<= 6 // The owner's bits apply.
	}
	c.call(operation, func(result *history.Result) error {
		err := openAsUser(c.directory, getGuardedFile(key), userID)
		result.Values = []history.Value{operation.Mask}
		if errors.Is(err, unix.EACCES) {
			result.Values[0], err = history.NoValue, nil
		}
		return expectErrno(result, err, unix.ENOENT)
	})
}

// openAsUser opens and closes name, relative to directory. If the caller is root, the open has the rights of userID.
func openAsUser(directory, name string, userID int) error {
	parent, err := os.OpenFile(directory, unix.O_PATH, 0)
	if err != nil {
		return hideErrno(err)
	}
	defer parent.Close()
	open := func() error {
		descriptor, err := unix.Openat(int(parent.Fd()), name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return unix.Close(descriptor)
	}
	return os.NewSyscallError("openat", RunAsUser(userID, func() error { return retryInterrupted(open) }))
}

// RunAsUser calls run. If the process is root, the calls of run have the file system user and group ID userID.
func RunAsUser(userID int, run func() error) error {
	if isRoot {
		// These IDs belong to the thread, and Go starts no thread from a locked one.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer func() { _ = setFileSystemIDs(0, os.Getegid()) }() // Root may always return to its own IDs.
		if err := setFileSystemIDs(userID, userID); err != nil {
			return err
		}
	}
	return run()
}

func setFileSystemIDs(userID, groupID int) error {
	return errors.Join(unix.Setfsuid(userID), unix.Setfsgid(groupID))
}
