package rafthost

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// resendInterval is how long Execute waits for its entry under an unchanged leader.
const resendInterval = time.Second

// groupHandle adds the stored state and the blocking calls of raftgroup.Group to a Handle.
type groupHandle struct {
	*raftgroup.Handle
	store  *storage
	reader kv.Reader

	mu           sync.Mutex
	lastSequence uint64
	calls        map[uint64]chan<- raftgroup.Entry
}

func newGroupHandle(store *storage, handle *raftgroup.Handle) *groupHandle {
	return &groupHandle{
		Handle: handle, store: store, reader: store.getMachineKeyspace(handle.ID()).NewReader(store.state), calls: make(map[uint64]chan<- raftgroup.Entry),
	}
}

func (handle *groupHandle) GetReader() kv.Reader { return handle.reader }
func (handle *groupHandle) NewSnapshot() raftgroup.Snapshot {
	return handle.store.newStateView(handle.ID())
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

func (handle *groupHandle) executeCall(ctx context.Context, data []byte) (raftgroup.Entry, error) {
	applied := make(chan raftgroup.Entry, 1)
	handle.mu.Lock()
	handle.lastSequence++
	sequence := handle.lastSequence
	handle.calls[sequence] = applied
	handle.mu.Unlock()
	defer handle.takeCall(sequence)

	resendTimer := time.NewTimer(resendInterval)
	defer resendTimer.Stop()
	for {
		roleChanged := handle.WatchRole()
		err := handle.ProposeCall(sequence, data)
		if err != nil && !errors.Is(err, raftgroup.ErrNoLeader) && !errors.Is(err, raftgroup.ErrOverloaded) {
			return raftgroup.Entry{}, err
		}
		select {
		case entry := <-applied:
			return entry, nil
		case <-ctx.Done():
			return raftgroup.Entry{}, errors.Join(ctx.Err(), err)
		case <-handle.Done():
			return raftgroup.Entry{}, raftgroup.ErrClosed
		case <-roleChanged:
		case <-resendTimer.C:
		}
		resendTimer.Reset(resendInterval)
	}
}

// takeCall unregisters a call and returns its channel, or nil if it has ended.
func (handle *groupHandle) takeCall(sequence uint64) chan<- raftgroup.Entry {
	handle.mu.Lock()
	defer handle.mu.Unlock()
	applied := handle.calls[sequence]
	delete(handle.calls, sequence)
	return applied
}
