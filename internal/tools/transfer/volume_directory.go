package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// volumeAccess is what the directories of one volume share.
type volumeAccess struct {
	inodes *client.InodeClient
	load   *volumeLoad
	// user is Options.User. The shards check its changes, and this package what the kernel alone checks in a mount: searches, reads and creates.
	user *client.Caller
}

func (access *volumeAccess) checkAccess(inode *client.Attributes, bits uint32) error {
	user := access.user
	if user == nil || posix.HasAccess(&metapb.Attributes{Mode: inode.Mode, Uid: inode.UID}, user.UID, slices.Contains(user.Groups, inode.GID), bits) {
		return nil
	}
	return syscall.EACCES
}

func (access *volumeAccess) openDirectory(ctx context.Context, path string, inode client.Inode) (_ *volumeDirectory, err error) {
	opened := &volumeDirectory{displayPath: displayPath(path), volumeAccess: access, inode: inode, isRoot: inode == client.RootInode}
	if access.user != nil {
		opened.permissions, err = access.inodes.GetPermissions(ctx, inode)
	}
	return opened, opened.wrapError("open", selfName, err)
}

// volumeDirectory is accessed through a client.
type volumeDirectory struct {
	displayPath
	*volumeAccess
	inode client.Inode
	// permissions are those at the open. They are set only if there is a user.
	permissions client.Attributes
	isRoot      bool
	// localAncestors lead to the mount through which the directory was found, if any.
	localAncestors []fileID
}

func (d *volumeDirectory) getID() fileID     { return fileID{d.inodes.ClusterID(), d.inode} }
func (d *volumeDirectory) isMountRoot() bool { return d.isRoot }
func (d *volumeDirectory) close()            {}

func (d *volumeDirectory) newEntry(name string, description *client.Description) *entry {
	return &entry{Description: description, parent: d, name: name, id: fileID{d.inodes.ClusterID(), description.Inode}}
}

// visitAncestors calls visit for the directory and each one above it, until that fails.
func (d *volumeDirectory) visitAncestors(ctx context.Context, visit func(*client.Attributes) error) error {
	inode := d.inode
	for range posix.MaxDirectoryDepth {
		attributes, err := d.inodes.GetPermissions(ctx, inode)
		if err == nil {
			err = visit(&attributes)
		}
		if err != nil || inode == client.RootInode {
			return d.wrapError("open", selfName, err)
		}
		inode = attributes.Parent
	}
	return d.wrapError("open", selfName, syscall.ELOOP)
}

func (d *volumeDirectory) listAncestors(ctx context.Context) ([]fileID, error) {
	ancestors := slices.Clone(d.localAncestors)
	err := d.visitAncestors(ctx, func(ancestor *client.Attributes) error {
		ancestors = append(ancestors, fileID{d.inodes.ClusterID(), ancestor.Inode})
		return nil
	})
	return ancestors, err
}

func (d *volumeDirectory) listEntries(ctx context.Context, prefix string) (entries []client.DirectoryEntry, err error) {
	err = d.checkAccess(&d.permissions, posix.AccessRead)
	listing := d.inodes.OpenDirectory(d.inode)
	for lastName, isEnd := prefix, false; err == nil && !isEnd; {
		var page []client.DirectoryEntry
		page, isEnd, err = listing.ReadAfter(ctx, lastName, false)
		for _, child := range page {
			if lastName = child.Name; !strings.HasPrefix(lastName, prefix) {
				return entries, nil
			}
			entries = append(entries, child)
		}
	}
	return entries, d.wrapError("list", selfName, err)
}

func (d *volumeDirectory) describeEntries(ctx context.Context, names []string) []lookupResult {
	results := make([]lookupResult, len(names))
	descriptions, err := d.readDescriptions(ctx, names)
	for index, name := range names {
		if err != nil {
			results[index].err = d.wrapError("stat", name, err)
		} else if descriptions[index] != nil {
			results[index].entry = d.newEntry(name, descriptions[index])
		}
	}
	return results
}

// readDescriptions accepts selfName only by itself.
func (d *volumeDirectory) readDescriptions(ctx context.Context, names []string) ([]*client.Description, error) {
	if slices.Equal(names, []string{selfName}) {
		description, err := d.inodes.Describe(ctx, d.inode)
		return []*client.Description{description}, err
	}
	if err := d.checkAccess(&d.permissions, posix.AccessExecute); err != nil {
		return nil, err
	}
	if err := d.load.reads.Acquire(ctx, int64(len(names))); err != nil {
		return nil, err
	}
	defer d.load.reads.Release(int64(len(names)))
	return d.inodes.DescribeEntries(ctx, d.inode, names)
}

func (d *volumeDirectory) openDirectory(ctx context.Context, child client.DirectoryEntry) (directory, error) {
	if err := d.checkAccess(&d.permissions, posix.AccessExecute); err != nil && child.Name != selfName {
		return nil, d.wrapError("open", child.Name, err)
	}
	opened, err := d.volumeAccess.openDirectory(ctx, d.getPath(child.Name), child.Inode)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (d *volumeDirectory) openFile(_ context.Context, file *entry) (fileReader, error) {
	return &volumeReader{inodes: d.inodes, file: file.Description}, d.wrapError("open", file.name, d.checkAccess(&file.Attributes, posix.AccessRead))
}

func (d *volumeDirectory) readLink(ctx context.Context, symlink *entry) (string, error) {
	target, err := d.inodes.ReadLink(ctx, symlink.Inode)
	return target, d.wrapError("read link", symlink.name, err)
}

// chooseGroup replaces anyID by the group that Linux gives a new inode.
func (d *volumeDirectory) chooseGroup(group uint32) uint32 {
	switch {
	case group != anyID || d.user == nil:
		return group
	case d.permissions.Mode&syscall.S_ISGID != 0:
		return d.permissions.GID
	}
	return d.user.Groups[0]
}

func (d *volumeDirectory) createInode(ctx context.Context, name string, initial client.NewInode, symlinkTarget string) (_ *entry, err error) {
	var created client.Entry
	initial.GID = d.chooseGroup(initial.GID)
	switch fileType := initial.Mode & syscall.S_IFMT; {
	case fileType == syscall.S_IFDIR:
		created, err = d.inodes.MakeDirectory(ctx, d.inode, name, initial)
	case fileType == syscall.S_IFLNK:
		created, err = d.inodes.Symlink(ctx, d.inode, name, symlinkTarget, initial)
	case d.user != nil && (fileType == syscall.S_IFCHR || fileType == syscall.S_IFBLK):
		err = syscall.EPERM
	default:
		created, err = d.inodes.MakeNode(ctx, d.inode, name, initial)
	}
	return d.newEntry(name, &client.Description{Attributes: created.Attributes}), d.wrapError("create", name, err)
}

func (d *volumeDirectory) createFile(ctx context.Context, name string, initial client.NewInode) (fileWriter, *entry, error) {
	if err := d.checkAccess(&d.permissions, posix.AccessWrite|posix.AccessExecute); err != nil {
		return nil, nil, d.wrapError("create a file in", selfName, err)
	}
	initial.GID = d.chooseGroup(initial.GID)
	handle, created, err := d.inodes.Create(ctx, d.inode, name, syscall.O_WRONLY, initial)
	return volumeWriter{handle}, d.newEntry(name, &client.Description{Attributes: created.Attributes}), d.wrapError("create", name, err)
}

func (d *volumeDirectory) getShardLoad() *semaphore.Weighted {
	return d.load.shards[volume.InodeID(d.inode).Shard()]
}

// createFiles is [client.InodeClient.CreateFiles] for at most pageSize files. The entries have no attributes but their inode.
func (d *volumeDirectory) createFiles(ctx context.Context, files []client.NewFile) []lookupResult {
	results := make([]lookupResult, len(files))
	var outcomes []client.CreatedFile
	for index := range files {
		files[index].GID = d.chooseGroup(files[index].GID)
	}
	if err := d.checkAccess(&d.permissions, posix.AccessWrite|posix.AccessExecute); err != nil {
		outcomes = slices.Repeat([]client.CreatedFile{{Err: err}}, len(files))
	} else {
		outcomes = d.inodes.CreateFiles(ctx, d.inode, files)
	}
	for index, outcome := range outcomes {
		description := &client.Description{Attributes: client.Attributes{Inode: outcome.Inode}}
		results[index] = lookupResult{d.newEntry(files[index].Name, description), d.wrapError("create", files[index].Name, outcome.Err)}
	}
	return results
}

func (d *volumeDirectory) link(ctx context.Context, file *entry, name string) error {
	_, err := d.inodes.Link(ctx, file.Inode, d.inode, name)
	return d.wrapError("link", name, err)
}

func (d *volumeDirectory) rename(ctx context.Context, oldName, newName string) error {
	return d.wrapError("replace", newName, d.inodes.Rename(ctx, d.inode, oldName, d.inode, newName, 0))
}

func (d *volumeDirectory) unlinkFiles(ctx context.Context, files []client.DirectoryEntry) []error {
	if err := d.getShardLoad().Acquire(ctx, int64(len(files))); err != nil {
		return slices.Repeat([]error{err}, len(files))
	}
	defer d.getShardLoad().Release(int64(len(files)))
	failures := d.inodes.UnlinkFiles(ctx, d.inode, files)
	for index, err := range failures {
		failures[index] = d.wrapError("remove", files[index].Name, err)
	}
	return failures
}

func (d *volumeDirectory) removeDirectory(ctx context.Context, name string) error {
	return d.wrapError("remove", name, d.inodes.RemoveDirectory(ctx, d.inode, name))
}

func (d *volumeDirectory) setAttributes(ctx context.Context, child *entry, change client.AttributeChange) error {
	_, err := d.inodes.SetAttributes(ctx, child.Inode, change)
	return d.wrapError("set attributes of", child.name, err)
}

func (d *volumeDirectory) setXattr(ctx context.Context, child *entry, name string, value []byte) error {
	return d.wrapError(fmt.Sprintf("set extended attribute %s of", name), child.name, d.inodes.SetXattr(ctx, child.Inode, name, value, 0))
}

func (d *volumeDirectory) removeXattr(ctx context.Context, child *entry, name string) error {
	return d.wrapError(fmt.Sprintf("remove extended attribute %s of", name), child.name, d.inodes.RemoveXattr(ctx, child.Inode, name))
}
