package shard

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// The probes read the records that a request or an entry will probably need, and have no effect. They suit kv.Cache.StartFetch.
// The replica must have state.

// IsPointRead reports whether request reads one name or inode. Such a request is not ordered with the client's others.
func IsPointRead(request *metapb.Request) bool {
	return request.GetLookup() != nil || request.GetGetInode() != nil
}

// ProbeRead reads the records of request, for which IsPointRead holds.
func (replica *Replica) ProbeRead(request *metapb.Request) {
	inode := volume.InodeID(request.GetGetInode().GetInode())
	if lookup := request.GetLookup(); lookup != nil {
		inode = replica.probeName(volume.NameKey(volume.InodeID(lookup.Directory), string(lookup.Name)))
	}
	if inode != 0 && inode.Shard() == replica.id {
		replica.probeInode(inode)
		namespace.ProbeContent(replica.store, inode)
	}
}

// ProbeEntries reads the records that the namespace operations of batch name.
func (replica *Replica) ProbeEntries(batch Committed) {
	for position := range batch.decoded {
		entry := &batch.decoded[position]
		operation := entry.GetOperation().GetNamespace()
		if operation.GetBatch() != nil {
			continue // An import adds names to a few new directories.
		}
		// Apply proves a new inode absent without a read.
		newInode := operation.GetTransaction().GetNewInode().GetInode()
		if write := operation.GetWrite(); write.GetCreate() != nil {
			newInode = write.Inode
		}
		entry.shard = replica.id
		for _, key := range entry.getPredictedKeys() {
			if key.Kind == volume.KindName {
				replica.probeName(key)
			} else if key.Inode != volume.InodeID(newInode) {
				replica.probeInode(key.Inode)
			}
		}
	}
}

// probeName returns the inode of the name, or 0.
func (replica *Replica) probeName(key volume.Key) volume.InodeID {
	replica.probeInode(key.Inode)
	entry, _ := namespace.Lookup(replica.store, key.Inode, key.Name)
	return volume.InodeID(entry.GetInode())
}

func (replica *Replica) probeInode(inode volume.InodeID) {
	namespace.GetAttributes(replica.store, inode)
	replica.state.GetChain(replica.store, inode)
}
