package mount

import (
	"maps"
	"time"

	"github.com/kivane/kivo/client"
)

type entryGrant struct {
	grant
	// isAbsent is set if no reply has reported the name as present since the record was made.
	isAbsent bool
	// anonymousTime is the last grant to a thread that has no [pendingReply].
	anonymousTime time.Time
	// isEnding is set if the thread endingThreadID ends the timeout, when it processes the reply to its mutation.
	isEnding       bool
	endingThreadID uint32
}

// entryTable records the timeouts of names, and decides which names may get one. It has no I/O, clock or lock.
type entryTable struct {
	grants map[client.Name]entryGrant
	// mutations holds the names that a request in progress changes. The channel is closed after its reply.
	mutations map[client.Name]chan struct{}
	// busyDirectories holds the directories whose lock is likely to block a notification, and until when.
	// Only their subdirectories get timeouts.
	busyDirectories map[client.Inode]time.Time
	renames         renameRetries
}

func newEntryTable() entryTable {
	return entryTable{
		grants:          make(map[client.Name]entryGrant),
		mutations:       make(map[client.Name]chan struct{}),
		busyDirectories: make(map[client.Inode]time.Time),
		renames:         renameRetries{sources: make(map[client.Name]time.Time), calls: make(map[renameCall]time.Time), spentThreads: make(map[uint32]spentRetry)},
	}
}

// noteReply records a reply that resolves name to entry, and reports whether it may have a timeout.
func (table *entryTable) noteReply(name client.Name, entry *client.Entry, now time.Time) bool {
	granted, isGranted := table.grants[name]
	isSource := table.renames.isSource(name)
	if isSource {
		// The reply ends the timeout that the name has.
		granted.grant = grant{grantTime: now, expiry: now}
	}
	if isGranted {
		granted.isAbsent = granted.isAbsent && entry.Inode == 0
		table.grants[name] = granted
	}
	mayMove := isSource || table.mutations[name] != nil || entry.Inode != 0 && now.Before(table.renames.inheritedDeadline)
	return !mayMove && (entry.IsDirectory() || !now.Before(table.busyDirectories[name.Directory]))
}

func (table *entryTable) addGrant(reply *reply, name client.Name, isAbsent bool, timeout time.Duration, now time.Time) {
	granted, isGranted := table.grants[name]
	granted.extend(now, timeout)
	granted.isEnding = false
	granted.isAbsent = isAbsent && (granted.isAbsent || !isGranted)
	if reply.threadID == 0 {
		granted.anonymousTime = now
	}
	table.grants[name] = granted
	reply.granted.Names = append(reply.granted.Names, name)
}

// restartGrant notes that the timeout of name may have started only now, in any thread.
func (table *entryTable) restartGrant(name client.Name, now time.Time) {
	entry := table.grants[name]
	entry.extend(now, maxKernelTimeout)
	entry.anonymousTime, entry.isEnding = now, false
	table.grants[name] = entry
}

// endGrant notes that the reply to a successful mutation by threadID expires name.
func (table *entryTable) endGrant(name client.Name, threadID uint32) {
	if entry, isGranted := table.grants[name]; isGranted {
		entry.isEnding, entry.endingThreadID, entry.isAbsent = true, threadID, false
		table.grants[name] = entry
	}
}

// getLastExpiry returns the zero time if none of names has a timeout.
func (table *entryTable) getLastExpiry(names []client.Name, now time.Time) (expiry time.Time) {
	for _, name := range names {
		// The caller holds the lock of the directory, so the thread of an earlier mutation has finished.
		if entry := table.grants[name]; !entry.isEnding && entry.expiry.After(now) && entry.expiry.After(expiry) {
			expiry = entry.expiry
		}
	}
	return expiry
}

// beginMutation notes that the kernel holds the directory locks of names until answered is closed.
func (table *entryTable) beginMutation(names []client.Name, answered chan struct{}, now time.Time) {
	table.renames.countMutation(names, 1, now)
	for _, name := range names {
		table.mutations[name] = answered
		// A caller that was slow to process its lookup has started that timeout only now. The lookup of a retry has none.
		if entry, isGranted := table.grants[name]; isGranted && !entry.isEnding && !table.renames.isSource(name) {
			if expiry := now.Add(maxKernelTimeout); expiry.After(entry.expiry) {
				entry.expiry = expiry
				table.grants[name] = entry
			}
		}
		table.suspendTimeouts(name.Directory, now.Add(mutationQuietTime))
	}
}

func (table *entryTable) endMutation(names []client.Name, answered chan struct{}, now time.Time) {
	table.renames.countMutation(names, -1, now)
	for _, name := range names {
		table.suspendTimeouts(name.Directory, now.Add(mutationQuietTime))
		if table.mutations[name] == answered {
			delete(table.mutations, name)
		}
	}
}

func (table *entryTable) suspendTimeouts(directory client.Inode, deadline time.Time) {
	if deadline.After(table.busyDirectories[directory]) {
		table.busyDirectories[directory] = deadline
	}
}

// removeExpired returns the count of the remaining records.
func (table *entryTable) removeExpired(now time.Time) int {
	maps.DeleteFunc(table.grants, func(_ client.Name, entry entryGrant) bool { return !entry.isInGracePeriod(now) })
	maps.DeleteFunc(table.busyDirectories, func(_ client.Inode, deadline time.Time) bool { return now.After(deadline) })
	table.renames.removeExpired(now)
	return len(table.grants) + len(table.renames.sources) + len(table.busyDirectories)
}
