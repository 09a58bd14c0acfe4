package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// A mount needs a lease on each file that is open for reading, and acknowledges a recall only when it has the next. So:
//
//   - Neither the table of subleases nor that of logged leases evicts or refuses a pinned key.
//   - A pinned watch waits for no client, and later writes cannot starve it.
//   - The loss of a subtree recalls few pinned keys, because their clients must renew them all within one term.

// maxCoveredPinCount is the number of pinned keys from which each gets a logged lease, even if ownership or a wider lease covers it.
const maxCoveredPinCount = 1024

// pinKey pins the sublease of an inode's key, and reports whether each change that the current state lacks waits for the client.
// If entries that were confirmed early have yet to apply, it parks the read instead. Later entries then recall the sublease.
func (attempt *readAttempt) pinKey(key volume.Key) (isLeased bool) {
	replica, current, holder := attempt.replica, attempt.read, attempt.attachment.holder
	isHeld := replica.isServing() && attempt.isHeld(key)
	if current.pin.ID == 0 {
		if !isHeld || replica.claims.hasAcceptedCreate(key) {
			attempt.response.PinId = attempt.attachment.connection.NextID()
			return false
		}
		chain, _ := attempt.getChain(key.Inode)
		current.pin = replica.subleases.Pin(holder, key, chain.GetParent())
		if barrier, hasBarrier := replica.getReadBarrier(key); hasBarrier {
			current.awaitedBarrier, attempt.isParked = barrier, true
		}
	}
	attempt.response.PinId = current.pin.ID
	return isHeld && replica.subleases.IsPinOutstanding(holder, key, current.pin)
}

// getPinnedLeaseCount returns the number of logged leases that count toward no limit of the region.
func (replica *Replica) getPinnedLeaseCount() int {
	if replica.state == nil || !replica.state.Version.HasPinnedLeases() {
		return 0
	}
	return replica.subleases.GetPinnedKeyCount()
}

// acquirePinnedLeases proposes logged leases for the pinned keys, once maxCoveredPinCount may lack one.
func (replica *Replica) acquirePinnedLeases(now time.Time) {
	if replica.getPinnedLeaseCount() == 0 || !replica.hasLease(now) || replica.proposals.isFull() {
		return
	}
	acquire := &metapb.Acquire{}
	for _, key := range replica.subleases.TakeNewPinnedKeys(maxCoveredPinCount, maxAcquireKeyCount) {
		if !replica.state.Leases.Get(key).Has(replica.Region) {
			acquire.PinnedKeys = append(acquire.PinnedKeys, metapb.EncodeKey(key))
		}
	}
	if len(acquire.PinnedKeys) > 0 {
		replica.propose(&metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: acquire}}, &proposal{}, now)
	}
}
