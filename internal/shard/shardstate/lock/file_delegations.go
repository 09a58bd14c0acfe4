package lock

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A directory in which several regions lock is not delegated, but each of its files can be, to any region.
// A file's delegation begins only while its directory is Undelegated, and takes precedence over a later one of that directory.
// So at most one replica grants the locks of a file.

// MaxFileDelegationCount bounds the delegated single files of one shard.
const MaxFileDelegationCount = 16 << 10

// IsDelegable reports whether operation, which may be nil, requests a kind of lock that a delegation covers.
func IsDelegable(operation *metapb.LockOperation) bool {
	return operation.GetKind() != metapb.LockKind_LOCK_KIND_MAPPING && len(operation.GetRequests()) > 0
}

// SelectScope returns the scope that governs the locks of file, which was created in directory.
func (delegations *Delegations) SelectScope(file, directory volume.InodeID) volume.InodeID {
	if status, _ := delegations.GetStatus(file); status != Undelegated {
		return file
	}
	return directory
}

// DelegateFile gives file to an active generation, unless it or its directory is delegated, or the table is full.
func (delegations *Delegations) DelegateFile(store kv.Writer, file, directory volume.InodeID, region volume.Region, generation, index uint64) {
	status, _ := delegations.GetStatus(delegations.SelectScope(file, directory))
	if status == Undelegated && delegations.fileCount < MaxFileDelegationCount {
		delegations.recordFileDelegation(store, file)
		delegations.save(store, file, &metapb.LockDelegation{Region: uint32(region), Generation: generation, Index: index, IsFile: true})
	}
}

// PruneFiles deletes the records of single files whose generation has expired and has no enrollment. No replica would yield them.
func (delegations *Delegations) PruneFiles(store kv.Writer) {
	for file, delegation := range delegations.byScope {
		if status, _ := delegations.GetStatus(file); delegation.IsFile && status == Undelegated {
			delegations.remove(store, file)
		}
	}
}
