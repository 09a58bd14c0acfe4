package posix

import "github.com/kivane/kivo/internal/pb/metapb"

// MaxLockRangeCount bounds the ranges of one lock table.
const MaxLockRangeCount = 16384

// MaxLockWaiterCount bounds the waiters of one lock table.
const MaxLockWaiterCount = 4096

// LockKinds lists the lock tables of an inode.
var LockKinds = [...]metapb.LockKind{metapb.LockKind_LOCK_KIND_FLOCK, metapb.LockKind_LOCK_KIND_RECORD, metapb.LockKind_LOCK_KIND_MAPPING}
