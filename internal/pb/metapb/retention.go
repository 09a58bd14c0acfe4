package metapb

import "github.com/kivane/kivo/internal/volume"

// NewRetention returns the request to retain the lease on key, which is a listing or a subtree.
func NewRetention(key volume.Key, reason RetentionReason) *Retention {
	return &Retention{Root: uint64(key.Inode), IsRecursive: key.Kind == volume.KindSubtree, Reason: reason}
}

// GetKey returns the key whose lease is retained.
func (retention *Retention) GetKey() volume.Key {
	if retention.GetIsRecursive() {
		return volume.SubtreeKey(volume.InodeID(retention.Root))
	}
	return volume.ListingKey(volume.InodeID(retention.GetRoot()))
}
