package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// grantFirstLease gives the client of a create the lease of its new file, if it has asked for that and has none yet.
// No other session may know the file yet. The create gives the proposer's region the right to it.
func (replica *Replica) grantFirstLease(current *call, now time.Time) {
	inode, holder := volume.InodeID(current.GetOperation().GetNamespace().GetWrite().GetInode()), current.attachment.holder
	if !current.NeedsFirstLease || current.hasFirstLease || current.attachment.isAbandoned() || inode == 0 ||
		!replica.hasLease(now) || len(replica.writeLeases.Find(inode)) > 0 {
		return
	}
	request := replica.newWriteRequest(current, volume.InodeKey(inode), lease.ModeExclusive, func(granted *metapb.WriteLease) {
		message := &metapb.FirstLease{Id: current.Id, WriteLease: granted, LeaseEpoch: holder.GetEpoch()}
		current.attachment.connection.Send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_FirstLease{FirstLease: message}})
	})
	replica.writeLeases.Add(request, replica.appliedIndex, now)
	current.hasFirstLease = true
}
