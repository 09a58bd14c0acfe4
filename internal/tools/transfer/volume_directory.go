package transfer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/client/txn"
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

func (access *volumeAccess) openDirectory(path string, inode client.Inode) *volumeDirectory {
	return &volumeDirectory{displayPath: displayPath(path), volumeAccess: access, inode: inode, isRoot: inode == access.inodes.GetRoot()}
}

// volumeDirectory is accessed through a client.
type volumeDirectory struct {
	displayPath
	*volumeAccess
	inode client.Inode
	// path has the entries from the operand down to the directory.
	path   *txn.Path
	isRoot bool
	// localAncestors lead to the mount through which the directory was found, if any.
	localAncestors ancestry
}

func (d *volumeDirectory) getID() fileID     { return fileID{d.inodes.ClusterID(), d.inode} }
func (d *volumeDirectory) isMountRoot() bool { return d.isRoot }
func (d *volumeDirectory) close()            {}

func (d *volumeDirectory) newEntry(name string, description *client.Description) *entry {
	return &entry{Description: description, parent: d, name: name, id: fileID{d.inodes.ClusterID(), description.Inode}}
}

// checkPermissions returns the current permissions of the directory if there is a user, and fails unless they grant bits.
func (d *volumeDirectory) checkPermissions(ctx context.Context, bits uint32) (permissions client.Attributes, err error) {
	if d.user != nil {
		permissions, err = d.inodes.GetPermissions(ctx, d.inode)
	}
	return permissions, cmp.Or(err, d.checkAccess(&permissions, bits))
}

func (d *volumeDirectory) extendPath(child client.DirectoryEntry) *txn.Path {
	if child.Name == selfName {
		return d.path
	}
	return d.path.Extend(txn.Name{Directory: volume.InodeID(d.inode), Name: child.Name}, volume.InodeID(child.Inode))
}

// withPath returns a context whose changes commit only while the directory is where the run found it.
func (d *volumeDirectory) withPath(ctx context.Context) context.Context {
	return txn.WithPath(ctx, d.path)
}

// withChildPath is withPath for a change of child. A temporary file needs none, since its rename checks the path.
func (d *volumeDirectory) withChildPath(ctx context.Context, child *entry) context.Context {
	if child.isTemporary {
		return ctx
	}
	return txn.WithPath(ctx, d.extendPath(child.getDirectoryEntry()))
}

func (d *volumeDirectory) listAncestors(ctx context.Context) (ancestry, error) {
	inodes, err := d.inodes.ListAncestors(ctx, d.inode)
	found := ancestry{slices.Clone(d.localAncestors.ids), slices.Clone(d.localAncestors.boundaries)}
	found.addVolumeAncestors(d.inodes.ClusterID(), inodes)
	return found, d.wrapError("open", selfName, err)
}

func (d *volumeDirectory) isTenantRoot(ctx context.Context) (bool, error) {
	isRoot, err := d.inodes.IsTenantRoot(ctx, d.inode)
	return isRoot, d.wrapError("stat", selfName, err)
}

func (d *volumeDirectory) getChildID(ctx context.Context, name string) (fileID, error) {
	found, err := d.inodes.LookupPermissions(ctx, d.inode, name)
	return fileID{d.inodes.ClusterID(), found.Inode}, d.wrapError("stat", name, err)
}

func (d *volumeDirectory) listEntries(ctx context.Context, prefix string) (entries []client.DirectoryEntry, err error) {
	_, err = d.checkPermissions(ctx, posix.AccessRead)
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
	if _, err := d.checkPermissions(ctx, posix.AccessExecute); err != nil {
		return nil, err
	}
	if err := d.load.reads.Acquire(ctx, int64(len(names))); err != nil {
		return nil, err
	}
	defer d.load.reads.Release(int64(len(names)))
	return d.inodes.DescribeEntries(ctx, d.inode, names)
}

func (d *volumeDirectory) openDirectory(ctx context.Context, child client.DirectoryEntry) (directory, error) {
	if _, err := d.checkPermissions(ctx, posix.AccessExecute); err != nil && child.Name != selfName {
		return nil, d.wrapError("open", child.Name, err)
	}
	opened := d.volumeAccess.openDirectory(d.getPath(child.Name), child.Inode)
	opened.path = d.extendPath(child)
	return opened, nil
}

func (d *volumeDirectory) openFile(_ context.Context, file *entry) (fileReader, error) {
	return &volumeReader{inodes: d.inodes, file: file.Description}, d.wrapError("open", file.name, d.checkAccess(&file.Attributes, posix.AccessRead))
}

func (d *volumeDirectory) readLink(ctx context.Context, symlink *entry) (string, error) {
	target, err := d.inodes.ReadLink(ctx, symlink.Inode)
	return target, d.wrapError("read link", symlink.name, err)
}

// chooseGroup replaces anyID by the group that Linux gives a new inode in a directory with permissions.
func (d *volumeDirectory) chooseGroup(permissions *client.Attributes, group uint32) uint32 {
	switch {
	case group != anyID || d.user == nil:
		return group
	case permissions.Mode&syscall.S_ISGID != 0:
		return permissions.GID
	}
	return d.user.Groups[0]
}

func (d *volumeDirectory) createInode(ctx context.Context, name string, initial client.NewInode, symlinkTarget string) (*entry, error) {
	permissions, err := d.checkPermissions(ctx, posix.AccessExecute)
	if err != nil {
		return nil, d.wrapError("create", name, err)
	}
	var created client.Entry
	ctx, initial.GID = d.withPath(ctx), d.chooseGroup(&permissions, initial.GID)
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

// createFile uses createInode, because [client.InodeClient.Create] does not check the directory's path.
func (d *volumeDirectory) createFile(ctx context.Context, name string, initial client.NewInode) (fileWriter, *entry, error) {
	if _, err := d.checkPermissions(ctx, posix.AccessWrite|posix.AccessExecute); err != nil {
		return nil, nil, d.wrapError("create a file in", selfName, err)
	}
	file, err := d.createInode(ctx, name, initial, "")
	if err != nil {
		return nil, nil, err
	}
	file.isTemporary = true
	handle, _, err := d.inodes.Open(ctx, file.Inode, syscall.O_WRONLY)
	return volumeWriter{handle}, file, d.wrapError("create", name, err)
}

func (d *volumeDirectory) getShardLoad() *semaphore.Weighted {
	return d.load.shards[volume.InodeID(d.inode).Shard()]
}

// createFiles is [client.InodeClient.CreateFiles] for at most pageSize files. The entries have no attributes but their inode.
func (d *volumeDirectory) createFiles(ctx context.Context, files []client.NewFile) []lookupResult {
	results := make([]lookupResult, len(files))
	var outcomes []client.CreatedFile
	permissions, err := d.checkPermissions(ctx, posix.AccessWrite|posix.AccessExecute)
	for index := range files {
		files[index].GID = d.chooseGroup(&permissions, files[index].GID)
	}
	if err != nil {
		outcomes = slices.Repeat([]client.CreatedFile{{Err: err}}, len(files))
	} else {
		outcomes = d.inodes.CreateFiles(d.withPath(ctx), d.inode, files)
	}
	for index, outcome := range outcomes {
		description := &client.Description{Attributes: client.Attributes{Inode: outcome.Inode}}
		results[index] = lookupResult{d.newEntry(files[index].Name, description), d.wrapError("create", files[index].Name, outcome.Err)}
	}
	return results
}

func (d *volumeDirectory) link(ctx context.Context, file *entry, name string) error {
	_, err := d.inodes.Link(d.withPath(ctx), file.Inode, d.inode, name)
	return d.wrapError("link", name, err)
}

func (d *volumeDirectory) rename(ctx context.Context, oldName, newName string, flags client.RenameFlags) error {
	return d.wrapError("replace", newName, d.inodes.Rename(d.withPath(ctx), d.inode, oldName, d.inode, newName, flags))
}

func (d *volumeDirectory) exchange(ctx context.Context, firstName, secondName string) error {
	return d.wrapError("replace", secondName, d.inodes.Rename(d.withPath(ctx), d.inode, firstName, d.inode, secondName, client.RenameExchange))
}

func (d *volumeDirectory) unlinkFiles(ctx context.Context, files []client.DirectoryEntry) []error {
	if err := d.getShardLoad().Acquire(ctx, int64(len(files))); err != nil {
		return slices.Repeat([]error{err}, len(files))
	}
	defer d.getShardLoad().Release(int64(len(files)))
	failures := d.inodes.UnlinkFiles(d.withPath(ctx), d.inode, files)
	for index, err := range failures {
		failures[index] = d.wrapError("remove", files[index].Name, err)
	}
	return failures
}

func (d *volumeDirectory) removeTemporaryFile(ctx context.Context, name string) error {
	return d.inodes.Unlink(ctx, d.inode, name)
}

func (d *volumeDirectory) removeDirectory(ctx context.Context, name string) error {
	return d.wrapError("remove", name, d.inodes.RemoveDirectory(d.withPath(ctx), d.inode, name))
}

func (d *volumeDirectory) setAttributes(ctx context.Context, child *entry, change client.AttributeChange) error {
	_, err := d.inodes.SetAttributes(d.withChildPath(ctx, child), child.Inode, change)
	return d.wrapError("set attributes of", child.name, err)
}

func (d *volumeDirectory) setXattr(ctx context.Context, child *entry, name string, value []byte) error {
	return d.wrapError(fmt.Sprintf("set extended attribute %s of", name), child.name, d.inodes.SetXattr(d.withChildPath(ctx, child), child.Inode, name, value, 0))
}

func (d *volumeDirectory) removeXattr(ctx context.Context, child *entry, name string) error {
	return d.wrapError(fmt.Sprintf("remove extended attribute %s of", name), child.name, d.inodes.RemoveXattr(d.withChildPath(ctx, child), child.Inode, name))
}
