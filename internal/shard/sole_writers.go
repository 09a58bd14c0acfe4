package shard

import "github.com/kivane/kivo/internal/shard/shardstate/namespace"

// observeSoleWriter recalls the lease of a sole writer that has blocked the entry, whose own lease may have expired before that one was
// granted. When a writer withdraws, it repeats the blocked operations.
func (replica *Replica) observeSoleWriter(entry *appliedEntry) {
	if entry.ExcludedInode != 0 {
		for _, held := range replica.writeLeases.Find(entry.ExcludedInode) {
			if held.Token == namespace.GetSoleWriterToken(replica.store, entry.ExcludedInode) {
				replica.writeLeases.RecallLease(held, entry.now)
			}
		}
	}
	if entry.GetOperation().GetNamespace().GetWrite().GetWriter().GetDeregisters() {
		replica.expediteBlockedOperations()
	}
}
