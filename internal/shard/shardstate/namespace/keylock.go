package namespace

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// claim is a key that an operation depends on. An intent holds its claims as
// locks until it is resolved, and an unconfirmed upload holds its inode key.
//
//	entry change          name exclusive, listing shared
//	link count or parent  inode exclusive
//	mkdir, rmdir          also the new or removed directory's listing, exclusive
//	directory move        also its subtree, exclusive
//	parent check          subtree shared
//	ancestry check        getAncestryKey shared
type claim struct {
	key      volume.Key
	isShared bool
	// isChanged is false if the operation only checks the key. Such a lock blocks no read.
	isChanged bool
}

// renameClaimCount covers two names, their listings and a file.
const renameClaimCount = 5

func (current claim) encode() *metapb.KeyClaim {
	return &metapb.KeyClaim{Inode: uint64(current.key.Inode), Kind: uint32(current.key.Kind), Name: []byte(current.key.Name), IsChanged: current.isChanged}
}

func decodeClaims(encoded []*metapb.KeyClaim) []claim {
	claims := make([]claim, len(encoded))
	for position, stored := range encoded {
		key := volume.Key{Inode: volume.InodeID(stored.Inode), Kind: volume.KeyKind(stored.Kind), Name: string(stored.Name)}
		claims[position] = claim{key: key, isShared: stored.IsShared, isChanged: stored.IsChanged}
	}
	return claims
}

func newExclusiveClaim(key volume.Key) claim { return claim{key: key, isChanged: true} }

// newEntryClaims returns the claims of checking, and perhaps changing, one name.
func newEntryClaims(directory volume.InodeID, name string, isChanged bool) []claim {
	return []claim{
		{key: volume.NameKey(directory, name), isShared: !isChanged, isChanged: isChanged},
		{key: volume.ListingKey(directory), isShared: true, isChanged: isChanged},
	}
}

// loadHolders returns a slice that the caller must not modify.
func loadHolders(store kv.Reader, key volume.Key) []*metapb.KeyHolder {
	return slices.Clip(kv.Load[metapb.KeyLock](store, makeLockKey(key)).GetHolders())
}

// HasBlockedKeys reports whether IsBlocked is true of any key.
func HasBlockedKeys(store kv.Reader) bool {
	lengths := GetUsage(store).QueueLengths
	return lengths[metapb.Queue_QUEUE_INTENTS]+lengths[metapb.Queue_QUEUE_UPLOADS] > 0
}

// IsBlocked reports whether an intent or an unconfirmed upload leaves key
// undecided. Such a key must be neither read nor leased.
func IsBlocked(store kv.Reader, key volume.Key) bool {
	_, isBlocked := GetBlockingIndex(store, key)
	return isBlocked
}

// GetBlockingIndex is IsBlocked with the log index of the oldest cause. Intents
// on different names of one directory can overlap without end, so an unleased
// read of the listing should wait only for those that precede it.
func GetBlockingIndex(store kv.Reader, key volume.Key) (index uint64, isBlocked bool) {
	for _, holder := range loadHolders(store, key) {
		if holder.IsChanged {
			return holder.Index, true
		}
	}
	if key.Kind == volume.KindName {
		// The directory itself may await its creation or removal.
		if holders := loadHolders(store, volume.ListingKey(key.Inode)); len(holders) > 0 && !holders[0].IsShared {
			return holders[0].Index, true
		}
	}
	return 0, false
}

func (m *mutation) lockKey(transaction *metapb.Transaction, claim claim) {
	holder := &metapb.KeyHolder{
		Transaction: transaction.Id, Index: m.Index, IsShared: claim.isShared, IsChanged: claim.isChanged,
		IsOrdered: transaction.IsOrdered, IsReservation: transaction.IsReservation,
	}
	kv.Put(m.store, makeLockKey(claim.key), &metapb.KeyLock{Holders: append(loadHolders(m.store, claim.key), holder)})
}

// lockForUpload takes the key of an inode that has no holders.
func (m *mutation) lockForUpload(inode volume.InodeID) {
	kv.Put(m.store, makeLockKey(volume.InodeKey(inode)), &metapb.KeyLock{Holders: []*metapb.KeyHolder{{Index: m.Index, IsChanged: true}}})
}

func (m *mutation) unlockKey(transaction *metapb.TransactionID, key volume.Key) {
	holders := slices.DeleteFunc(slices.Clone(loadHolders(m.store, key)), func(holder *metapb.KeyHolder) bool {
		return holder.Transaction.GetSession() == transaction.GetSession() && holder.Transaction.GetNumber() == transaction.GetNumber()
	})
	if len(holders) == 0 {
		kv.Delete(m.store, makeLockKey(key))
		return
	}
	kv.Put(m.store, makeLockKey(key), &metapb.KeyLock{Holders: holders})
}

// announceChanges tells the observer of the keys that claims change.
func (m *mutation) announceChanges(claims ...claim) {
	for _, claim := range claims {
		if claim.isChanged {
			m.Observer.BeforeChange(claim.key)
		}
	}
}
