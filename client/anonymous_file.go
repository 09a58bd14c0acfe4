package client

import (
	"context"
	"fmt"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// CreateAnonymous creates a regular file without a name and opens it for writing, as O_TMPFILE does in directory.
// Unless [InodeClient.LinkAnonymous] names it while the handle is open, it is collected, also after a crash of this client.
func (inodes *InodeClient) CreateAnonymous(ctx context.Context, directory Inode, initial NewInode) (*Handle, Attributes, error) {
	session, err := inodes.getWritableSession()
	if err != nil {
		return nil, Attributes{}, convertError(err)
	}
	inode, err := session.NewInode(ctx, volume.InodeID(directory).Shard())
	if err != nil {
		return nil, Attributes{}, convertError(err)
	}
	defer inodes.Retain(Inode(inode))()
	// One log entry creates and removes the name, so no client sees it.
	name, err := inodes.prepareName(directory, fmt.Sprintf(batchNameFormat, uint64(inode)))
	if err != nil {
		return nil, Attributes{}, err
	}
	write := &metapb.Write{Inode: uint64(inode), Create: &metapb.Create{
		Directory: uint64(directory), Name: []byte(name.Name), Mode: initial.Mode & permissionBits, Uid: initial.UID, Gid: initial.GID, IsExclusive: true,
	}}
	removal := &metapb.Transaction{
		Entries: []*metapb.EntryStep{{Directory: uint64(directory), Name: []byte(name.Name), ExpectedInode: uint64(inode)}}, AllowsRelink: true,
	}
	operations := []*metapb.NamespaceOperation{
		{Kind: &metapb.NamespaceOperation_Write{Write: write}}, {Kind: &metapb.NamespaceOperation_Transaction{Transaction: removal}},
	}
	if err := runMutation(ctx, func(ctx context.Context) error {
		return inodes.executeWhenUnblocked(ctx, name.Directory, operations, getKey(name))
	}); err != nil {
		return nil, Attributes{}, err
	}
	return inodes.Open(ctx, Inode(inode), syscall.O_WRONLY)
}

// LinkAnonymous gives a file of [InodeClient.CreateAnonymous] its name, after making its buffered changes durable.
// It replaces an existing non-directory, as [InodeClient.Rename] does.
func (inodes *InodeClient) LinkAnonymous(ctx context.Context, file *Handle, directory Inode, name string) error {
	target, err := inodes.prepareName(directory, name)
	if err != nil {
		return err
	}
	inodes.commitBeforeRemoving(ctx, target)
	return runMutation(ctx, func(ctx context.Context) error {
		return inodes.transactions.LinkReplacing(ctx, volume.InodeID(file.Inode()), target)
	})
}
