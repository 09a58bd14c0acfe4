package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// MaxNewFileSize is the largest content of a [NewFile], in bytes.
const MaxNewFileSize = volume.MaxChunkSize

// NewFile is a regular file with all that [InodeClient.CreateFiles] gives it.
type NewFile struct {
	Name string
	// Data must never be modified afterwards.
	Data []byte
	// Mode holds the permission bits. GID applies in a set-group-ID directory too.
	Mode, UID, GID         uint32
	AccessTime, ModifyTime time.Time
	Xattrs                 map[string][]byte
	// Replaces lets the file take the name from an existing one, as by rename.
	Replaces bool
}

// CreatedFile is the outcome for one [NewFile].
type CreatedFile struct {
	Inode Inode
	// Err is EEXIST if the name exists and is not replaced. It is EAGAIN if another client's operation on the name
	// is in progress, or if only [InodeClient.Rename] can decide a replacement, as for a file from another directory.
	Err error
}

// fileCreation is one file of CreateFiles on its way to the shard.
type fileCreation struct {
	batchItem
	inode Inode
	// upload is nil if the data travels in the operation. Otherwise it stores data for extent.
	upload *chunkclient.Upload
	data   []byte
	extent *metapb.Extent
}

// CreateFiles creates many small files in directory with few commits, for bulk loads. Each file
// appears whole or not at all, and is durable when the call returns. The outcomes are in the order of files.
func (inodes *InodeClient) CreateFiles(ctx context.Context, directory Inode, files []NewFile) []CreatedFile {
	outcomes := make([]CreatedFile, len(files))
	session, sessionErr := inodes.getWritableSession()
	writer := batchWriter{inodes: inodes, session: session, directory: volume.InodeID(directory)}
	creations := make([]fileCreation, len(files))
	for index := range files {
		creations[index].err = &outcomes[index].Err
		if outcomes[index].Err = sessionErr; sessionErr == nil {
			outcomes[index].Err = writer.startCreation(ctx, &files[index], &creations[index])
		}
	}
	for _, creation := range creations {
		if *creation.err == nil && creation.upload != nil {
			*creation.err = writer.waitForUpload(ctx, &creation)
		}
		if *creation.err == nil {
			writer.addItem(ctx, creation.batchItem)
		}
	}
	writer.commitItems(ctx)
	for index := range outcomes {
		if outcomes[index].Err = convertError(outcomes[index].Err); outcomes[index].Err == nil {
			outcomes[index].Inode = creations[index].inode
		}
	}
	return outcomes
}

// startCreation validates file, encodes its operations and starts its upload.
func (writer *batchWriter) startCreation(ctx context.Context, file *NewFile, creation *fileCreation) error {
	if len(file.Data) > MaxNewFileSize {
		return syscall.EFBIG
	}
	var xattrs []*metapb.Xattr
	for _, name := range slices.Sorted(maps.Keys(file.Xattrs)) {
		xattrs = append(xattrs, &metapb.Xattr{Name: []byte(name), Value: file.Xattrs[name]})
	}
	if errno := posix.CheckXattrs(xattrs); errno != 0 {
		return errno
	}
	name, err := writer.inodes.prepareName(Inode(writer.directory), file.Name)
	if err != nil {
		return err
	}
	inode, err := writer.session.NewInode(ctx, name.Directory.Shard())
	if err != nil {
		return err
	}
	write := &metapb.Write{
		Inode:  uint64(inode),
		Create: &metapb.Create{Directory: uint64(name.Directory), Name: []byte(file.Name), Mode: file.Mode, Uid: file.UID, IsExclusive: true},
		Attributes: &metapb.AttributeChange{
			Gid: new(file.GID), AccessTime: writebuffer.EncodeTime(file.AccessTime), ModifyTime: writebuffer.EncodeTime(file.ModifyTime),
		},
	}
	if size := len(file.Data); size > volume.MaxInlineSize {
		creation.data, creation.extent = file.Data, &metapb.Extent{Length: uint32(size)}
		write.Extents = []*metapb.Extent{creation.extent}
		writer.startUpload(ctx, inode, creation)
	} else if size > 0 {
		write.Extents = []*metapb.Extent{{Length: uint32(size), InlineData: file.Data}}
	}
	creation.changed, creation.inode = []volume.Key{getKey(name)}, Inode(inode)
	creation.operations = []*metapb.NamespaceOperation{{Kind: &metapb.NamespaceOperation_Write{Write: write}}}
	for _, xattr := range xattrs {
		change := &metapb.SetXattr{Inode: uint64(inode), Xattr: xattr}
		creation.operations = append(creation.operations, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_SetXattr{SetXattr: change}})
	}
	if file.Replaces {
		writer.addReplacement(txn.GetCaller(ctx), write, creation)
	}
	return nil
}

func (writer *batchWriter) startUpload(ctx context.Context, inode volume.InodeID, creation *fileCreation) {
	creation.upload = writer.inodes.chunks.Upload(ctx, writer.session.Token(), inode, creation.data, chunkclient.UploadOptions{})
	creation.extent.Chunk = creation.upload.Reference()
}

// waitForUpload repeats the upload while its stores are unavailable and the session lives.
func (writer *batchWriter) waitForUpload(ctx context.Context, creation *fileCreation) error {
	for {
		if err := creation.upload.Wait(ctx); !errors.Is(err, chunkclient.ErrUnavailable) || writer.session.Err() != nil {
			return err
		}
		writer.startUpload(ctx, volume.InodeID(creation.inode), creation)
	}
}

// addReplacement makes write create its file under a temporary name, which a rename or else the cleanup removes in the same log entry.
func (writer *batchWriter) addReplacement(caller *metapb.Caller, write *metapb.Write, creation *fileCreation) {
	target := &metapb.EntryStep{Name: write.Create.Name, Inode: write.Inode, Type: syscall.S_IFREG, ReplacesAnyLocalFile: true}
	write.Create.Name = fmt.Appendf(nil, ".kivo-batch-%x", write.Inode)
	newRemoval := func() *metapb.EntryStep {
		return &metapb.EntryStep{Name: write.Create.Name, ExpectedInode: write.Inode}
	}
	creation.operations = append(creation.operations, writer.newEntryOperation(caller, newRemoval(), target))
	creation.cleanup = writer.newEntryOperation(nil, newRemoval())
}
