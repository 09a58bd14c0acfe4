package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// VolumePrefix starts a path from the root of the configured volume. Any other path is one of this host, and may lead into a mount.
const VolumePrefix = "kivo:"

// ConnectFunc is the type of Options.Connect. It is called for each directory that an operand names, so it should keep its clients.
type ConnectFunc func(ctx context.Context, location *mountapi.Location) (*client.Client, error)

var errNoVolume = errors.New("not in a Kivo mount; write " + VolumePrefix + "/PATH for a path from the root of the configured volume")

var errNoConnection = errors.New("cannot connect to the volume")

func isInVolume(opened directory) bool {
	local, isLocal := opened.(*localDirectory)
	return !isLocal || local.isInVolume
}

// openPath opens the directory at path, following symbolic links. It stays open until the run ends.
func (t *transfer) openPath(ctx context.Context, path string, isChanged bool) (opened directory, err error) {
	key := strconv.FormatBool(isChanged) + path
	if opened = t.opened[key]; opened != nil {
		return opened, nil
	}
	if strings.HasPrefix(path, VolumePrefix) {
		opened, err = t.openVolumePath(ctx, path)
	} else {
		opened, err = t.openHostPath(ctx, path, isChanged)
	}
	if err != nil {
		return nil, err
	}
	t.opened[key] = opened
	return opened, nil
}

func (t *transfer) newVolumeAccess(connection *client.Client) *volumeAccess {
	return &volumeAccess{inodes: connection.Inodes(), load: &t.load, user: t.User}
}

func (t *transfer) openVolumePath(ctx context.Context, path string) (*volumeDirectory, error) {
	connection, err := t.Connect(ctx, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoConnection, err)
	}
	found, err := connection.Resolve(ctx, "/"+strings.TrimPrefix(path, VolumePrefix))
	if err == nil && !found.IsDirectory() {
		err = syscall.ENOTDIR
	}
	if err != nil {
		return nil, displayPath(path).wrapError("open", selfName, err)
	}
	return t.newVolumeAccess(connection).openDirectory(path, found.Inode), nil
}

// openHostPath bypasses a mount if it can. The kernel has then checked the permission to search path.
func (t *transfer) openHostPath(ctx context.Context, path string, isChanged bool) (directory, error) {
	local, err := openLocalDirectory(nil, path, 0)
	if err != nil || !local.isInVolume || t.command == commandImport {
		return local, err
	}
	opened, isReadOnly, err := t.bypassMount(ctx, local, isChanged)
	if err != nil {
		if t.OnFallback != nil && ctx.Err() == nil {
			t.OnFallback(path, err)
		}
		return local, nil
	}
	if local.close(); isReadOnly && isChanged {
		return nil, local.wrapError("change", selfName, syscall.EROFS)
	}
	return opened, nil
}

// bypassMount opens local, which is in a mount, through a client of its own.
func (t *transfer) bypassMount(ctx context.Context, local *localDirectory, isChanged bool) (opened *volumeDirectory, isReadOnly bool, err error) {
	if isReadOnly, err = inspectMount(local); err != nil {
		return nil, false, err
	}
	// Any lock may guard this command. Only the mount's own session is fenced when that lock is lost.
	if isChanged && !isReadOnly {
		if err := mountapi.CheckUnlocked(local.getProcPath()); err != nil {
			return nil, false, err
		}
	}
	location, err := mountapi.GetLocation(local.getProcPath())
	if err != nil {
		return nil, false, err
	}
	connection, err := t.Connect(ctx, &location)
	if err != nil {
		return nil, false, err
	}
	// The path of the configuration may mean another file here than in the mount's namespace.
	if clusterID := connection.Inodes().ClusterID(); clusterID != location.ClusterID {
		return nil, false, fmt.Errorf("the configuration is of cluster %s, and the mount of cluster %s", clusterID, location.ClusterID)
	}
	// Programs expect to see the unsaved changes of their own mount. A mount that has lost a lock or refuses a lost file fails this, and is not bypassed.
	// One with a read-only certificate has no changes.
	if err := mountapi.CommitBuffered(local.getProcPath()); err != nil && (isChanged || !errors.Is(err, syscall.EROFS)) {
		return nil, false, err
	}
	opened = t.newVolumeAccess(connection).openDirectory(string(local.displayPath), location.Inode)
	opened.isRoot = local.isRoot
	opened.localAncestors, err = local.listAncestors(ctx)
	return opened, isReadOnly, err
}

// inspectMount fails unless a client sees below local what the kernel shows this process.
func inspectMount(local *localDirectory) (isReadOnly bool, _ error) {
	userMap, mapErr := os.ReadFile("/proc/self/uid_map")
	realPath, pathErr := os.Readlink(local.getProcPath())
	mounts, mountsErr := mountinfo.GetMounts(nil)
	if err := errors.Join(mapErr, pathErr, mountsErr); err != nil {
		return false, err
	}
	index := slices.IndexFunc(mounts, func(info *mountinfo.Info) bool { return uint64(info.ID) == local.mountID })
	if index < 0 {
		return false, errors.New("the mount is not in this mount namespace")
	}
	// A stacked file system, such as fuse-overlayfs, passes the location of its lower layer through.
	if fileSystemType := mounts[index].FSType; fileSystemType != supervisor.FileSystemType {
		return false, fmt.Errorf("the mount has file system type %s", fileSystemType)
	}
	options := strings.Split(mounts[index].Options+","+mounts[index].VFSOptions, ",")
	if slices.Contains(options, "idmapped") || !slices.Equal(strings.Fields(string(userMap)), []string{"0", "0", "4294967295"}) {
		return false, errors.New("user IDs are mapped")
	}
	// Another user's daemon could name a configuration of this user, and any inode.
	if !slices.Contains(options, "user_id=0") && !slices.Contains(options, "user_id="+strconv.Itoa(os.Geteuid())) {
		return false, errors.New("the mount belongs to another user")
	}
	for _, nested := range mounts {
		if nested.Parent == mounts[index].ID && strings.HasPrefix(nested.Mountpoint, strings.TrimSuffix(realPath, "/")+"/") {
			return false, fmt.Errorf("%s is mounted inside it", nested.Mountpoint)
		}
	}
	return slices.Contains(options, "ro"), nil
}
