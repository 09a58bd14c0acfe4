// Package watchfeed is the client's half of a directory watch. It has no I/O, clock or goroutines of its own.
//
// The directory's shard, the home shard, reports the changes of its entries. A file that was renamed or linked from another
// shard stays there, so the feed also polls each shard that has held one of its files. It joins such a shard before it yields
// the event that gives the file its name. Every save therefore precedes that event, or has one of its own.
package watchfeed

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// MaxFileCount bounds the regular files of a watched directory, whose names a feed keeps.
	MaxFileCount = 4 << 20
	// maxListingChangeCount bounds the changes that a feed collects while the directory is listed.
	maxListingChangeCount = 1 << 20
)

// The causes of a Failure.
var (
	ErrDirectoryRemoved = errors.New("the directory has been removed")
	errTooManyFiles     = fmt.Errorf("the directory has more than %d regular files", MaxFileCount)
	errRefused          = errors.New("a replica has refused the watch")
)

// Failure ends a feed.
type Failure struct {
	Errno syscall.Errno
	Cause error
}

// Event is a change of one name, or a gap.
type Event struct {
	// Kind is CHANGE_KIND_UNSPECIFIED for a gap.
	Kind          metapb.ChangeKind
	Name, OldName string
	Inode         volume.InodeID
	Type          uint32
	Cursor        string
}

// phase is a step of a feed's start. A gap repeats them all.
type phase uint8

const (
	// phaseLocating asks the home shard for its position. A feed that has a cursor skips it.
	phaseLocating phase = iota
	// phaseListing awaits the directory's files. It reads the changes after each page, so that the shard's log need not outlast the listing.
	phaseListing
	// phaseCatchingUp reads all changes up to the end of the listing. Undoing them yields the files at the position.
	phaseCatchingUp
	// phaseJoining asks the shards of those files for their positions.
	phaseJoining
	phaseRunning
)

// Feed turns the pages of shards into events. Its caller sends what TakeRequests returns, lists the directory
// while NeedsListing, and calls TakeEvent.
type Feed struct {
	directory volume.InodeID
	phase     phase
	// sources is in ascending order of shards, and includes home.
	sources []*source
	home    *source
	files   fileNames
	// catchUpIndex is 0, or an index of the home shard that is at least that of the listing.
	catchUpIndex uint64
	// isPollDue is set during phaseListing if the home shard may have changes beyond its last page.
	isPollDue bool
	hasGap    bool
	// events are ready for TakeEvent. cursor precedes them.
	events  []Event
	cursor  string
	failure *Failure
}

// source is the state of one shard.
type source struct {
	shard volume.ShardID
	// position precedes changes, and end follows them. Both are nil until the shard is joined.
	position, end *metapb.WatchPosition
	changes       []*metapb.DirectoryChange
	// request is the unanswered poll, or nil.
	request *metapb.Request
}

// New returns a feed that starts after cursor, or at the present if that is empty. The cursor of another directory or volume is a gap.
func New(directory volume.InodeID, cursor string, shardCount int) (*Feed, error) {
	feed := &Feed{directory: directory, cursor: cursor}
	feed.restart()
	if cursor == "" {
		return feed, nil
	}
	decoded, err := decodeCursor(cursor)
	if err != nil {
		return nil, err
	}
	if feed.hasGap = volume.InodeID(decoded.Directory) != directory || int(slices.Max(decoded.Shards)) >= shardCount; !feed.hasGap {
		feed.phase = phaseListing
		for index, shard := range decoded.Shards {
			joined := feed.addSource(volume.ShardID(shard))
			joined.position, joined.end = decoded.Positions[index], decoded.Positions[index]
		}
	}
	return feed, nil
}

// restart forgets all positions. The responses to earlier requests are ignored.
func (feed *Feed) restart() {
	feed.phase, feed.sources, feed.files, feed.catchUpIndex = phaseLocating, nil, newFileNames(), 0
	feed.home = feed.addSource(feed.directory.Shard())
}

// addSource returns the source of shard, which may be new.
func (feed *Feed) addSource(shard volume.ShardID) *source {
	index, isFound := slices.BinarySearchFunc(feed.sources, shard, func(current *source, shard volume.ShardID) int { return int(current.shard) - int(shard) })
	if !isFound {
		feed.sources = slices.Insert(feed.sources, index, &source{shard: shard})
	}
	return feed.sources[index]
}

// IsRunning reports whether every later change will yield an event or a gap.
func (feed *Feed) IsRunning() bool { return feed.phase == phaseRunning }

// GetFailure returns nil unless the feed has ended.
func (feed *Feed) GetFailure() *Failure { return feed.failure }

// GetCursor returns a cursor that follows all events that were taken, and precedes all others.
func (feed *Feed) GetCursor() string { return feed.cursor }

// TakeRequests returns the polls to send. A shard is polled only when its last page is used up, so a slow consumer buffers nothing.
func (feed *Feed) TakeRequests() (requests []*metapb.Request) {
	for _, current := range feed.sources {
		if current.request == nil && feed.failure == nil && feed.needsPoll(current) {
			// A start at the present must not repeat a change that was acknowledged before it.
			poll := &metapb.WatchDirectory{
				Directory: uint64(feed.directory), After: current.end, IsImmediate: !feed.IsRunning(), IsOrdered: !feed.IsRunning() && current.end == nil,
			}
			current.request = &metapb.Request{Shard: uint32(current.shard), Kind: &metapb.Request_WatchDirectory{WatchDirectory: poll}}
			requests = append(requests, current.request)
		}
	}
	return requests
}

func (feed *Feed) needsPoll(current *source) bool {
	switch feed.phase {
	case phaseLocating, phaseCatchingUp:
		return current == feed.home
	case phaseListing:
		return current == feed.home && feed.isPollDue && len(current.changes) < maxListingChangeCount
	case phaseJoining:
		return current.end == nil
	case phaseRunning:
		return len(current.changes) == 0
	default:
		return false
	}
}

// HandleResponse takes the response to a result of TakeRequests. If response is nil, the request is repeated.
func (feed *Feed) HandleResponse(request *metapb.Request, response *metapb.Response) {
	index := slices.IndexFunc(feed.sources, func(current *source) bool { return current.request == request })
	if index < 0 {
		return
	}
	current, page := feed.sources[index], response.GetChangePage()
	current.request = nil
	switch {
	case response == nil:
	case response.Errno != 0:
		feed.failure = &Failure{syscall.Errno(response.Errno), errRefused}
	case page.GetIsGap():
		// A start at the present has promised nothing yet.
		feed.hasGap = feed.cursor != ""
		feed.restart()
	default:
		feed.isPollDue = feed.phase == phaseListing && len(page.GetChanges()) > 0
		if current.changes, current.end = append(current.changes, page.GetChanges()...), page.GetEnd(); len(current.changes) == 0 {
			current.position = current.end
		}
		feed.advancePhase(response.Index)
	}
}

// advancePhase follows a page whose response had arrivalIndex.
func (feed *Feed) advancePhase(arrivalIndex uint64) {
	switch feed.phase {
	case phaseLocating:
		feed.phase = phaseListing
	case phaseCatchingUp:
		if feed.catchUpIndex == 0 {
			feed.catchUpIndex = arrivalIndex
		}
		if end := feed.home.end; end.GetIndex() < feed.catchUpIndex || end.GetIndex() == feed.catchUpIndex && end.GetChangeCount() != 0 {
			return
		}
		for _, change := range slices.Backward(feed.home.changes) {
			feed.files.undoChange(change)
		}
		for file := range feed.files.byInode {
			feed.addSource(file.Shard())
		}
		feed.phase = phaseJoining
	default:
	}
	if feed.phase == phaseJoining && !slices.ContainsFunc(feed.sources, func(current *source) bool { return current.end == nil }) {
		if feed.hasGap {
			feed.events = append(feed.events, Event{Cursor: feed.encodePositions()})
		}
		feed.phase, feed.hasGap = phaseRunning, false
	}
	if feed.IsRunning() && len(feed.events) == 0 {
		feed.cursor = feed.encodePositions()
	}
}

// NeedsListing reports whether the feed awaits a listing. That must begin after this call, and is outdated once this reports false.
func (feed *Feed) NeedsListing() bool { return feed.phase == phaseListing && feed.failure == nil }

// BeginListing discards the pages of an incomplete listing.
func (feed *Feed) BeginListing() { feed.files = newFileNames() }

// AddListingPage takes the next entries of the directory. It requires NeedsListing.
func (feed *Feed) AddListingPage(entries []*metapb.DirectoryEntry, isEnd bool) {
	for _, entry := range entries {
		if entry.GetType() == syscall.S_IFREG {
			feed.files.setName(string(entry.GetName()), volume.InodeID(entry.GetInode()))
		}
	}
	feed.checkFileCount()
	if feed.isPollDue = !isEnd; isEnd {
		// catchUpIndex must come from a poll that follows the listing.
		feed.phase, feed.home.request = phaseCatchingUp, nil
	}
}

func (feed *Feed) checkFileCount() {
	if len(feed.files.byName) > MaxFileCount {
		feed.failure = &Failure{syscall.EOVERFLOW, errTooManyFiles}
	}
}

// TakeEvent returns the next event, if there is one without a further response.
func (feed *Feed) TakeEvent() (event Event, isPresent bool) {
	// Names come first, so that the saves of other shards find them.
	feed.consumeChanges(feed.home)
	for _, current := range feed.sources {
		feed.consumeChanges(current)
	}
	if len(feed.events) == 0 {
		return Event{}, false
	}
	event, feed.events = feed.events[0], feed.events[1:]
	feed.cursor = event.Cursor
	return event, true
}

// consumeChanges turns the changes of current into events, until there is an event or a shard must be joined.
func (feed *Feed) consumeChanges(current *source) {
	for feed.IsRunning() && feed.failure == nil && len(feed.events) == 0 && len(current.changes) > 0 {
		change := current.changes[0]
		if file := getFile(change); file != 0 && addsName(change) && feed.addSource(file.Shard()).end == nil {
			return
		}
		if change.Kind == metapb.ChangeKind_CHANGE_KIND_DIRECTORY_REMOVED {
			feed.failure = &Failure{syscall.ENOENT, ErrDirectoryRemoved}
			return
		}
		if current.changes, current.position = current.changes[1:], change.Position; len(current.changes) == 0 {
			current.changes, current.position = nil, current.end
		}
		feed.addEvents(change)
	}
}

// addEvents adds one event for each name of change. All but the last have the previous cursor, so that a restart repeats them and skips none.
func (feed *Feed) addEvents(change *metapb.DirectoryChange) {
	names := []string{string(change.Name)}
	if len(change.Name) == 0 {
		names = feed.files.byInode[volume.InodeID(change.Inode)]
	}
	for _, name := range names {
		feed.events = append(feed.events, Event{change.Kind, name, string(change.OldName), volume.InodeID(change.Inode), change.Type, feed.cursor})
	}
	feed.files.applyChange(change)
	feed.checkFileCount() // It ends the feed after this event.
	if cursor := feed.encodePositions(); len(names) > 0 {
		feed.events[len(names)-1].Cursor = cursor
	} else {
		feed.cursor = cursor
	}
}

func (feed *Feed) encodePositions() string {
	cursor := &metapb.WatchCursor{Directory: uint64(feed.directory)}
	for _, current := range feed.sources {
		if current.position != nil {
			cursor.Shards, cursor.Positions = append(cursor.Shards, uint32(current.shard)), append(cursor.Positions, current.position)
		}
	}
	return encodeCursor(cursor)
}
