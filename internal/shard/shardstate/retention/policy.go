package retention

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// retainedReadCredit is what a read of a retained subtree saves.
	retainedReadCredit trips = 1
	// An ordered read counts double, so that a reader that never stops waiting outweighs writers that never stop.
	readCredit trips = 2
	// Either counts as writerReadCredit in a region that wrote the subtree within ownWritePeriod. There a
	// lookup precedes a create or rename, under the kernel's lock of the directory, and stalls other processes.
	writerReadCredit trips = 4
	ownWritePeriod         = 10 * time.Second
	// Reads count freeReadFactor times as much in the leader's region, which confirms every write within its commit.
	freeReadFactor = 4
	// walkPeriod is the time for which an ancestor counts reads after they have moved from one of its subdirectories to another.
	walkPeriod = time.Second
	// minWriteCost is charged for a confirmation that adds no delay. It still takes a message, and exposes the writer to this region's failure.
	minWriteCost trips = 1.0 / 64
	// idleTimeout is the time without a read after which a subtree is returned although nothing writes it.
	idleTimeout = 10 * time.Minute
	// maxAccountCount bounds the subtrees that are candidates, in addition to the retained ones.
	maxAccountCount = 16 << 10
	// maxChurnDuration is the longest retention under volume.RetentionChurn.
	maxChurnDuration = time.Second
)

// Policy keeps an account for each listing and subtree that one replica reads and its region does not own.
type Policy struct {
	Topology Topology
	region   volume.Region
	mode     volume.RetentionMode
	accounts map[volume.Key]*account
	newFiles map[volume.InodeID]struct{}
}

// NewPolicy returns the policy of a replica in region, which has seen no reads.
func NewPolicy(region volume.Region, mode volume.RetentionMode) *Policy {
	return &Policy{
		region: region, mode: cmp.Or(mode, volume.RetentionAuto),
		accounts: map[volume.Key]*account{}, newFiles: map[volume.InodeID]struct{}{},
	}
}

// RecordRead counts a read that is ordered in the log, or would be without a retained lease. chain starts with
// its directory. It returns the lease that has become worth retaining, or nil.
//
// The read counts for the directory's own entries. It counts for an ancestor's subtree only while reads move between that one's
// subdirectories, and for nothing above a retained lease. So no writer is delayed outside the directories that are read.
func (policy *Policy) RecordRead(chain []volume.InodeID, now time.Time) (due *metapb.Retention) {
	isWalking, child := true, volume.InodeID(0)
	for key := range lease.GetRetainableKeys(chain) {
		current := policy.accounts[key]
		if current != nil && current.isRetained() {
			policy.credit(current, now)
			break
		}
		previous := child
		if key.Kind == volume.KindSubtree {
			// Every walk passes through the volume's root, and every top-level directory of its shard is below it.
			if child = key.Inode; previous == 0 || !isWalking || key.Inode == volume.RootInode {
				continue
			}
		}
		if current = policy.openAccount(key, now); current == nil {
			continue
		}
		if previous != 0 {
			if isWalking = current.observeChild(previous, now); !isWalking {
				continue
			}
		}
		if reason := policy.credit(current, now); current.balance >= current.getThreshold() || policy.mode == volume.RetentionChurn {
			due = metapb.NewRetention(key, reason)
		}
	}
	return due
}

// RecordSavedReads credits the narrowest retained lease on chain with count reads that it has made unnecessary.
func (policy *Policy) RecordSavedReads(chain []volume.InodeID, count int, now time.Time) {
	for key := range lease.GetRetainableKeys(chain) {
		if current := policy.accounts[key]; current != nil && current.isRetained() {
			current.add(retainedReadCredit*trips(count), now)
			return
		}
	}
}

// RecordEntry notes that a lookup in a retained directory has led to the subdirectory root, which the lease does not cover. It returns
// the retention to try, or nil. That starts with the credit of one read, so it ends at once if writes follow and reads do not.
func (policy *Policy) RecordEntry(root volume.InodeID, now time.Time) *metapb.Retention {
	key := volume.SubtreeKey(root)
	current := policy.openAccount(key, now)
	if current == nil || current.isRetained() || current.backoffCount > 0 {
		return nil
	}
	policy.credit(current, now)
	return metapb.NewRetention(key, metapb.RetentionReason_RETENTION_REASON_PARENT)
}

// ExpectReads notes that keyCount keys of directory may be read one by one: a client has listed them, or has just lost
// their leases. That alone retains nothing, but the first of these reads can, unless earlier retentions did not pay.
func (policy *Policy) ExpectReads(directory volume.InodeID, keyCount int, now time.Time) {
	policy.ContinueScan(directory, min(keyCount, int(baseThreshold/readCredit)), now)
}

// ContinueScan is ExpectReads for a client that is reading the keys in order. A long scan outweighs any earlier retention.
func (policy *Policy) ContinueScan(directory volume.InodeID, keyCount int, now time.Time) {
	if current := policy.openAccount(volume.ListingKey(directory), now); current != nil && !current.isRetained() {
		current.add(0, now)
		current.balance, current.useTime = max(current.balance, min(readCredit*trips(keyCount), current.getThreshold()-readCredit/2)), now
	}
}

// Write is a change of one key.
type Write struct {
	// Chain is that of the directory that has the key as an entry.
	Chain   []volume.InodeID
	Region  volume.Region
	Session volume.SessionID
	// OtherHolders are the regions, except the policy's, that must confirm the change.
	OtherHolders volume.RegionSet
	// OverlapsNextCommit is set for a create whose open does not wait for the confirmation, so that only its close does.
	OverlapsNextCommit bool
}

// RecordWrite charges the leases that cover write with the delay that this region adds, or would add, if its replica is lag behind the others.
func (policy *Policy) RecordWrite(write Write, lag time.Duration, now time.Time) {
	readDelay, commitCount := policy.Topology.GetCommitDelay(policy.region), 1
	if write.OverlapsNextCommit {
		commitCount++
	}
	for key := range lease.GetRetainableKeys(write.Chain) {
		switch current := policy.accounts[key]; {
		case current == nil || readDelay == 0:
		case write.Region == policy.region:
			current.ownWriteTime = now
		default:
			delay := policy.Topology.GetAddedDelay(write.Region, policy.region, write.OtherHolders, commitCount) + lag
			delay = current.getUnchargedDelay(write.Session, max(delay, time.Duration(float64(minWriteCost)*float64(readDelay))), now)
			current.add(-trips(delay)/trips(readDelay), now)
			current.isExhausted = current.balance == 0
		}
	}
}

// SetRetained states whether the log has this region's retention of key, and reports whether that is new.
func (policy *Policy) SetRetained(key volume.Key, isRetained bool, now time.Time) (isChanged bool) {
	current := policy.accounts[key]
	switch {
	case isRetained && current == nil:
		policy.accounts[key] = &account{updateTime: now}
		policy.accounts[key].startRetention(now)
	case current == nil || current.isRetained() == isRetained:
		return false
	case isRetained:
		current.startRetention(now)
	default:
		current.endRetention(now)
	}
	return true
}

// IsIdle reports whether RecordWrite has nothing to charge.
func (policy *Policy) IsIdle() bool { return len(policy.accounts) == 0 }

// PlanReturns takes the keys that the log says this region retains, in ascending order, and returns those that it should give up.
func (policy *Policy) PlanReturns(keys []volume.Key, now time.Time) (due []volume.Key) {
	for _, key := range keys {
		policy.SetRetained(key, true, now)
		current := policy.accounts[key]
		isDue := current.isExhausted || now.Sub(current.useTime) >= idleTimeout || policy.mode == volume.RetentionOff
		if policy.mode == volume.RetentionChurn {
			// The digits of the start time vary the duration, with no source of randomness.
			const primeFactor = 7919
			isDue = now.Sub(current.retainTime) >= time.Duration(current.retainTime.UnixMicro()%1e6*primeFactor)*time.Microsecond%maxChurnDuration
		}
		if isDue {
			due = append(due, key)
		}
	}
	return due
}

// Prune forgets the accounts that no longer affect any answer. It takes the same keys as PlanReturns, to
// notice the retentions that ended without a return: by an expiry, a removal or an entry that a snapshot covers.
func (policy *Policy) Prune(keys []volume.Key, now time.Time) {
	maps.DeleteFunc(policy.accounts, func(key volume.Key, current *account) bool {
		_, isRetained := slices.BinarySearchFunc(keys, key, volume.CompareKeys)
		policy.SetRetained(key, isRetained, now)
		return current.age(now)
	})
}

// openAccount returns nil if key cannot become a candidate.
func (policy *Policy) openAccount(key volume.Key, now time.Time) *account {
	if policy.mode == volume.RetentionOff || policy.Topology.GetCommitDelay(policy.region) == 0 {
		return nil
	}
	if policy.accounts[key] == nil && len(policy.accounts) < maxAccountCount {
		policy.accounts[key] = &account{updateTime: now, useTime: now}
	}
	return policy.accounts[key]
}

// credit adds one read to current, and returns the reason that a retention would have now.
func (policy *Policy) credit(current *account, now time.Time) metapb.RetentionReason {
	amount, reason := readCredit, metapb.RetentionReason_RETENTION_REASON_READS
	if current.isRetained() {
		amount = retainedReadCredit
	}
	if now.Sub(current.ownWriteTime) < ownWritePeriod {
		amount, reason = writerReadCredit, metapb.RetentionReason_RETENTION_REASON_READS_AND_WRITES
	}
	if policy.region == policy.Topology.Leader {
		amount *= freeReadFactor
	}
	current.add(amount, now)
	current.useTime, current.isExhausted = now, false
	if policy.mode == volume.RetentionChurn {
		return metapb.RetentionReason_RETENTION_REASON_CHURN
	}
	return reason
}
