package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/changelog"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// maxPageChangeCount bounds the changes of one ChangePage.
const maxPageChangeCount = 512

// startWatch puts a WatchDirectory into the table. It first goes through the log if it asks for that, or if its position
// is unknown here: only a current state tells a position of another history from one that this replica has yet to apply.
func (replica *Replica) startWatch(current *read, now time.Time) {
	request, table := current.GetWatchDirectory(), &replica.watches
	if !current.isOrdered && (request.IsOrdered || !replica.hasWatchPosition(request.After)) {
		replica.orderRead(current, &metapb.Acquire{}, replica.startWatch, now)
		return
	}
	directory := table.byDirectory[volume.InodeID(request.Directory)]
	if directory == nil && table.isFull() {
		replica.respond(current.call, &metapb.Response{Errno: uint32(syscall.EMFILE)})
		return
	}
	if directory == nil {
		directory = table.addDirectory(volume.InodeID(request.Directory), replica.release.getUnreleasedCondition(replica.getLogView()))
	}
	table.addPoll(directory, &watchPoll{current.call, replica.appliedIndex}, now)
	replica.schedule.add(triggerWatch)
}

func (replica *Replica) hasWatchPosition(position *metapb.WatchPosition) bool {
	return position == nil ||
		replica.state.History.HasPosition(&metapb.ShardPosition{Term: position.Term, Nonce: position.Nonce, Index: position.Index}, replica.appliedIndex)
}

// observeWatchedChanges follows trackChanges.
func (replica *Replica) observeWatchedChanges(entry *appliedEntry) {
	table := &replica.watches
	if len(table.directories) == 0 {
		return
	}
	var condition lease.Condition
	getCondition := func() lease.Condition {
		if condition == nil {
			condition = replica.release.getEntryCondition(entry)
		}
		return condition
	}
	inodes := replica.state.ChangeLog.GetDirectories(entry.index)
	if slices.Contains(inodes, changelog.AnyDirectory) {
		for _, directory := range table.directories {
			table.addEntry(directory, entry.index, getCondition)
		}
	}
	for _, inode := range inodes {
		if directory := table.byDirectory[inode]; directory != nil {
			table.addEntry(directory, entry.index, getCondition)
		}
	}
}

// pageKey is what the pages of one directory in one pass differ by. Watchers that keep up have equal keys, and share a page.
type pageKey struct {
	after  changelog.Position
	tenant volume.TenantID
}

func (replica *Replica) answerPolls(directory *watchedDirectory) (hasDeferred bool) {
	view := replica.getLogView()
	releasedIndex := directory.getReleasedIndex(replica.appliedIndex, func(condition lease.Condition) bool {
		return replica.release.isReleased(&waiter{condition: condition}, view)
	})
	pages := map[pageKey]*metapb.ChangePage{}
	directory.polls = slices.DeleteFunc(directory.polls, func(poll *watchPoll) bool {
		switch attachment := poll.attachment; {
		case attachment.isAbandoned():
			return true
		case attachment.connection.GetBacklog().IsQueueFull():
			hasDeferred = true
			return false
		}
		response := replica.refusePoll(poll)
		if response == nil {
			response = replica.getPollResponse(poll, releasedIndex, pages)
		}
		if response != nil {
			replica.respond(poll.call, response)
		}
		return response != nil
	})
	return hasDeferred
}

// refusePoll returns nil unless the replica no longer serves the poll's client, or cannot watch its directory.
func (replica *Replica) refusePoll(poll *watchPoll) *metapb.Response {
	request, tenant := poll.GetWatchDirectory(), poll.attachment.tenant
	switch {
	case poll.attachment.isFenced.Load():
		return &metapb.Response{Status: metapb.Status_STATUS_FENCED}
	// No client exists before version 4, so a replica with an earlier version than 3, whose entries have no positions, is behind.
	case !replica.isServing() || replica.state.Version < volume.ClusterVersion3 || tenant != 0 && !replica.state.Tenants.IsActive(tenant):
		return &metapb.Response{Status: metapb.Status_STATUS_UNAVAILABLE}
	case request.After != nil || volume.InodeID(request.Directory).Shard() != replica.id:
		return nil
	}
	switch attributes, isFound := namespace.GetAttributes(replica.store, volume.InodeID(request.Directory)); {
	case !isFound || replica.hasForeignOperand(poll.call):
		return &metapb.Response{Errno: uint32(syscall.ESTALE)}
	case !isDirectory(attributes):
		return &metapb.Response{Errno: uint32(syscall.ENOTDIR)}
	case attributes.LinkCount == 0:
		return &metapb.Response{Errno: uint32(syscall.ENOENT)}
	}
	return nil
}

// getPollResponse returns nil if the poll goes on waiting. pages caches the results of readChangePage.
func (replica *Replica) getPollResponse(poll *watchPoll, releasedIndex uint64, pages map[pageKey]*metapb.ChangePage) *metapb.Response {
	request, hasArrivalState := poll.GetWatchDirectory(), releasedIndex >= poll.arrivalIndex
	var page *metapb.ChangePage
	switch {
	case request.After == nil && !hasArrivalState:
		return nil
	case request.After == nil:
		page = &metapb.ChangePage{End: replica.encodeWatchPosition(releasedIndex, 0)}
	case !replica.hasWatchPosition(request.After):
		page = &metapb.ChangePage{IsGap: true}
	default:
		key := pageKey{changelog.Position{Index: request.After.Index, Number: request.After.ChangeCount}, poll.attachment.tenant}
		if key.after.Number == 0 {
			key.after = changelog.GetEntryEnd(key.after.Index)
		}
		if page = pages[key]; page == nil {
			page = replica.readChangePage(request, key, releasedIndex)
			pages[key] = page
		}
	}
	switch {
	case page.IsGap && !replica.hasLease(replica.now):
		// A restarted replica has no lease for a while. Its clients move on to one that still has the changes.
		return &metapb.Response{Status: metapb.Status_STATUS_UNAVAILABLE}
	case page.IsGap, len(page.Changes) > 0, request.After == nil, request.IsImmediate && hasArrivalState && reachesEntryEnd(page.End, poll.arrivalIndex), poll.isExpired(replica.now):
		return &metapb.Response{Index: poll.arrivalIndex, ChangePage: page}
	}
	return nil
}

func reachesEntryEnd(position *metapb.WatchPosition, index uint64) bool {
	return position.GetIndex() > index || position.GetIndex() == index && position.GetChangeCount() == 0
}

// readChangePage returns the first changes for the request's directory after key.after, up to the entry at releasedIndex or an unresolved transaction.
func (replica *Replica) readChangePage(request *metapb.WatchDirectory, key pageKey, releasedIndex uint64) *metapb.ChangePage {
	log, inode := replica.state.ChangeLog, volume.InodeID(request.Directory)
	if !log.HasAllAfter(key.after) {
		return &metapb.ChangePage{IsGap: true}
	}
	page := &metapb.ChangePage{End: request.After}
	if releasedIndex < key.after.Index {
		return page
	}
	for record := range log.ScanAfter(key.after) {
		position, directory := record.GetPosition(), record.GetDirectory()
		if position.Index > releasedIndex {
			break
		}
		if directory != inode && directory != changelog.AnyDirectory || record.GetStatus() == changelog.StatusAborted {
			continue
		}
		if record.GetStatus() == changelog.StatusPrepared {
			if page.End = replica.encodeWatchPosition(position.Index-1, 0); position.Number > 1 {
				page.End = replica.encodeWatchPosition(position.Index, position.Number-1)
			}
			return page
		}
		if key.tenant != 0 && record.GetTenant() != key.tenant {
			if directory.Shard() == replica.id && directory == inode && replica.isTenantDirectory(inode, key.tenant) {
				return &metapb.ChangePage{IsGap: true} // The change precedes the tenant.
			}
			continue
		}
		change := record.Decode()
		change.Position = replica.encodeWatchPosition(position.Index, position.Number)
		if page.Changes = append(page.Changes, change); len(page.Changes) == maxPageChangeCount {
			page.End = change.Position
			return page
		}
	}
	page.End = replica.encodeWatchPosition(releasedIndex, 0)
	return page
}

func (replica *Replica) isTenantDirectory(inode volume.InodeID, tenant volume.TenantID) bool {
	attributes, _ := namespace.GetAttributes(replica.store, inode)
	return attributes.GetTenant() == uint64(tenant)
}

func (replica *Replica) encodeWatchPosition(index uint64, changeCount uint32) *metapb.WatchPosition {
	position := replica.state.History.GetPosition(index)
	return &metapb.WatchPosition{Term: position.GetTerm(), Nonce: position.GetNonce(), Index: index, ChangeCount: changeCount}
}
