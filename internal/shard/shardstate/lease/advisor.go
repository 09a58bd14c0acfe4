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
	// A directory is a queue after queueRemovalCount removals of names, until none follows for queuePeriod.
	queueRemovalCount = 32
	queuePeriod       = 5 * time.Second
	// prefetchPeriod is the least time between two prefetches of one directory's subdirectories.
	prefetchPeriod = 10 * time.Second
	// historySize bounds the recalled keys that are remembered.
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
}

// removals is the current run of removals from one directory.
type removals struct {
	count    int
	lastTime time.Time
}

// Advisor decides which leases are worth taking, from the writes that one
// replica has seen. Its answers affect speed only.
type Advisor struct {
	subtreeWriteTimes map[volume.InodeID]time.Time
	entryChanges      map[volume.InodeID]entryChanges
	removals          map[volume.InodeID]removals
	prefetchTimes     map[volume.InodeID]time.Time
	cooldowns         *simplelru.LRU[volume.Key, cooldown]
}

// NewAdvisor returns an advisor that has seen no writes.
func NewAdvisor() *Advisor {
	// NewLRU fails only for a size below 1.
	cooldowns, _ := simplelru.NewLRU[volume.Key, cooldown](historySize, nil)
	return &Advisor{
		subtreeWriteTimes: map[volume.InodeID]time.Time{},
		entryChanges:      map[volume.InodeID]entryChanges{},
		removals:          map[volume.InodeID]removals{},
		prefetchTimes:     map[volume.InodeID]time.Time{},
		cooldowns:         cooldowns,
	}
}

// RecordWrite notes a write in the subtree of each inode of chain.
func (advisor *Advisor) RecordWrite(chain []volume.InodeID, now time.Time) {
	for _, inode := range chain {
		advisor.subtreeWriteTimes[inode] = now
	}
}

// RecordEntryChange notes that session changed the entries of directory.
func (advisor *Advisor) RecordEntryChange(directory volume.InodeID, session volume.SessionID, now time.Time) {
	changes := advisor.entryChanges[directory]
	if changes.lastSession != session {
		changes.lastSession, changes.otherSessionTime = session, changes.lastTime
	}
	changes.lastTime, changes.previousTime = now, changes.lastTime
	advisor.entryChanges[directory] = changes
}

// RecordRemoval notes that a name of directory was unlinked or renamed away.
func (advisor *Advisor) RecordRemoval(directory volume.InodeID, now time.Time) {
	advisor.removals[directory] = removals{advisor.removals[directory].count + 1, now}
}

// IsQueue reports whether the entries of directory are being consumed, as in a spool.
func (advisor *Advisor) IsQueue(directory volume.InodeID) bool {
	return advisor.removals[directory].count >= queueRemovalCount
}

// RecordRecall notes that another region's write ended this region's lease of key.
func (advisor *Advisor) RecordRecall(key volume.Key, now time.Time) {
	rule := cooldownRules[key.Kind]
	duration := rule.first
	if previous, isFound := advisor.cooldowns.Get(key); isFound && now.Sub(previous.end) < rule.resetPeriod {
		duration = min(max(2*previous.duration, rule.step), rule.limit)
	}
	advisor.cooldowns.Add(key, cooldown{duration, now.Add(duration)})
}

// IsCoolingDown reports whether key should not be leased now.
func (advisor *Advisor) IsCoolingDown(key volume.Key, now time.Time) bool {
	previous, isFound := advisor.cooldowns.Peek(key)
	return isFound && now.Before(previous.end)
}

// IsRecalledRepeatedly reports whether writes have ended several leases of key in a row.
func (advisor *Advisor) IsRecalledRepeatedly(key volume.Key) bool {
	previous, _ := advisor.cooldowns.Peek(key)
	return previous.duration > cooldownRules[key.Kind].first
}

// RecordPrefetch reports whether the subdirectories of directory are due for a prefetch, and if so notes one.
func (advisor *Advisor) RecordPrefetch(directory volume.InodeID, now time.Time) (isDue bool) {
	if isDue = now.Sub(advisor.prefetchTimes[directory]) >= prefetchPeriod; isDue {
		advisor.prefetchTimes[directory] = now
	}
	return isDue
}

// FindQuietSubtree returns the widest subtree on chain that is worth leasing whole.
func (advisor *Advisor) FindQuietSubtree(chain []volume.InodeID, now time.Time) (root volume.InodeID, isFound bool) {
	for _, inode := range chain {
		if now.Sub(advisor.subtreeWriteTimes[inode]) < quietPeriod || advisor.IsCoolingDown(volume.SubtreeKey(inode), now) {
			break
		}
		root, isFound = inode, true
	}
	return root, isFound
}

// IsBusy reports whether the entries of directory change too often for its listing to be leased.
func (advisor *Advisor) IsBusy(directory volume.InodeID, now time.Time) bool {
	return now.Sub(advisor.entryChanges[directory].previousTime) < busyPeriod
}

// IsChangedByOthers reports whether a session other than session recently changed the entries of directory.
func (advisor *Advisor) IsChangedByOthers(directory volume.InodeID, session volume.SessionID, now time.Time) bool {
	changes := advisor.entryChanges[directory]
	if changes.lastSession == session {
		return now.Sub(changes.otherSessionTime) < busyPeriod
	}
	return now.Sub(changes.lastTime) < busyPeriod
}

// Prune forgets the writes that no longer affect any answer.
func (advisor *Advisor) Prune(now time.Time) {
	maps.DeleteFunc(advisor.subtreeWriteTimes, func(_ volume.InodeID, last time.Time) bool { return now.Sub(last) >= quietPeriod })
	maps.DeleteFunc(advisor.removals, func(_ volume.InodeID, run removals) bool { return now.Sub(run.lastTime) >= queuePeriod })
	maps.DeleteFunc(advisor.prefetchTimes, func(_ volume.InodeID, last time.Time) bool { return now.Sub(last) >= prefetchPeriod })
	maps.DeleteFunc(advisor.entryChanges, func(_ volume.InodeID, changes entryChanges) bool {
		return now.Sub(changes.lastTime) >= busyPeriod
	})
}
