package shard

import (
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// observeSoleWriter recalls the lease of a sole writer that has blocked the entry, whose own lease may have expired before that one was
// granted. When a writer withdraws, the operations that it has blocked are due.
func (replica *Replica) observeSoleWriter(entry *appliedEntry) {
	if entry.ExcludedInode != 0 {
		for _, held := range replica.writeLeases.Find(entry.ExcludedInode) {
			if held.Token == namespace.GetSoleWriter(replica.store, entry.ExcludedInode).GetToken() {
				replica.writeLeases.RecallLease(held, entry.now)
			}
		}
	}
	if write := entry.GetOperation().GetNamespace().GetWrite(); write.GetWriter().GetDeregisters() && replica.blocked.excludedInodes[volume.InodeID(write.Inode)] {
		replica.blocked.isCheckDue = true
	}
}
