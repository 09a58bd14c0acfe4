package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// ListRefusalKeys returns the keys of shard, beyond those of PredictKeys, whose values may have made operation or a part of it fail.
// The error reveals their changes, so its answer must wait for their release. store must be in the state after operation.
func ListRefusalKeys(store kv.Reader, shard volume.ShardID, operation *metapb.NamespaceOperation, result *metapb.NamespaceResult) (keys []volume.Key) {
	for index, nestedResult := range result.GetResults() {
		keys = append(keys, ListRefusalKeys(store, shard, operation.GetBatch().GetOperations()[index], nestedResult)...)
	}
	if result.GetErrno() == 0 {
		return keys
	}
	isLocal := func(inode uint64) bool { return inode != 0 && volume.InodeID(inode).Shard() == shard }
	addInode := func(inode uint64) {
		if isLocal(inode) {
			keys = append(keys, volume.InodeKey(volume.InodeID(inode)))
		}
	}
	// The inode key of a directory covers its existence, mode, owner, label and parent.
	addInode(operation.GetWrite().GetCreate().GetDirectory())
	if result.Errno == uint32(syscall.EACCES) {
		// A create that binds checks the mode of the existing file.
		for _, observed := range result.Entries {
			addInode(observed.GetEntry().GetInode())
		}
	}
	for _, transaction := range []*metapb.Transaction{operation.GetTransaction(), operation.GetBatch().GetGuard()} {
		for _, step := range transaction.GetEntries() {
			if addInode(step.GetDirectory()); step.GetReplacesAnyLocalFile() && isLocal(step.Directory) {
				addInode(loadEntry(store, volume.InodeID(step.Directory), string(step.Name)).Inode)
			}
		}
		for _, check := range transaction.GetPathChecks() {
			if addInode(check.GetDirectory()); isLocal(check.GetDirectory()) && !isAncestryCheck(check) {
				keys = append(keys, volume.NameKey(volume.InodeID(check.Directory), string(check.Name)))
			}
		}
		for _, check := range transaction.GetParentChecks() {
			addInode(check.GetDirectory())
		}
	}
	return keys
}
