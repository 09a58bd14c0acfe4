package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// An ancestry check is a path check without a name. It holds if the parents of its inode lead to its directory, the top, within one shard.
// Its intent holds one claim, however many levels that takes. It and the move of a directory on its way are never undecided together:
//
//   - The check meets the exclusive claim that the move holds on that directory's subtree.
//   - The move meets the claim of the check at the top, which is among its old ancestors.

// isAncestryCheck is false for the nil that a malformed transaction may contain.
func isAncestryCheck(check *metapb.PathCheck) bool { return check != nil && len(check.Name) == 0 }

// getAncestryKey returns the key of the ancestry checks up to top. No entry has that name.
func getAncestryKey(top volume.InodeID) volume.Key { return volume.NameKey(top, "/") }

// checkAncestry decides an ancestry check with a local top. Like a descriptor, it needs no permission on the ancestors.
func (s *stage) checkAncestry(top, inode volume.InodeID) syscall.Errno {
	if errno := s.addClaims(claim{key: getAncestryKey(top), isShared: true}); errno != 0 {
		return errno
	}
	for inode != top {
		if s.ancestryDepth++; s.ancestryDepth > posix.MaxAncestryDepth {
			return syscall.ELOOP
		}
		if !s.isLocal(inode) || inode == volume.RootInode {
			return syscall.ENOENT
		}
		if errno := s.checkHeldKey(claim{key: volume.SubtreeKey(inode), isShared: true}); errno != 0 {
			return errno
		}
		var isFound bool
		if inode, isFound = GetParent(s.store, inode); !isFound {
			return syscall.ENOENT
		}
	}
	return 0
}

// checkAncestryClaims precedes the move of a local directory out of parent.
func (s *stage) checkAncestryClaims(parent volume.InodeID) syscall.Errno {
	if s.isResolving || !s.hasIntents() {
		return 0
	}
	// A check that covers the directory reaches its top within this many levels.
	for range posix.MaxAncestryDepth {
		if parent == 0 || !s.isLocal(parent) {
			return 0
		}
		if errno := s.checkHeldKey(claim{key: getAncestryKey(parent)}); errno != 0 || parent == volume.RootInode {
			return errno
		}
		parent, _ = GetParent(s.store, parent)
	}
	return 0
}

// checkHeldKey is checkClaims if an intent conflicts with current. So an operation queues for no other key of a walk, and holds none.
func (s *stage) checkHeldKey(current claim) syscall.Errno {
	isConflict := func(holder *metapb.KeyHolder) bool { return !holder.IsShared || !current.isShared }
	if !s.hasIntents() || !slices.ContainsFunc(loadHolders(s.store, current.key), isConflict) {
		return 0
	}
	return s.checkClaims(s.claimant, current)
}

func (s *stage) hasIntents() bool {
	return s.checker.usage.QueueLengths[metapb.Queue_QUEUE_INTENTS] > 0
}
