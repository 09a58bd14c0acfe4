// Package linkrepair repairs the links across shards that a client has damaged by committing a part of a transaction.
//
// Each shard is consistent by itself, so a repair is another such part. It removes the entries that an inode does not account for,
// and gives an inode that lacks an entry a name in the root of its tenant. journal/tenants.md has the alternatives.
package linkrepair

import (
	"cmp"
	"slices"

	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/posix"
)

// plan is the repair of one inode.
type plan struct {
	surplusEntries []*fsckpb.RemoteEntry
	// missingCount is the number of links that the inode counts and no entry provides.
	missingCount int
	// staleParent is the inode's parent if that is in another shard and keeps no entry for it, and otherwise 0.
	staleParent uint64
}

// planRepair takes the inode's side, because a shard has verified that state and no entry's.
func planRepair(damage fsck.LinkDamage) plan {
	inode := damage.Expected
	planned := plan{missingCount: int(inode.GetRemoteLinkCount()), staleParent: inode.GetRemoteParent()}
	getRank := func(remote *fsckpb.RemoteEntry) int {
		if remote.Directory == inode.GetRemoteParent() {
			return 0
		}
		return 1
	}
	byRank := func(left, right *fsckpb.RemoteEntry) int { return cmp.Compare(getRank(left), getRank(right)) }
	for _, remote := range slices.SortedStableFunc(slices.Values(damage.Entries), byRank) {
		isInParent := getRank(remote) == 0
		isValid := planned.missingCount > 0 && !damage.IsOwnAncestor && remote.Entry.Type == inode.Type &&
			(remote.Tenant == 0 || remote.Tenant == inode.Tenant) && (isInParent || !posix.IsDirectory(inode.Type))
		if !isValid {
			planned.surplusEntries = append(planned.surplusEntries, remote)
		} else if planned.missingCount--; isInParent {
			planned.staleParent = 0
		}
	}
	return planned
}
