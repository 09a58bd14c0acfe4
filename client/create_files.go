package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// MaxNewFileSize is the largest content of a [NewFile], in bytes.
const MaxNewFileSize = volume.MaxChunkSize

// maxBatchSize is the encoded size at which a batch is closed. One more file always fits in the operation.
const maxBatchSize = volume.MaxOperationSize / 4

// NewFile is a regular file with all that [InodeClient.CreateFiles] gives it.
type NewFile struct {
	Name string
	// Data must never be modified afterwards.
	Data []byte
	// Mode holds the permission bits. GID applies in a set-group-ID directory too.
	Mode, UID, GID         uint32
	AccessTime, ModifyTime time.Time
	Xattrs                 map[string][]byte
}

// CreatedFile is the outcome for one [NewFile].
type CreatedFile struct {
	Inode Inode
	// Err is EEXIST if the name exists, and EAGAIN if another client's operation on the name is in progress.
	Err error
}

// fileCreation is one file of CreateFiles on its way to the shard.
type fileCreation struct {
	outcome    *CreatedFile
	key        volume.Key
	operations []*metapb.NamespaceOperation
	// upload is nil if the data travels in the operation.
	upload *chunkclient.Upload
}

// CreateFiles creates many small files in directory with few commits, for bulk loads. Each file
// appears whole or not at all, and is durable when the call returns. The outcomes are in the order of files.
func (inodes *InodeClient) CreateFiles(ctx context.Context, directory Inode, files []NewFile) []CreatedFile {
	outcomes := make([]CreatedFile, len(files))
	session, sessionErr := inodes.getWritableSession()
	creations := make([]fileCreation, len(files))
	for position := range files {
		creations[position].outcome = &outcomes[position]
		if outcomes[position].Err = sessionErr; sessionErr == nil {
			outcomes[position].Err = inodes.startCreation(ctx, session, directory, &files[position], &creations[position])
		}
	}
	var batch []fileCreation
	batchSize, operationCount := 0, 0
	for _, creation := range creations {
		if creation.outcome.Err == nil && creation.upload != nil {
			creation.outcome.Err = creation.upload.Wait(ctx)
		}
		if creation.outcome.Err != nil {
			continue
		}
		if batchSize >= maxBatchSize || operationCount+len(creation.operations) > posix.MaxBatchOperationCount {
			inodes.commitCreations(ctx, session, batch)
			batch, batchSize, operationCount = nil, 0, 0
		}
		batch, operationCount = append(batch, creation), operationCount+len(creation.operations)
		for _, operation := range creation.operations {
			batchSize += operation.SizeVT()
		}
	}
	if len(batch) > 0 {
		inodes.commitCreations(ctx, session, batch)
	}
	for position := range outcomes {
		if err := outcomes[position].Err; err != nil {
			outcomes[position] = CreatedFile{Err: convertError(err)}
		}
	}
	return outcomes
}

// startCreation validates file, encodes its operations and starts its upload.
func (inodes *InodeClient) startCreation(ctx context.Context, session *router.Session, directory Inode, file *NewFile, creation *fileCreation) error {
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
	name, err := inodes.commitName(ctx, directory, file.Name)
	if err != nil {
		return err
	}
	inode, err := session.NewInode(ctx, name.Directory.Shard())
	if err != nil {
		return err
	}
	write := &metapb.Write{
		Inode:  uint64(inode),
		Create: &metapb.Create{Directory: uint64(directory), Name: []byte(file.Name), Mode: file.Mode, Uid: file.UID, IsExclusive: true},
		Attributes: &metapb.AttributeChange{
			Gid: new(file.GID), AccessTime: writebuffer.EncodeTime(file.AccessTime), ModifyTime: writebuffer.EncodeTime(file.ModifyTime),
		},
	}
	if size := len(file.Data); size > volume.MaxInlineSize {
		creation.upload = inodes.chunks.Upload(ctx, session.Token(), inode, file.Data)
		write.Extents = []*metapb.Extent{{Length: uint32(size), Chunk: creation.upload.Reference()}}
	} else if size > 0 {
		write.Extents = []*metapb.Extent{{Length: uint32(size), InlineData: file.Data}}
	}
	creation.key, creation.outcome.Inode = getKey(name), Inode(inode)
	creation.operations = []*metapb.NamespaceOperation{{Kind: &metapb.NamespaceOperation_Write{Write: write}}}
	for _, xattr := range xattrs {
		change := &metapb.SetXattr{Inode: uint64(inode), Xattr: xattr}
		creation.operations = append(creation.operations, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_SetXattr{SetXattr: change}})
	}
	return nil
}

// commitCreations sends creations as one operation, and records their outcomes.
func (inodes *InodeClient) commitCreations(ctx context.Context, session *router.Session, creations []fileCreation) {
	directory := creations[0].key.Inode
	batch, keys := &metapb.Batch{}, []volume.Key{volume.InodeKey(directory)}
	for _, creation := range creations {
		batch.Operations, keys = append(batch.Operations, creation.operations...), append(keys, creation.key)
	}
	var results []*metapb.NamespaceResult
	err := runMutation(ctx, func(ctx context.Context) error {
		stamp := inodes.cache.NewStamp()
		operation := metapb.NewOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Batch{Batch: batch}})
		response, err := session.Execute(ctx, directory.Shard(), operation, func(reply router.Reply) { inodes.metadata.InstallResult(reply, stamp, keys...) })
		results = response.GetResult().GetNamespace().GetResults()
		return cmp.Or(err, response.GetResult().GetNamespace().GetError())
	})
	if err == nil && len(results) != len(batch.Operations) {
		err = fmt.Errorf("a batch of %d operations returned %d results: %w", len(batch.Operations), len(results), syscall.EIO)
	}
	for _, creation := range creations {
		if creation.outcome.Err = err; err != nil {
			continue
		}
		for _, result := range results[:len(creation.operations)] {
			creation.outcome.Err = cmp.Or(creation.outcome.Err, result.GetError())
		}
		results = results[len(creation.operations):]
	}
}
