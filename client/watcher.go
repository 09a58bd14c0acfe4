package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/metareader"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/client/watchfeed"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// maxPollCount bounds the polls of a client's watchers, each of which may poll every shard. It leaves room for the client's other requests.
const maxPollCount = router.MaxPendingRequestCount / 2

const sessionRetryInterval = 10 * time.Millisecond

// EventKind says what has happened to a name.
type EventKind string

// The kinds of an [Event]. A name that an inode gains may have belonged to another, which has no event of its own.
const (
	// EventCreated reports a new file, directory, link or special file. A file may have no content yet.
	EventCreated EventKind = "created"
	// EventSaved reports a commit of a regular file's content: by close, by fsync, or in the background while it is written.
	EventSaved EventKind = "saved"
	// EventAttributes reports a change of a regular file's mode, owner, times or extended attributes, unless it is part of a save.
	EventAttributes EventKind = "attributes"
	EventRemoved    EventKind = "removed"
	// EventRenamed reports a rename within the directory.
	EventRenamed EventKind = "renamed"
	// EventMovedIn reports a rename from another directory, or one half of an exchange.
	EventMovedIn EventKind = "moved_in"
	// EventMovedOut reports a rename to another directory.
	EventMovedOut EventKind = "moved_out"
	// EventGap has no name, and means that events may be missing. A listing that starts now includes their changes.
	EventGap EventKind = "gap"
)

var eventKinds = map[metapb.ChangeKind]EventKind{
	metapb.ChangeKind_CHANGE_KIND_UNSPECIFIED: EventGap,
	metapb.ChangeKind_CHANGE_KIND_CREATED:     EventCreated,
	metapb.ChangeKind_CHANGE_KIND_SAVED:       EventSaved,
	metapb.ChangeKind_CHANGE_KIND_ATTRIBUTES:  EventAttributes,
	metapb.ChangeKind_CHANGE_KIND_REMOVED:     EventRemoved,
	metapb.ChangeKind_CHANGE_KIND_RENAMED:     EventRenamed,
	metapb.ChangeKind_CHANGE_KIND_MOVED_IN:    EventMovedIn,
	metapb.ChangeKind_CHANGE_KIND_MOVED_OUT:   EventMovedOut,
}

// Event is a change in a watched directory. Every read that starts after the event includes the change.
type Event struct {
	Kind EventKind
	// DirectoryEntry has the name that has changed, and the inode that has gained or lost it, or that has changed.
	DirectoryEntry
	// OldName is set for EventRenamed.
	OldName string
	// Cursor continues the watch after this event, in any process and region.
	Cursor string
}

// Watcher yields the changes of one directory's entries and regular files, whichever client makes them. It does not
// cover the contents of subdirectories, and follows the directory through renames. It is not safe for concurrent use.
type Watcher struct {
	inodes    *InodeClient
	directory Inode
	// feed is nil after Close.
	feed *watchfeed.Feed
	// replies has room for a reply of each shard. pollCount is the number of polls whose replies have not been received from it.
	replies   chan pollReply
	pollCount int
	// unsent holds the polls for which replies has no room yet.
	unsent []*metapb.Request
	cursor string
	// listing is set while the feed waits for it. An interrupted Next keeps its progress.
	listing *fileListing
}

// fileListing takes no lease, and does not use the cache.
type fileListing struct {
	// request is that of the page that replies will receive.
	request *metapb.ReadDirectory
	replies chan router.Reply
}

type pollReply struct {
	request *metapb.Request
	router.Reply
}

// Watch is [InodeClient.Watch] for the directory at path.
func (client *Client) Watch(ctx context.Context, path, cursor string) (watcher *Watcher, err error) {
	err = client.runOnInode(metareader.WithoutLeases(ctx), "watch", path, true, func(attributes Attributes) (err error) {
		watcher, err = client.inodes.Watch(ctx, attributes.Inode, cursor)
		return err
	})
	return watcher, err
}

// Watch returns a watcher of the changes after cursor. If that is empty, they include every change that is acknowledged after
// the return. ctx has no effect on the result. Under [WithCaller], the directory needs read and search permission.
//
// It fails with EINVAL for a damaged cursor, and EMFILE if the client has too many watchers.
func (inodes *InodeClient) Watch(ctx context.Context, directory Inode, cursor string) (*Watcher, error) {
	// A watcher holds no lease, because a writer would wait for it while its process is stopped.
	if err := inodes.checkWatchable(metareader.WithoutLeases(ctx), directory); err != nil {
		return nil, err
	}
	shardCount := len(inodes.router.ClusterMap().GetShards())
	feed, err := watchfeed.New(volume.InodeID(directory), cursor, shardCount)
	if err != nil {
		return nil, &causeError{syscall.EINVAL, err}
	}
	watcher := &Watcher{inodes: inodes, directory: directory, feed: feed, replies: make(chan pollReply, shardCount)}
	if limit := maxPollCount / max(shardCount, volume.DefaultShardCount); inodes.watcherCount.Add(1) > int64(limit) {
		err = &causeError{syscall.EMFILE, fmt.Errorf("a client can have %d watchers", limit)}
	}
	for err == nil && !feed.IsRunning() {
		err = watcher.advanceFeed(ctx)
	}
	if err != nil {
		watcher.Close()
		return nil, err
	}
	return watcher, nil
}

func (inodes *InodeClient) checkWatchable(ctx context.Context, directory Inode) error {
	attributes, err := inodes.GetPermissions(ctx, directory)
	if err != nil {
		return err
	}
	if !attributes.IsDirectory() {
		return syscall.ENOTDIR
	}
	caller, permissions := txn.GetCaller(ctx), &metapb.Attributes{Mode: attributes.Mode, Uid: attributes.UID}
	if !posix.IsExempt(caller, uint64(directory)) &&
		!posix.HasAccess(permissions, caller.GetUid(), slices.Contains(caller.GetGroups(), attributes.GID), posix.AccessRead|posix.AccessExecute) {
		return syscall.EACCES
	}
	return nil
}

// Next waits for the next event, also through failovers and outages. After EINTR, which means that ctx has ended, it can be called again.
// It fails with ENOENT once the directory is removed, and with EIO if the client is closed or the cluster refuses it.
func (watcher *Watcher) Next(ctx context.Context) (Event, error) {
	for watcher.feed != nil {
		if event, isPresent := watcher.feed.TakeEvent(); isPresent {
			return Event{eventKinds[event.Kind], DirectoryEntry{event.Name, Inode(event.Inode), event.Type}, event.OldName, event.Cursor}, nil
		}
		if err := watcher.advanceFeed(ctx); err != nil {
			return Event{}, err
		}
	}
	return Event{}, &causeError{syscall.EBADF, fs.ErrClosed}
}

// GetCursor returns a cursor from which a watch continues with the event that Next would return. It advances while Next waits.
// A program that stores cursors should store this one every few seconds, because that of an old event yields a gap.
func (watcher *Watcher) GetCursor() string {
	if watcher.feed == nil {
		return watcher.cursor
	}
	return watcher.feed.GetCursor()
}

// Close ends the watch. It never waits.
func (watcher *Watcher) Close() {
	if watcher.feed != nil {
		watcher.cursor, watcher.feed = watcher.feed.GetCursor(), nil
		watcher.inodes.watcherCount.Add(-1)
	}
	watcher.listing = nil
}

// advanceFeed gives the feed one response.
func (watcher *Watcher) advanceFeed(ctx context.Context) error {
	if failure := watcher.feed.GetFailure(); failure != nil {
		return &causeError{failure.Errno, failure.Cause}
	}
	session, err := watcher.inodes.router.WaitForSession(ctx)
	if err != nil {
		return convertError(err)
	}
	if !watcher.feed.NeedsListing() {
		watcher.listing = nil
	} else if watcher.listing == nil {
		watcher.feed.BeginListing()
		watcher.requestListingPage(session, &metapb.ReadDirectory{})
	}
	switch err = watcher.receivePage(ctx, session); {
	case watcher.feed.GetFailure() != nil:
		return nil
	case errors.Is(err, router.ErrSessionEnded):
		// A session that is closing refuses requests before it has ended.
		_ = wait.Sleep(ctx, sessionRetryInterval)
		return convertError(ctx.Err())
	}
	return convertError(err)
}

func (watcher *Watcher) requestListingPage(session *router.Session, page *metapb.ReadDirectory) {
	page.Directory, page.Limit = uint64(watcher.directory), maxPageEntryCount
	listing := &fileListing{page, make(chan router.Reply, 1)}
	watcher.listing = listing
	request := &metapb.Request{
		Shard: uint32(volume.InodeID(watcher.directory).Shard()), IsUncached: true, Kind: &metapb.Request_ReadDirectory{ReadDirectory: page},
	}
	if err := session.Send(request, func(reply router.Reply) { listing.replies <- reply }); err != nil {
		listing.replies <- router.Reply{Err: err}
	}
}

// handleListingPage passes reply to the feed, and requests the next page. After an error the listing starts again.
func (watcher *Watcher) handleListingPage(session *router.Session, reply router.Reply) error {
	request, response := watcher.listing.request, reply.Response
	watcher.listing = nil
	if errno := response.GetErrno(); errno != 0 {
		return syscall.Errno(errno)
	} else if reply.Err != nil {
		return reply.Err
	}
	next := &metapb.ReadDirectory{AfterName: request.AfterName, StartIndex: cmp.Or(request.StartIndex, response.GetIndex())}
	entries := make([]*metapb.DirectoryEntry, len(response.GetNames()))
	for index, fact := range response.GetNames() {
		entries[index], next.AfterName = fact.GetEntry(), fact.GetEntry().GetName()
	}
	if !response.GetIsEndOfDirectory() {
		watcher.requestListingPage(session, next)
	}
	watcher.feed.AddListingPage(entries, response.GetIsEndOfDirectory())
	return nil
}

// receivePage sends the due polls, and waits for one reply. The polls that a gap has outdated may take up room in replies for a second.
func (watcher *Watcher) receivePage(ctx context.Context, session *router.Session) error {
	watcher.unsent = append(watcher.unsent, watcher.feed.TakeRequests()...)
	for ; len(watcher.unsent) > 0 && watcher.pollCount < cap(watcher.replies); watcher.unsent = watcher.unsent[1:] {
		request := watcher.unsent[0]
		if err := session.Send(request, func(reply router.Reply) { watcher.replies <- pollReply{request, reply} }); err != nil {
			return err
		}
		watcher.pollCount++
	}
	var listingReplies chan router.Reply
	if watcher.listing != nil {
		listingReplies = watcher.listing.replies
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case reply := <-listingReplies:
		return watcher.handleListingPage(session, reply)
	case reply := <-watcher.replies:
		watcher.pollCount--
		watcher.feed.HandleResponse(reply.request, reply.Response)
		return reply.Err
	}
}
