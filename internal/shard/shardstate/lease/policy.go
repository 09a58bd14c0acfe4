package lease

import (
	"maps"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// quietPeriod is the time without writes after which a subtree is leased whole.
	quietPeriod = 3 * time.Second
	// busyPeriod is the time within which two changes of a directory's entries make it busy.
	busyPeriod = 2 * time.Second
	// A directory is volatile while volatileBurstCount bursts of new files have begun within volatilePeriod.
	volatileBurstCount, volatilePeriod = 3, 2 * time.Minute
	// A directory is a queue after queueRemovalCount removals of names, until none follows for queuePeriod.
	queueRemovalCount = 32
	queuePeriod       = 5 * time.Second
	// claimWeight is the number of removals for which one counts if consumers list the directory and other sessions change it.
	claimWeight = queueRemovalCount / 2
	// minStallDuration is the time after its last change from which a directory with an unreleased change is stalled.
	minStallDuration = 250 * time.Millisecond
	// prefetchPeriod is the least time between two prefetches of one directory's subdirectories.
	prefetchPeriod = 10 * time.Second
	// historySize bounds the recalled keys, and the directories with bursts, that are remembered.
	historySize = 16 << 10
)

// cooldownRule is the growth of the time for which a recalled key is not leased again.
type cooldownRule struct {
	// first is the cool-down after the first recall. Each later one doubles it, from at least step.
	first, step, limit time.Duration
	// resetPeriod is the time after a cool-down, with no recall, that starts the growth over.
	resetPeriod time.Duration
}

// A wider lease costs more to lose, so it backs off sooner and for longer.
var cooldownRules = map[volume.KeyKind]cooldownRule{
	volume.KindInode:   {0, time.Second, 30 * time.Second, 2 * time.Second},
	volume.KindName:    {0, time.Second, 30 * time.Second, 2 * time.Second},
	volume.KindListing: {time.Second, 2 * time.Second, 5 * time.Minute, time.Minute},
	volume.KindSubtree: {10 * time.Second, time.Minute, time.Hour, 10 * time.Minute},
}

type cooldown struct {
	duration time.Duration
	end      time.Time
}

// entryChanges is the recent history of one directory's entries.
type entryChanges struct {
	lastTime, previousTime time.Time
	lastSession            volume.SessionID
	// otherSessionTime is the last change by a session other than lastSession.
	otherSessionTime time.Time
	// fileTime is the last addition of a regular file.
	fileTime time.Time
}

// burstTimes holds when the last bursts of new files in a directory began, oldest first. A burst begins with a file that finds it not busy.
type burstTimes [volatileBurstCount]time.Time

// removals is the current run of removals from one directory.
type removals struct {
	count    int
	lastTime time.Time
}

// claims is the last rename into a directory from a queue that clients list.
type claims struct {
	queue    volume.InodeID
	lastTime time.Time
}

// Policy decides which leases are worth taking, from the writes that one
// replica has seen. Its answers affect speed only.
type Policy struct {
	subtreeWriteTimes map[volume.InodeID]time.Time
	entryChanges      map[volume.InodeID]entryChanges
	removals          map[volume.InodeID]removals
	claims            map[volume.InodeID]claims
	prefetchTimes     map[volume.InodeID]time.Time
	cooldowns         *simplelru.LRU[volume.Key, cooldown]
	bursts            *simplelru.LRU[volume.InodeID, burstTimes]
	trees             newTrees
}

// NewPolicy returns a policy that has seen no writes.
func NewPolicy() *Policy {
	// NewLRU fails only for a size below 1.
	cooldowns, _ := simplelru.NewLRU[volume.Key, cooldown](historySize, nil)
	bursts, _ := simplelru.NewLRU[volume.InodeID, burstTimes](historySize, nil)
	return &Policy{
		bursts:            bursts,
		subtreeWriteTimes: map[volume.InodeID]time.Time{},
		entryChanges:      map[volume.InodeID]entryChanges{},
		removals:          map[volume.InodeID]removals{},
		claims:            map[volume.InodeID]claims{},
		prefetchTimes:     map[volume.InodeID]time.Time{},
		cooldowns:         cooldowns,
		trees:             newTreeHistory(),
	}
}

// RecordWrite notes a write in the subtree of each inode of chain.
func (policy *Policy) RecordWrite(chain []volume.InodeID, now time.Time) {
	for _, inode := range chain {
		policy.subtreeWriteTimes[inode] = now
	}
}

// RecordEntryChange notes that session changed the entries of directory.
func (policy *Policy) RecordEntryChange(directory volume.InodeID, session volume.SessionID, now time.Time) {
	changes := policy.entryChanges[directory]
	if changes.lastSession != session {
		changes.lastSession, changes.otherSessionTime = session, changes.lastTime
	}
	changes.lastTime, changes.previousTime = now, changes.lastTime
	policy.entryChanges[directory] = changes
}

// RecordFileAddition notes that a file gets a name in directory. It precedes the RecordEntryChange of that change.
func (policy *Policy) RecordFileAddition(directory volume.InodeID, now time.Time) {
	changes := policy.entryChanges[directory]
	changes.fileTime = now
	policy.entryChanges[directory] = changes
	if policy.IsBusy(directory, now) {
		return
	}
	// The second file of a burst does not find the directory busy either.
	if times, _ := policy.bursts.Peek(directory); now.Sub(times[volatileBurstCount-1]) >= busyPeriod {
		policy.bursts.Add(directory, burstTimes(append(times[1:], now)))
	}
}

// IsReceivingFiles reports whether the changes that can make directory busy include a new regular file, or the consumption of a queue.
func (policy *Policy) IsReceivingFiles(directory volume.InodeID, now time.Time) bool {
	return now.Sub(policy.entryChanges[directory].fileTime) < busyPeriod || policy.IsQueue(directory)
}

// IsVolatile reports whether files are added to directory again and again after pauses, as in a directory of uploads.
func (policy *Policy) IsVolatile(directory volume.InodeID, now time.Time) bool {
	times, _ := policy.bursts.Peek(directory)
	return now.Sub(times[0]) < volatilePeriod
}

// RecordRemoval notes that a name of directory was unlinked or renamed away. isClaim selects claimWeight.
func (policy *Policy) RecordRemoval(directory volume.InodeID, isClaim bool, now time.Time) {
	weight := 1
	if isClaim {
		weight = claimWeight
	}
	policy.removals[directory] = removals{policy.removals[directory].count + weight, now}
}

// IsQueue reports whether the entries of directory are being consumed, as in a spool.
func (policy *Policy) IsQueue(directory volume.InodeID) bool {
	return policy.removals[directory].count >= queueRemovalCount
}

// RecordClaim notes that a name was renamed into directory from queue, which clients list.
func (policy *Policy) RecordClaim(queue, directory volume.InodeID, now time.Time) {
	policy.claims[directory] = claims{queue, now}
}

// IsReceivingClaims reports whether RecordClaim has named directory within about queuePeriod.
func (policy *Policy) IsReceivingClaims(directory volume.InodeID) bool {
	_, isFound := policy.claims[directory]
	return isFound
}

// RecordRecall notes that another region's write ended this region's lease of key.
func (policy *Policy) RecordRecall(key volume.Key, now time.Time) {
	rule := cooldownRules[key.Kind]
	duration := rule.first
	if previous, isFound := policy.cooldowns.Get(key); isFound && now.Sub(previous.end) < rule.resetPeriod {
		duration = min(max(2*previous.duration, rule.step), rule.limit)
	}
	policy.cooldowns.Add(key, cooldown{duration, now.Add(duration)})
}

// IsCoolingDown reports whether key should not be leased now.
func (policy *Policy) IsCoolingDown(key volume.Key, now time.Time) bool {
	previous, isFound := policy.cooldowns.Peek(key)
	return isFound && now.Before(previous.end)
}

// IsRecalledRepeatedly reports whether writes have ended several leases of key in a row.
func (policy *Policy) IsRecalledRepeatedly(key volume.Key) bool {
	previous, _ := policy.cooldowns.Peek(key)
	return previous.duration > cooldownRules[key.Kind].first
}

// RecordPrefetch reports whether the subdirectories of directory are due for a prefetch, and if so notes one.
func (policy *Policy) RecordPrefetch(directory volume.InodeID, now time.Time) (isDue bool) {
	if isDue = now.Sub(policy.prefetchTimes[directory]) >= prefetchPeriod; isDue {
		policy.prefetchTimes[directory] = now
	}
	return isDue
}

// FindQuietSubtree returns the widest subtree on chain that is worth leasing whole.
func (policy *Policy) FindQuietSubtree(chain []volume.InodeID, now time.Time) (root volume.InodeID, isFound bool) {
	for _, inode := range chain {
		if now.Sub(policy.subtreeWriteTimes[inode]) < quietPeriod || policy.IsCoolingDown(volume.SubtreeKey(inode), now) {
			break
		}
		root, isFound = inode, true
	}
	return root, isFound
}

// IsBusy reports whether the entries of directory change too often for its listing to be leased.
func (policy *Policy) IsBusy(directory volume.InodeID, now time.Time) bool {
	return now.Sub(policy.entryChanges[directory].previousTime) < busyPeriod
}

// IsChangedByOthers reports whether a session other than session recently changed the entries of directory.
func (policy *Policy) IsChangedByOthers(directory volume.InodeID, session volume.SessionID, now time.Time) bool {
	changes := policy.entryChanges[directory]
	if changes.lastSession == session {
		return now.Sub(changes.otherSessionTime) < busyPeriod
	}
	return now.Sub(changes.lastTime) < busyPeriod
}

// ObserveStalls counts the directories that wait for the release of a change as changed at now. It must run more often than busyPeriod.
//
// Their listings wait too, and hold the kernel's lock, so no further change arrives. If that made them quiet, the waiting
// clients would get leases that the next changes recall, and each client that died meanwhile would cause another stall.
func (policy *Policy) ObserveStalls(hasUnreleasedChange func(directory volume.InodeID) bool, now time.Time) {
	isStalled := map[volume.InodeID]bool{}
	for directory, changes := range policy.entryChanges {
		if now.Sub(changes.lastTime) >= minStallDuration && hasUnreleasedChange(directory) {
			isStalled[directory] = true
		}
	}
	for directory, last := range policy.claims {
		if isStalled[last.queue] {
			policy.claims[directory] = claims{last.queue, now}
			policy.repeatChanges(directory, now)
		}
	}
	for directory := range isStalled {
		policy.repeatChanges(directory, now)
	}
}

// repeatChanges makes directory busy at now, and renews what its recent changes have shown.
func (policy *Policy) repeatChanges(directory volume.InodeID, now time.Time) {
	changes := policy.entryChanges[directory]
	for _, recent := range []*time.Time{&changes.otherSessionTime, &changes.fileTime} {
		if now.Sub(*recent) < busyPeriod {
			*recent = now
		}
	}
	changes.lastTime, changes.previousTime = now, now
	policy.entryChanges[directory], policy.subtreeWriteTimes[directory] = changes, now
	if run, isFound := policy.removals[directory]; isFound {
		policy.removals[directory] = removals{run.count, now}
	}
}

// Prune forgets the writes that no longer affect any answer.
func (policy *Policy) Prune(now time.Time) {
	maps.DeleteFunc(policy.subtreeWriteTimes, func(_ volume.InodeID, last time.Time) bool { return now.Sub(last) >= quietPeriod })
	maps.DeleteFunc(policy.removals, func(_ volume.InodeID, run removals) bool { return now.Sub(run.lastTime) >= queuePeriod })
	maps.DeleteFunc(policy.claims, func(_ volume.InodeID, last claims) bool { return now.Sub(last.lastTime) >= queuePeriod })
	maps.DeleteFunc(policy.prefetchTimes, func(_ volume.InodeID, last time.Time) bool { return now.Sub(last) >= prefetchPeriod })
	maps.DeleteFunc(policy.entryChanges, func(_ volume.InodeID, changes entryChanges) bool {
		return now.Sub(changes.lastTime) >= busyPeriod
	})
}
