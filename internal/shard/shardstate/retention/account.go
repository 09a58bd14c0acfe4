package retention

import (
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// trips is a time in units of the region's ordered read, so that no threshold depends on the topology.
type trips float64

const (
	// baseThreshold is the balance at which a lease is retained.
	baseThreshold trips = 16
	// maxBackoffCount bounds its doublings, of which each retention that did not pay adds one.
	maxBackoffCount = 7
	// backoffMemory is the time without a retention that undoes one doubling.
	backoffMemory = 3 * time.Minute
	// maxRetainedBalance is the most that writers pay after the reads have ended.
	maxRetainedBalance = 4 * baseThreshold
	// leakPerSecond keeps rare reads from adding up to the threshold.
	leakPerSecond trips = 0.25
	// maxWriterCount bounds the sessions whose delays one account tells apart.
	maxWriterCount = 1024
)

// account weighs the reads that one lease saves against the delay that it adds to writes.
// It is retained when the balance reaches the threshold, and returned when a write finds it at 0.
type account struct {
	balance    trips
	updateTime time.Time
	// profit is the unbounded balance of the current retention, from 0 and without the leak.
	profit       trips
	backoffCount int
	// backoffTime is the last return, or the last decrease of backoffCount.
	backoffTime time.Time
	isExhausted bool
	// retainTime is zero unless the lease is retained.
	retainTime time.Time
	// useTime is the last read, and ownWriteTime the last write from this region.
	useTime, ownWriteTime time.Time
	// lastChild is the subdirectory that the last read below this directory went through.
	lastChild volume.InodeID
	// branchTime is when lastChild last changed.
	branchTime time.Time
	// delayEnds holds when each session's last write is confirmed.
	delayEnds map[volume.SessionID]time.Time
}

func (account *account) isRetained() bool { return !account.retainTime.IsZero() }

func (account *account) getThreshold() trips {
	return baseThreshold * trips(int(1)<<account.backoffCount)
}

func (account *account) add(amount trips, now time.Time) {
	leaked := max(0, account.balance-leakPerSecond*trips(now.Sub(account.updateTime).Seconds()))
	limit := 2 * account.getThreshold()
	if account.isRetained() {
		limit = maxRetainedBalance
	}
	account.balance, account.profit, account.updateTime = min(max(0, leaked+amount), limit), account.profit+amount, now
}

// observeChild notes a read below child, and reports whether reads are moving between the subdirectories.
func (account *account) observeChild(child volume.InodeID, now time.Time) (isWalking bool) {
	if account.lastChild != 0 && account.lastChild != child {
		account.branchTime = now
	}
	account.lastChild = child
	return now.Sub(account.branchTime) < walkPeriod
}

// getUnchargedDelay returns the part of a write's delay that does not overlap that of the session's earlier writes.
//
// Until the lease is retained, all sessions count as one. The rate of ordered reads says little about the demand,
// since each takes a round trip, so a reader that never stops waiting must be able to outweigh any number of writers.
func (account *account) getUnchargedDelay(session volume.SessionID, delay time.Duration, now time.Time) time.Duration {
	if !account.isRetained() {
		session = 0
	}
	if account.delayEnds == nil || len(account.delayEnds) == maxWriterCount {
		account.delayEnds = map[volume.SessionID]time.Time{}
	}
	end, previousEnd := now.Add(delay), account.delayEnds[session]
	if !end.After(previousEnd) {
		return 0
	}
	account.delayEnds[session] = end
	return min(delay, end.Sub(previousEnd))
}

func (account *account) startRetention(now time.Time) {
	account.retainTime, account.useTime, account.profit, account.isExhausted = now, now, 0, false
	// What the reads have cost so far justifies a trial, and no more.
	account.balance = min(account.balance, baseThreshold)
}

// endRetention makes the next retention harder to reach if this one cost more than it saved.
// So a load near the break-even point switches ever more rarely, while one that comes in bursts is followed.
func (account *account) endRetention(now time.Time) {
	if account.profit >= 0 {
		account.backoffCount = 0
	} else if account.isExhausted {
		account.backoffCount = min(account.backoffCount+1, maxBackoffCount)
	}
	account.retainTime, account.backoffTime, account.balance, account.delayEnds = time.Time{}, now, 0, nil
}

// age lets time pass, and reports whether a new account would now behave the same.
func (account *account) age(now time.Time) (isObsolete bool) {
	if account.isRetained() {
		return false
	}
	if account.add(0, now); account.backoffCount > 0 && now.Sub(account.backoffTime) >= backoffMemory {
		account.backoffCount, account.backoffTime = account.backoffCount-1, now
	}
	return account.balance == 0 && account.backoffCount == 0 && now.Sub(account.useTime) >= ownWritePeriod
}
