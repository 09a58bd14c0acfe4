package namespace

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// PredictCreate returns the inode that write would create in the current state. It changes nothing.
// The result is nil if write would fail or be blocked, or does more than a create that is not exclusive.
func PredictCreate(ctx *Context, store kv.Writer, write *metapb.Write) *metapb.Attributes {
	if write.GetCreate() == nil || write.Create.IsExclusive || write.Fence == nil || write.Writer != nil || changesContent(write) {
		return nil
	}
	m := newMutation(ctx, store)
	if m.checkWriteFormat(write) != 0 {
		return nil
	}
	target, errno := m.findCreateTarget(write, &metapb.NamespaceResult{})
	if errno != 0 || target.directory == nil {
		return nil
	}
	if m.Tenant != 0 && target.file.Attributes.Tenant != uint64(m.Tenant) {
		return nil
	}
	changeAttributes(target.file.Attributes, write.Attributes)
	return target.file.Attributes
}

// ListCreateConflicts returns the keys of shard by which operation can fail, block or be undone by a create: each name that it adds or
// may lock while absent, and the listing of each directory that it removes or whose mode, owner or mtime it sets.
// An inode that store lacks may be a directory.
func ListCreateConflicts(store kv.Reader, shard volume.ShardID, operation *metapb.NamespaceOperation) []volume.Key {
	conflicts := createConflicts{store: store, shard: shard}
	conflicts.addOperation(operation)
	conflicts.addTransaction(operation.GetBatch().GetGuard())
	for _, nested := range operation.GetBatch().GetOperations() {
		conflicts.addOperation(nested)
	}
	return conflicts.keys
}

type createConflicts struct {
	store kv.Reader
	shard volume.ShardID
	keys  []volume.Key
	// createdInode is the file of the last create, on which the next operations of a batch may build.
	createdInode uint64
}

func (conflicts *createConflicts) addOperation(operation *metapb.NamespaceOperation) {
	write := operation.GetWrite()
	switch change := write.GetAttributes(); {
	case write.GetCreate() != nil:
		conflicts.createdInode = write.Inode
		conflicts.addName(write.Create.Directory, write.Create.Name)
	case change == nil || write.Fence.GetToken() != 0 || changesContent(write): // Only a regular file has leases and content.
	case change.Mode != nil || change.Uid != nil || change.Gid != nil || change.ModifyTime != nil:
		conflicts.addDirectory(write.Inode)
	}
	conflicts.addTransaction(operation.GetTransaction())
}

func (conflicts *createConflicts) addTransaction(transaction *metapb.Transaction) {
	steps := transaction.GetEntries()
	steps = steps[:min(len(steps), posix.MaxEntryStepCount)]
	for _, step := range steps {
		// Only a transaction with an ID leaves an intent or a reservation.
		if step.GetInode() != 0 && !posix.IsCheckOnly(step) || step.GetExpectedInode() == 0 && transaction.Id != nil {
			conflicts.addName(step.GetDirectory(), step.GetName())
		}
		isKept := func(other *metapb.EntryStep) bool { return other.GetInode() == step.GetExpectedInode() }
		if !step.GetReplacesAnyLocalFile() && !slices.ContainsFunc(steps, isKept) {
			conflicts.addDirectory(step.GetExpectedInode())
		}
	}
}

func (conflicts *createConflicts) isLocal(inode uint64) bool {
	return inode != 0 && volume.InodeID(inode).Shard() == conflicts.shard
}

func (conflicts *createConflicts) addName(directory uint64, name []byte) {
	if conflicts.isLocal(directory) {
		conflicts.keys = append(conflicts.keys, volume.NameKey(volume.InodeID(directory), string(name)))
	}
}

func (conflicts *createConflicts) addDirectory(inode uint64) {
	if !conflicts.isLocal(inode) || inode == conflicts.createdInode {
		return
	}
	if attributes, isFound := GetAttributes(conflicts.store, volume.InodeID(inode)); !isFound || posix.IsDirectory(attributes.Mode) {
		conflicts.keys = append(conflicts.keys, volume.ListingKey(volume.InodeID(inode)))
	}
}
