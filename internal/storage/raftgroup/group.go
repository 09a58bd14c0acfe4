package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/storage/kv"
)

const (
	// maxQueuedProposalSize bounds the proposals of one group that wait for the event loop, in bytes.
	maxQueuedProposalSize = 32 << 20
	// resendInterval is how long Execute waits for its entry under an unchanged leader.
	resendInterval = time.Second
)

// groupHandle implements Group. It is the part of a replica that any goroutine may use.
type groupHandle struct {
	host   *Host
	id     GroupID
	reader kv.Reader
	// nonce distinguishes this handle's calls from all others in the log.
	nonce uint64
	// closed is closed when the replica stops.
	closed       chan struct{}
	role         atomic.Pointer[publishedRole]
	hasProposals atomic.Bool
	// isScanning is set while a checksum of the state is being computed.
	isScanning atomic.Bool

	mu           sync.Mutex
	proposals    [][]byte
	proposalSize int
	lastSequence uint64
	calls        map[uint64]chan<- Entry
}

type publishedRole struct {
	Role
	superseded chan struct{}
}

func newGroupHandle(host *Host, id GroupID) *groupHandle {
	handle := &groupHandle{
		host: host, id: id, reader: host.store.getMachineKeyspace(id).NewReader(host.store.state),
		nonce: newNonce(), closed: make(chan struct{}), calls: make(map[uint64]chan<- Entry),
	}
	handle.role.Store(&publishedRole{superseded: make(chan struct{})})
	return handle
}

func (handle *groupHandle) ID() GroupID           { return handle.id }
func (handle *groupHandle) GetRole() Role         { return handle.role.Load().Role }
func (handle *groupHandle) GetReader() kv.Reader  { return handle.reader }
func (handle *groupHandle) NewSnapshot() Snapshot { return handle.host.store.newStateView(handle.id) }

func (handle *groupHandle) publishRole(role Role) {
	close(handle.role.Swap(&publishedRole{role, make(chan struct{})}).superseded)
}

func (handle *groupHandle) isClosed() bool {
	select {
	case <-handle.closed:
		return true
	default:
		return false
	}
}

func (handle *groupHandle) Propose(data []byte) error {
	return handle.proposeFrame(entryFrame{kind: entryKindProposal, data: data})
}

func (handle *groupHandle) proposeFrame(frame entryFrame) error {
	switch {
	case len(frame.data) > MaxProposalSize:
		return fmt.Errorf("%w: %d bytes, limit %d", ErrTooLarge, len(frame.data), MaxProposalSize)
	case handle.isClosed():
		return ErrClosed
	case handle.GetRole().Leader == 0:
		return ErrNoLeader
	}
	encoded := frame.encode()
	handle.mu.Lock()
	if handle.proposalSize+len(encoded) > maxQueuedProposalSize {
		handle.mu.Unlock()
		return ErrOverloaded
	}
	handle.proposals = append(handle.proposals, encoded)
	handle.proposalSize += len(encoded) + entryOverhead
	handle.mu.Unlock()
	if !handle.hasProposals.Swap(true) {
		handle.host.events.wake()
	}
	return nil
}

func (handle *groupHandle) takeProposals() [][]byte {
	if !handle.hasProposals.Load() {
		return nil
	}
	handle.hasProposals.Store(false)
	handle.mu.Lock()
	defer handle.mu.Unlock()
	proposals := handle.proposals
	handle.proposals, handle.proposalSize = nil, 0
	return proposals
}

func (handle *groupHandle) Execute(ctx context.Context, data []byte) (any, error) {
	entry, err := handle.executeCall(ctx, data)
	return entry.Result, err
}

// ReadIndex commits an entry instead of using Raft's read index. With early
// commit, a follower may have applied entries beyond the leader's commit index,
// and an entry costs a follower one round trip where a read index costs two.
func (handle *groupHandle) ReadIndex(ctx context.Context) (uint64, error) {
	entry, err := handle.executeCall(ctx, nil)
	return entry.Index, err
}

func (handle *groupHandle) executeCall(ctx context.Context, data []byte) (Entry, error) {
	applied := make(chan Entry, 1)
	handle.mu.Lock()
	handle.lastSequence++
	sequence := handle.lastSequence
	handle.calls[sequence] = applied
	handle.mu.Unlock()
	defer handle.takeCall(sequence)

	resendTimer := time.NewTimer(resendInterval)
	defer resendTimer.Stop()
	for {
		roleChanged := handle.role.Load().superseded
		err := handle.proposeFrame(entryFrame{kind: entryKindCall, call: callID{handle.nonce, sequence}, data: data})
		if err != nil && !errors.Is(err, ErrNoLeader) && !errors.Is(err, ErrOverloaded) {
			return Entry{}, err
		}
		select {
		case entry := <-applied:
			return entry, nil
		case <-ctx.Done():
			return Entry{}, errors.Join(ctx.Err(), err)
		case <-handle.closed:
			return Entry{}, ErrClosed
		case <-roleChanged:
		case <-resendTimer.C:
		}
		resendTimer.Reset(resendInterval)
	}
}

// takeCall unregisters a call and returns its channel, or nil if it has ended.
func (handle *groupHandle) takeCall(sequence uint64) chan<- Entry {
	handle.mu.Lock()
	defer handle.mu.Unlock()
	applied := handle.calls[sequence]
	delete(handle.calls, sequence)
	return applied
}
