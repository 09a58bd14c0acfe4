package shard

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxWatchedDirectoryCount bounds the directories that the clients of one replica watch.
	maxWatchedDirectoryCount = 16 << 10
	// maxPollDuration is the time after which a poll gets an empty page, which keeps its watcher's position within the change log.
	maxPollDuration = time.Second
	// watchedDirectoryLifetime is the time for which a directory stays in the table after its last poll.
	watchedDirectoryLifetime = 2 * time.Second
	// passIntervalPerPoll is the time until the next pass for each poll that a pass examines, unless a tick comes first.
	// Many watchers therefore get larger pages, and the replica's work for them does not grow with the rate of changes.
	passIntervalPerPoll = 50 * time.Microsecond
)

// watchTable holds the polls of directory watches until a change that concerns them is released. A watcher has no other
// state in the replica, and no operation waits for one.
type watchTable struct {
	byDirectory map[volume.InodeID]*watchedDirectory
	// directories has the values of byDirectory, in the order in which they were added.
	directories []*watchedDirectory
	// due has the directories that have unreleased entries, or polls that the next pass may be able to answer.
	due          []*watchedDirectory
	nextPassTime time.Time
}

type watchedDirectory struct {
	inode volume.InodeID
	polls []*watchPoll
	// unreleased has the entries with changes for the directory that may not be released, in order.
	unreleased   []unreleasedEntry
	lastPollTime time.Time
	isDue        bool
}

// unreleasedEntry with index 0 stands for all entries that applied before the directory was added.
type unreleasedEntry struct {
	index     uint64
	condition lease.Condition
}

type watchPoll struct {
	*call
	// arrivalIndex was the applied index when the poll entered the table.
	arrivalIndex uint64
}

func (table *watchTable) isFull() bool { return len(table.directories) >= maxWatchedDirectoryCount }

// addDirectory starts to track inode. condition releases every entry that has applied so far.
func (table *watchTable) addDirectory(inode volume.InodeID, condition lease.Condition) *watchedDirectory {
	directory := &watchedDirectory{inode: inode, unreleased: []unreleasedEntry{{condition: condition}}}
	if table.byDirectory == nil {
		table.byDirectory = map[volume.InodeID]*watchedDirectory{}
	}
	table.byDirectory[inode], table.directories = directory, append(table.directories, directory)
	return directory
}

func (table *watchTable) addPoll(directory *watchedDirectory, poll *watchPoll, now time.Time) {
	directory.polls, directory.lastPollTime = append(directory.polls, poll), now
	table.markDue(directory)
}

// addEntry holds the changes of directory back, from the entry at index on, until the result of getCondition is met.
func (table *watchTable) addEntry(directory *watchedDirectory, index uint64, getCondition func() lease.Condition) {
	if count := len(directory.unreleased); count == 0 || directory.unreleased[count-1].index != index {
		directory.unreleased = append(directory.unreleased, unreleasedEntry{index, getCondition()})
		table.markDue(directory)
	}
}

// restore forgets the tracked entries. condition releases every entry of the restored state.
func (table *watchTable) restore(condition lease.Condition) {
	for _, directory := range table.directories {
		directory.unreleased = []unreleasedEntry{{condition: condition}}
		table.markDue(directory)
	}
}

func (table *watchTable) markDue(directory *watchedDirectory) {
	if !directory.isDue {
		directory.isDue, table.due = true, append(table.due, directory)
	}
}

// observeTick allows a pass, makes the directories with expired polls due, and removes the unused ones.
func (table *watchTable) observeTick(now time.Time) {
	table.nextPassTime = time.Time{}
	table.directories = slices.DeleteFunc(table.directories, func(directory *watchedDirectory) bool {
		if len(directory.polls) > 0 && directory.polls[0].isExpired(now) {
			table.markDue(directory)
		}
		isUnused := len(directory.polls) == 0 && now.Sub(directory.lastPollTime) >= watchedDirectoryLifetime
		if isUnused {
			delete(table.byDirectory, directory.inode)
		}
		return isUnused
	})
}

// runPass calls answerPolls for each due directory, if a pass is allowed at now. That reports whether
// it has deferred a poll to the next pass.
func (table *watchTable) runPass(now time.Time, answerPolls func(*watchedDirectory) (hasDeferred bool)) {
	if len(table.due) == 0 || now.Before(table.nextPassTime) {
		return
	}
	pollCount := 0
	table.due = slices.DeleteFunc(table.due, func(directory *watchedDirectory) bool {
		pollCount += len(directory.polls)
		directory.isDue = answerPolls(directory) || len(directory.unreleased) > 0
		return !directory.isDue
	})
	table.nextPassTime = now.Add(time.Duration(pollCount) * passIntervalPerPoll)
}

// getReleasedIndex returns the index up to which every change for the directory is released.
func (directory *watchedDirectory) getReleasedIndex(appliedIndex uint64, isMet func(lease.Condition) bool) uint64 {
	for len(directory.unreleased) > 0 {
		if first := directory.unreleased[0]; !isMet(first.condition) {
			return max(first.index, 1) - 1
		}
		directory.unreleased[0], directory.unreleased = unreleasedEntry{}, directory.unreleased[1:]
	}
	return appliedIndex
}

func (poll *watchPoll) isExpired(now time.Time) bool {
	return now.Sub(poll.startTime) >= maxPollDuration
}
