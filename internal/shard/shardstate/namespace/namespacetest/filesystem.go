package namespacetest

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/volume"
)

// FileSystem implements fsmodel.FileSystem on a Client.
type FileSystem struct{ Client *Client }

func newName(directory uint64, name string) txn.Name {
	return txn.Name{Directory: volume.InodeID(directory), Name: name}
}

// WrapWrite returns write as an operation.
func WrapWrite(write *metapb.Write) *metapb.NamespaceOperation {
	return &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}}
}

// WrapConfirmation returns the operation that confirms an upload.
func WrapConfirmation(inode, sequence uint64) *metapb.NamespaceOperation {
	return &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_ConfirmUpload{ConfirmUpload: &metapb.ConfirmUpload{Inode: inode, Sequence: sequence}}}
}

// Create implements fsmodel.FileSystem. It puts a directory in a random shard.
func (fs FileSystem) Create(directory uint64, name string, mode, gid uint32, target string) (uint64, error) {
	ctx, client, shard := context.Background(), fs.Client, volume.InodeID(directory).Shard()
	switch mode & syscall.S_IFMT {
	case syscall.S_IFREG:
		inode, _ := client.NewInode(ctx, shard)
		create := &metapb.Create{Directory: directory, Name: []byte(name), Mode: mode, Gid: gid, IsExclusive: true}
		result, err := client.Execute(shard, WrapWrite(&metapb.Write{Inode: uint64(inode), Create: create}))
		return result.GetInode(), err
	case syscall.S_IFDIR:
		shard = volume.ShardID(client.drawNumber(len(client.volume.shards)))
	}
	attributes, err := client.Coordinator.Create(ctx, newName(directory, name), txn.NewInode{Mode: mode, GID: gid, SymlinkTarget: target, Shard: &shard})
	return attributes.GetInode(), err
}

// Link implements fsmodel.FileSystem.
func (fs FileSystem) Link(inode uint64, fileType uint32, directory uint64, name string) error {
	_, err := fs.Client.Coordinator.Link(context.Background(), volume.InodeID(inode), fileType, newName(directory, name))
	return err
}

// Unlink implements fsmodel.FileSystem.
func (fs FileSystem) Unlink(directory uint64, name string) error {
	_, err := fs.Client.Coordinator.Unlink(context.Background(), newName(directory, name))
	return err
}

// RemoveDirectory implements fsmodel.FileSystem.
func (fs FileSystem) RemoveDirectory(directory uint64, name string) error {
	_, err := fs.Client.Coordinator.Rmdir(context.Background(), newName(directory, name))
	return err
}

// Rename implements fsmodel.FileSystem.
func (fs FileSystem) Rename(fromDirectory uint64, fromName string, toDirectory uint64, toName string, flags uint32) error {
	_, err := fs.Client.Coordinator.Rename(context.Background(), newName(fromDirectory, fromName), newName(toDirectory, toName), flags)
	return err
}

// NewWrites returns the fewest Writes that apply edits. It stores large data in chunks, and marks them unconfirmed.
func (client *Client) NewWrites(inode uint64, edits []fsmodel.Edit) []*metapb.Write {
	var writes []*metapb.Write
	for _, edit := range edits {
		if len(writes) == 0 || edit.Kind == fsmodel.EditTruncate || (edit.Kind == fsmodel.EditWrite && len(writes[len(writes)-1].Appends) > 0) {
			writes = append(writes, &metapb.Write{Inode: inode})
		}
		write := writes[len(writes)-1]
		extent := &metapb.Extent{Offset: edit.Offset, Length: uint32(len(edit.Data)), InlineData: edit.Data}
		if len(edit.Data) > volume.MaxInlineSize {
			extent.InlineData = nil
			extent.Chunk, _ = client.volume.UploadChunk(context.Background(), client.session, client.nextCounter(), volume.InodeID(inode), edit.Data)
			write.UnconfirmedChunks = append(write.UnconfirmedChunks, extent.Chunk)
		}
		switch edit.Kind {
		case fsmodel.EditTruncate:
			write.TruncateSize = &edit.Offset
		case fsmodel.EditWrite:
			write.Extents = append(write.Extents, extent)
		case fsmodel.EditAppend:
			write.Appends = append(write.Appends, extent)
		}
	}
	return writes
}

// ApplyChain applies writes, each with the one before as its predecessor, and returns the last one's sequence.
func (client *Client) ApplyChain(writes []*metapb.Write) (sequence uint64, err error) {
	ctx := namespace.Context{Shard: volume.InodeID(writes[0].Inode).Shard(), Session: client.session}
	for _, write := range writes {
		ctx.Sequence = client.nextCounter()
		if ctx.Predecessor, err = client.apply(ctx, WrapWrite(write)); err != nil {
			return 0, err
		}
		if ctx.Predecessor.Errno != 0 {
			return 0, syscall.Errno(ctx.Predecessor.Errno)
		}
	}
	return ctx.Sequence, nil
}

// Edit implements fsmodel.FileSystem. It needs maintenance, because it sometimes
// omits the confirmation, and sometimes adds edits whose chunk it loses.
func (fs FileSystem) Edit(inode uint64, edits []fsmodel.Edit) error {
	client := fs.Client
	writes, variant := client.NewWrites(inode, edits), client.drawNumber(4)
	if variant == 0 {
		offset := uint64(client.drawNumber(5000))
		lost := client.NewWrites(inode, append([]fsmodel.Edit{
			{Kind: fsmodel.EditTruncate, Offset: offset}, {Kind: fsmodel.EditWrite, Offset: offset / 2, Data: make([]byte, 2*volume.MaxInlineSize)},
		}, edits...))
		if err := client.volume.DeleteChunks(context.Background(), lost[0].UnconfirmedChunks[:1]); err != nil {
			return err
		}
		writes = append(writes, lost...)
	}
	sequence, err := client.ApplyChain(writes)
	for offset := uint64(0); err == nil && variant > 1 && offset < uint64(len(writes)); offset++ {
		_, err = client.Execute(volume.InodeID(inode).Shard(), WrapConfirmation(inode, sequence-offset))
	}
	return err
}

// SetPermissions implements fsmodel.FileSystem.
func (fs FileSystem) SetPermissions(inode uint64, permissions uint32) error {
	_, err := fs.Client.ApplyChain([]*metapb.Write{{Inode: inode, Attributes: &metapb.AttributeChange{Mode: &permissions}}})
	return err
}

func (fs FileSystem) changeXattr(request *metapb.SetXattr) error {
	_, err := fs.Client.Execute(volume.InodeID(request.Inode).Shard(), &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_SetXattr{SetXattr: request}})
	return err
}

// SetXattr implements fsmodel.FileSystem.
func (fs FileSystem) SetXattr(inode uint64, name, value string) error {
	return fs.changeXattr(&metapb.SetXattr{Inode: inode, Xattr: &metapb.Xattr{Name: []byte(name), Value: []byte(value)}})
}

// RemoveXattr implements fsmodel.FileSystem.
func (fs FileSystem) RemoveXattr(inode uint64, name string) error {
	return fs.changeXattr(&metapb.SetXattr{Inode: inode, Xattr: &metapb.Xattr{Name: []byte(name)}, IsRemoval: true})
}

// Lookup implements fsmodel.FileSystem.
func (fs FileSystem) Lookup(directory uint64, name string) (uint64, error) {
	entry, err := fs.Client.Lookup(context.Background(), newName(directory, name))
	return entry.GetInode(), err
}

// Describe implements fsmodel.FileSystem. It reads in small pages.
func (fs FileSystem) Describe(inodeNumber uint64) (fsmodel.Description, error) {
	inode := volume.InodeID(inodeNumber)
	store, err := fs.Client.waitForKeys(context.Background(), volume.InodeKey(inode), volume.ListingKey(inode))
	if err != nil {
		return fsmodel.Description{}, err
	}
	return fs.Client.volume.describeInode(store, inode, func(entry *metapb.DirectoryEntry) {
		fs.Client.remember(newName(inodeNumber, string(entry.Name)), entry)
	})
}

// describeInode passes each entry of a directory to visit.
func (v *Volume) describeInode(store kv.Reader, inode volume.InodeID, visit func(*metapb.DirectoryEntry)) (_ fsmodel.Description, err error) {
	attributes, isFound := namespace.GetAttributes(store, inode)
	if !isFound {
		return fsmodel.Description{}, syscall.ESTALE
	}
	description := fsmodel.Description{
		Mode: attributes.Mode, GID: attributes.Gid, LinkCount: attributes.LinkCount, Content: attributes.SymlinkTarget,
		Xattrs: map[string]string{}, Entries: map[string]uint64{},
	}
	xattrs, _ := namespace.GetXattrs(store, inode)
	for _, xattr := range xattrs {
		description.Xattrs[string(xattr.Name)] = string(xattr.Value)
	}
	for afterName, isEnd := "", attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR; !isEnd; {
		var entries []*metapb.DirectoryEntry
		entries, isEnd, _ = namespace.ReadDirectory(store, inode, afterName, 2)
		for _, entry := range entries {
			afterName = string(entry.Name)
			description.Entries[afterName] = entry.Inode
			visit(entry)
		}
	}
	if attributes.Mode&syscall.S_IFMT == syscall.S_IFREG {
		description.Content, err = v.readContent(store, attributes)
	}
	return description, err
}

func (v *Volume) readContent(store kv.Reader, attributes *metapb.Attributes) ([]byte, error) {
	content := make([]byte, attributes.Size)
	for offset := uint64(0); offset < attributes.Size; {
		var extents []*metapb.Extent
		extents, offset, _ = namespace.GetExtents(store, volume.InodeID(attributes.Inode), offset, 50, volume.MaxInlineSize)
		for _, extent := range extents {
			data := extent.InlineData
			if extent.Chunk != nil {
				var err error
				if data, err = v.ReadChunk(context.Background(), extent.Chunk, extent.ChunkOffset, extent.Length); err != nil {
					return nil, err
				}
			}
			copy(content[extent.Offset:extent.Offset+uint64(extent.Length)], data)
		}
	}
	return content, nil
}
