package shard

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// nameClaim records an operation that could make an accepted create fail, or is one, from its first proposal until its result.
type nameClaim struct {
	// keys are names, and listings, which stand for all names of their directory.
	keys []volume.Key
	// number orders the claims of one replica.
	number     uint64
	isAccepted bool
	// isProposed is set while the operation is in the log. Only then does it delay a transfer, which so waits for nothing but the log.
	isProposed     bool
	blockedIndexes []uint64
	// waiters are due when the claim has ended.
	waiters []func(now time.Time)
}

// listDirectories skips a directory only if it repeats that of the previous key.
func (claim *nameClaim) listDirectories() iter.Seq[volume.InodeID] {
	return func(yield func(volume.InodeID) bool) {
		for index, key := range claim.keys {
			if (index == 0 || claim.keys[index-1].Inode != key.Inode) && !yield(key.Inode) {
				return
			}
		}
	}
}

// directoryClaims holds the claims with a key of one directory, oldest first.
type directoryClaims struct {
	claims        []*nameClaim
	acceptedCount int
}

// claimTable orders the operations of one replica around its accepted creates, and the transfers of its rights. It is not replicated.
type claimTable struct {
	byKey       map[volume.Key][]*nameClaim
	byDirectory map[volume.InodeID]directoryClaims
	lastNumber  uint64
	// blockCounts counts the claims for which the confirmation of each entry's transfers waits.
	blockCounts map[uint64]int
	// isUnblocked is set when an entry stops waiting.
	isUnblocked bool
	// dueWaiters run at the next Advance.
	dueWaiters []func(now time.Time)
}

func newClaimTable() claimTable {
	return claimTable{byKey: map[volume.Key][]*nameClaim{}, byDirectory: map[volume.InodeID]directoryClaims{}, blockCounts: map[uint64]int{}}
}

func (table *claimTable) addClaim(keys []volume.Key, isAccepted bool) *nameClaim {
	table.lastNumber++
	claim := &nameClaim{keys: keys, number: table.lastNumber, isAccepted: isAccepted}
	for _, key := range keys {
		table.byKey[key] = append(table.byKey[key], claim)
	}
	for directory := range claim.listDirectories() {
		listed := table.byDirectory[directory]
		if listed.claims = append(listed.claims, claim); isAccepted {
			listed.acceptedCount++
		}
		table.byDirectory[directory] = listed
	}
	return claim
}

func (table *claimTable) removeClaim(claim *nameClaim) {
	table.unblockTransfers(claim)
	for _, key := range claim.keys {
		if remaining := deleteClaim(table.byKey[key], claim); len(remaining) > 0 {
			table.byKey[key] = remaining
		} else {
			delete(table.byKey, key)
		}
	}
	for directory := range claim.listDirectories() {
		listed := table.byDirectory[directory]
		if listed.claims = deleteClaim(listed.claims, claim); claim.isAccepted {
			listed.acceptedCount--
		}
		if len(listed.claims) > 0 {
			table.byDirectory[directory] = listed
		} else {
			delete(table.byDirectory, directory)
		}
	}
	table.dueWaiters = append(table.dueWaiters, claim.waiters...)
}

// deleteClaim costs as much as the claims that precede claim. Claims usually end in order.
func deleteClaim(claims []*nameClaim, claim *nameClaim) []*nameClaim {
	copy(claims[1:], claims[:slices.Index(claims, claim)])
	claims[0] = nil
	return claims[1:]
}

// isClaimed reports whether a claim conflicts with the create of name.
func (table *claimTable) isClaimed(name volume.Key) bool {
	return len(table.byKey[name]) > 0 || len(table.byKey[volume.ListingKey(name.Inode)]) > 0
}

// findAcceptedCreate returns the last accepted create up to lastNumber that changes key, or nil.
func (table *claimTable) findAcceptedCreate(key volume.Key, lastNumber uint64) *nameClaim {
	listed := table.byDirectory[key.Inode]
	if listed.acceptedCount == 0 {
		return nil
	}
	if key.Kind != volume.KindListing {
		listed.claims = table.byKey[key]
	}
	for _, claim := range slices.Backward(listed.claims) {
		if claim.isAccepted && claim.number <= lastNumber {
			return claim
		}
	}
	return nil
}

func (table *claimTable) hasAcceptedCreate(key volume.Key) bool {
	return table.findAcceptedCreate(key, table.lastNumber) != nil
}

// blockTransfer makes the transfer of an inode or a subtree at index wait for the proposed operations that rely on the right.
// With keepsSharedRight, those are only the accepted creates.
func (table *claimTable) blockTransfer(key volume.Key, index uint64, keepsSharedRight bool) {
	blockClaims := func(listed directoryClaims) {
		for _, claim := range listed.claims {
			if claim.isProposed && (claim.isAccepted || !keepsSharedRight) && !slices.Contains(claim.blockedIndexes, index) {
				claim.blockedIndexes = append(claim.blockedIndexes, index)
				table.blockCounts[index]++
			}
		}
	}
	if key.Kind == volume.KindInode {
		blockClaims(table.byDirectory[key.Inode])
		return
	}
	for _, listed := range table.byDirectory {
		blockClaims(listed)
	}
}

// unblockTransfers records that the operation of claim has left the log.
func (table *claimTable) unblockTransfers(claim *nameClaim) {
	for _, index := range claim.blockedIndexes {
		if table.blockCounts[index]--; table.blockCounts[index] == 0 {
			delete(table.blockCounts, index)
			table.isUnblocked = true
		}
	}
	claim.isProposed, claim.blockedIndexes = false, nil
}

// listBlockedIndexes returns the entries that wait for a claim, in any order.
func (table *claimTable) listBlockedIndexes() iter.Seq[uint64] { return maps.Keys(table.blockCounts) }

// takeUnblocked reports whether an entry has stopped waiting since the last call.
func (table *claimTable) takeUnblocked() (isUnblocked bool) {
	isUnblocked, table.isUnblocked = table.isUnblocked, false
	return isUnblocked
}

func (table *claimTable) runDueWaiters(now time.Time) {
	due := table.dueWaiters
	table.dueWaiters = nil
	for _, resume := range due {
		resume(now)
	}
}
