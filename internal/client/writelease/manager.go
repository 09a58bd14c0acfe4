package writelease

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// expiryPollInterval is how often a call checks whether an expired pinned lease has been renewed or has become void.
// It cannot request another meanwhile: that could wait for the pin, and the pin for the call.
const expiryPollInterval = 5 * time.Millisecond

// Modes of a lease. An exclusive lease covers the other two.
const (
	ModeExclusive = metapb.WriteMode_WRITE_MODE_EXCLUSIVE
	ModeAppend    = metapb.WriteMode_WRITE_MODE_APPEND
	ModeObserve   = metapb.WriteMode_WRITE_MODE_OBSERVE
)

// Config holds the parameters of NewManager.
type Config struct {
	// GetSession returns the current session, which may have ended.
	GetSession func() *router.Session
	// OnRecall starts to commit the buffered changes of inode. It must not block.
	OnRecall func(inode volume.InodeID)
}

// Manager holds the write leases of one client.
type Manager struct {
	config Config
	// requestCount numbers the requests.
	requestCount atomic.Uint64

	mu    sync.Mutex
	files map[volume.InodeID]*fileState
	// granted holds the leases that have not been returned.
	granted map[leaseID]*Lease
}

type leaseID struct {
	stream router.Stream
	number uint64
}

// fileState exists while any of its fields is set.
type fileState struct {
	// current takes new changes. It is never recalled.
	current *Lease
	// pinned holds the leases that have pins. See getUsablePinned.
	pinned []*Lease
	// request is in flight. One at a time keeps the tokens of a file in the order of its changes.
	request *request
}

// request is an unanswered AcquireWriteLease. The lease starts with one use for each waiter.
type request struct {
	number      uint64
	waiterCount int
	// done is closed, under the Manager's mutex, once lease or err is set.
	done  chan struct{}
	lease *Lease
	err   error
	// pinAdded is closed and replaced, under that mutex, when the file's previous lease is pinned.
	pinAdded chan struct{}
}

// NewManager returns a manager without leases.
func NewManager(config Config) *Manager {
	return &Manager{config: config, files: map[volume.InodeID]*fileState{}, granted: map[leaseID]*Lease{}}
}

// Acquire returns a lease that covers mode on inode, with one use that the caller must release. By then other
// sessions have committed the changes that conflict with it. The lease is kept for later calls until Return.
func (manager *Manager) Acquire(ctx context.Context, inode volume.InodeID, mode metapb.WriteMode) (*Lease, error) {
	earlierRequestCount := manager.requestCount.Load()
	for {
		held, pending, err := manager.useOrRequest(inode, mode)
		if pending != nil {
			held, err = manager.wait(ctx, inode, pending)
		}
		if err != nil {
			return nil, err
		} else if held == nil {
			continue
		}
		// A lease that was requested during this call is used even if it has expired, so that a failover cannot starve the caller.
		// The call is concurrent with the changes of the next holder. A later call is not, and they could undo its change.
		isRequested := pending != nil && pending.number > earlierRequestCount
		if held.covers(mode) && (isRequested || held.IsValid() || pending == nil && !held.IsExpired()) {
			return held, nil
		}
		held.Release()
		if pending == nil {
			if err := wait.Sleep(ctx, expiryPollInterval); err != nil {
				return nil, err
			}
		}
	}
}

func (manager *Manager) useOrRequest(inode volume.InodeID, mode metapb.WriteMode) (*Lease, *request, error) {
	session := manager.config.GetSession()
	if err := session.Err(); err != nil {
		return nil, nil, err
	}
	manager.mu.Lock()
	defer manager.mu.Unlock()
	file := manager.files[inode]
	if file == nil {
		file = &fileState{}
	}
	switch pinned := file.getUsablePinned(session); {
	case pinned != nil:
		pinned.useCount++
		return pinned, nil, nil
	case file.current != nil && file.current.session == session && file.current.covers(mode) && file.current.IsValid():
		file.current.useCount++
		return file.current, nil, nil
	case file.request == nil:
		pending := &request{number: manager.requestCount.Add(1), done: make(chan struct{}), pinAdded: make(chan struct{})}
		message := &metapb.AcquireWriteLease{Inode: uint64(inode), Mode: mode}
		sent := &metapb.Request{Shard: uint32(inode.Shard()), Kind: &metapb.Request_AcquireWriteLease{AcquireWriteLease: message}}
		if err := session.Send(sent, func(reply router.Reply) { manager.handleReply(session, inode, mode, reply) }); err != nil {
			return nil, nil, err
		}
		file.request, manager.files[inode] = pending, file
	}
	file.request.waiterCount++
	return nil, file.request, nil
}

// getUsablePinned returns the pinned lease that takes new changes, or nil. It accepts a nil receiver.
//
// While the next lease may wait for a pin, no call waits for the next lease, because the pin may wait for that call. So a pinned
// lease takes changes after its recall, and after a move to another replica. Once it is both void and expired, they could only be lost.
func (file *fileState) getUsablePinned(session *router.Session) *Lease {
	if file == nil {
		return nil
	}
	for _, pinned := range slices.Backward(file.pinned) {
		if pinned.session == session && (!pinned.IsVoid() || !pinned.IsExpired()) {
			return pinned
		}
	}
	return nil
}

// hasPins accepts a nil receiver.
func (file *fileState) hasPins() bool { return file != nil && len(file.pinned) > 0 }

// wait returns neither a lease nor an error if inode may have a usable pinned one. That pin may wait for the caller, and pending waits for the pin.
func (manager *Manager) wait(ctx context.Context, inode volume.InodeID, pending *request) (*Lease, error) {
	session := manager.config.GetSession()
	manager.mu.Lock()
	file := manager.files[inode]
	isPinned, pinAdded := file.getUsablePinned(session) != nil, pending.pinAdded
	var pollTimeout <-chan time.Time
	if file.hasPins() {
		// A late heartbeat reply can renew a void lease.
		pollTimeout = time.After(expiryPollInterval)
	}
	manager.mu.Unlock()
	if !isPinned {
		select {
		case <-pending.done:
			return pending.lease, pending.err
		case <-pinAdded:
		case <-pollTimeout:
		case <-ctx.Done():
		}
	}
	manager.mu.Lock()
	defer manager.mu.Unlock()
	if pending.lease != nil {
		return pending.lease, nil
	}
	pending.waiterCount--
	return nil, ctx.Err()
}

func (manager *Manager) handleReply(session *router.Session, inode volume.InodeID, mode metapb.WriteMode, reply router.Reply) {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	file := manager.files[inode]
	pending := file.request
	file.request = nil
	defer manager.pruneLocked(inode)
	defer close(pending.done)
	if pending.err = reply.Err; reply.Err != nil {
		return
	}
	granted := manager.addLeaseLocked(session, reply.Response.GetWriteLease(), reply.Stream, reply.Lease)
	granted.inode, granted.mode, granted.useCount = inode, mode, pending.waiterCount
	pending.lease = granted
	manager.retireCurrentLocked(file)
	if granted.id.number != 0 && granted.useCount > 0 && !granted.IsRecalled() {
		file.current = granted
	}
	granted.returnIfUnusedLocked()
}

// addLeaseLocked returns the lease of a grant that stream has carried.
func (manager *Manager) addLeaseLocked(session *router.Session, grant *metapb.WriteLease, stream router.Stream, term *router.Lease) *Lease {
	granted := &Lease{manager: manager, grant: grant, session: session, term: term, id: leaseID{stream, grant.GetId()}}
	if grant.GetId() != 0 {
		manager.granted[granted.id] = granted
		granted.term.AddWriteLeases(1)
		granted.isRecalled.Store(granted.term.IsVoid())
	}
	return granted
}

// Return gives the lease of inode back once its uses have ended.
func (manager *Manager) Return(inode volume.InodeID) {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	if file := manager.files[inode]; file != nil {
		manager.retireCurrentLocked(file)
		manager.pruneLocked(inode)
	}
}

// IsPinned reports whether inode may have changes that the client cannot see.
func (manager *Manager) IsPinned(inode volume.InodeID) bool {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	return manager.files[inode].hasPins()
}

// HandleRecall implements router.Config.OnWriteRecall.
func (manager *Manager) HandleRecall(stream router.Stream, number uint64) {
	manager.mu.Lock()
	recalled := manager.granted[leaseID{stream, number}]
	manager.mu.Unlock()
	if recalled == nil {
		// The lease was returned with a delay, or its response was discarded when the shard moved to another replica.
		stream.Acknowledge(number)
		return
	}
	manager.recall(recalled)
}

// HandleVoid commits the changes under the leases that term covered, before their replica gives the files to others.
func (manager *Manager) HandleVoid(term *router.Lease) {
	manager.recallIf(func(granted *Lease) bool { return granted.term == term })
}

func (manager *Manager) recallIf(isMatch func(*Lease) bool) {
	var matches []*Lease
	manager.mu.Lock()
	for _, granted := range manager.granted {
		if isMatch(granted) {
			matches = append(matches, granted)
		}
	}
	manager.mu.Unlock()
	for _, granted := range matches {
		manager.recall(granted)
	}
}

func (manager *Manager) recall(recalled *Lease) {
	manager.mu.Lock()
	if !recalled.isRecalled.Swap(true) {
		recalled.recallTime = time.Now()
		for _, pin := range recalled.pins {
			go pin.onRecall()
		}
	}
	inode := recalled.inode
	if file := manager.files[inode]; file != nil && file.current == recalled {
		file.current = nil
		manager.pruneLocked(inode)
	}
	recalled.returnIfUnusedLocked()
	isUsed := recalled.useCount > 0
	manager.mu.Unlock()
	if isUsed {
		manager.config.OnRecall(inode)
	}
}

func (manager *Manager) retireCurrentLocked(file *fileState) {
	if retired := file.current; retired != nil {
		file.current = nil
		retired.returnIfUnusedLocked()
	}
}

func (manager *Manager) pruneLocked(inode volume.InodeID) {
	if file := manager.files[inode]; file != nil && file.current == nil && file.request == nil && !file.hasPins() {
		delete(manager.files, inode)
	}
}
