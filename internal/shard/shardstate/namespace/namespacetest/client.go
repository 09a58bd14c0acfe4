package namespacetest

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// ErrLost is the outcome of an operation that Client.Intercept dropped, or whose session is fenced.
var ErrLost = errors.New("the operation was lost")

// Drop is the delay with which Client.Intercept discards an operation.
const Drop time.Duration = -1

const retryInterval = 10 * time.Millisecond

// Client is a session. It implements txn.Backend. Each operation has a random
// delay, and PeekEntry never forgets, so plans are often stale.
type Client struct {
	Coordinator *txn.Coordinator
	// Intercept, if set, returns an extra delay for each submitted operation, or Drop. Calls are serialized.
	Intercept func(volume.ShardID, *metapb.NamespaceOperation) time.Duration

	volume   *Volume
	session  volume.SessionID
	maxDelay time.Duration
	inFlight sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand
	// counter numbers the session's operations, inodes and chunks.
	counter uint64
	seen    map[txn.Name]*metapb.DirectoryEntry
}

// NewClient opens a session whose operations take up to maxDelay.
func (v *Volume) NewClient(seed uint64, maxDelay time.Duration) *Client {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.lastSession++
	client := &Client{
		volume: v, session: v.lastSession, maxDelay: maxDelay,
		random: rand.New(rand.NewPCG(seed, uint64(v.lastSession))), seen: map[txn.Name]*metapb.DirectoryEntry{},
	}
	client.Coordinator = txn.New(client, len(v.shards))
	v.t.Cleanup(func() {
		v.Fence(client.session)
		client.Coordinator.Close()
		client.inFlight.Wait()
	})
	return client
}

func (client *Client) nextCounter() uint64 {
	client.mu.Lock()
	defer client.mu.Unlock()
	client.counter++
	return client.counter
}

func (client *Client) drawNumber(limit int) int {
	client.mu.Lock()
	defer client.mu.Unlock()
	return client.random.IntN(limit)
}

// SessionID implements txn.Backend.
func (client *Client) SessionID() volume.SessionID { return client.session }

// PeekEntry implements txn.Backend.
func (client *Client) PeekEntry(name txn.Name) (*metapb.DirectoryEntry, bool) {
	client.mu.Lock()
	defer client.mu.Unlock()
	return client.seen[name], client.seen[name] != nil
}

// PeekAttributes implements txn.Backend. It knows nothing, so the shards must correct each guess.
func (client *Client) PeekAttributes(volume.InodeID) *metapb.Attributes { return nil }

// waitForKeys returns a state of the keys' shard in which none of them is blocked.
func (client *Client) waitForKeys(ctx context.Context, keys ...volume.Key) (kv.Reader, error) {
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		store, isBlocked := client.volume.snapshot(keys[0].Inode.Shard()), false
		for _, key := range keys {
			isBlocked = isBlocked || namespace.IsBlocked(store, key)
		}
		if !isBlocked {
			return store, nil
		}
	}
	return nil, ctx.Err()
}

// Lookup implements txn.Backend.
func (client *Client) Lookup(ctx context.Context, name txn.Name) (*metapb.DirectoryEntry, error) {
	store, err := client.waitForKeys(ctx, volume.NameKey(name.Directory, name.Name))
	if err != nil {
		return nil, err
	}
	entry, errno := namespace.Lookup(store, name.Directory, name.Name)
	if errno != 0 {
		return nil, errno
	}
	client.remember(name, entry)
	return entry, nil
}

func (client *Client) remember(name txn.Name, entry *metapb.DirectoryEntry) {
	client.mu.Lock()
	defer client.mu.Unlock()
	client.seen[name] = entry
}

// GetAttributes implements txn.Backend.
func (client *Client) GetAttributes(ctx context.Context, inode volume.InodeID) (*metapb.Attributes, error) {
	store, err := client.waitForKeys(ctx, volume.InodeKey(inode))
	if err != nil {
		return nil, err
	}
	attributes, isFound := namespace.GetAttributes(store, inode)
	if !isFound {
		return nil, syscall.ESTALE
	}
	return attributes, nil
}

// GetRoot implements txn.Backend.
func (*Client) GetRoot() volume.InodeID { return volume.RootInode }

// GetClusterVersion implements txn.Backend.
func (*Client) GetClusterVersion() volume.ClusterVersion { return volume.LatestClusterVersion }

// GetUsage implements txn.Backend.
func (client *Client) GetUsage(_ context.Context, shard volume.ShardID) (*metapb.Usage, error) {
	return namespace.GetUsage(client.volume.snapshot(shard)), nil
}

// NewInode implements txn.Backend.
func (client *Client) NewInode(_ context.Context, shard volume.ShardID) (volume.InodeID, error) {
	return volume.NewInodeID(shard, uint32(client.session), uint32(client.nextCounter())), nil
}

// MayHoldLocks implements txn.Backend. The client takes no locks.
func (client *Client) MayHoldLocks() bool { return false }

// IsLocked implements txn.Backend.
func (client *Client) IsLocked(volume.InodeID) bool { return false }

// CommitGuardedChanges implements txn.Backend.
func (client *Client) CommitGuardedChanges() {}

// PrepareLink implements txn.Backend. The client buffers nothing.
func (client *Client) PrepareLink(context.Context, volume.InodeID) error { return nil }

// LockDirectoryMoves implements txn.Backend.
func (client *Client) LockDirectoryMoves(ctx context.Context) (func(), error) {
	select {
	case client.volume.moveLock <- struct{}{}:
		return func() { <-client.volume.moveLock }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Submit implements txn.Backend. Operations overtake each other, as they do when one is blocked or resent.
func (client *Client) Submit(shard volume.ShardID, operation *metapb.NamespaceOperation, done func(*metapb.NamespaceResult, error)) {
	ctx := namespace.Context{Shard: shard, Session: client.session, Sequence: client.nextCounter(), QueuesIfBlocked: true}
	delay := time.Duration(client.drawNumber(int(client.maxDelay) + 1))
	var extraDelay time.Duration
	if client.Intercept != nil {
		client.mu.Lock()
		extraDelay = client.Intercept(shard, operation)
		client.mu.Unlock()
	}
	client.inFlight.Go(func() {
		if extraDelay == Drop {
			done(nil, ErrLost)
			return
		}
		time.Sleep(delay + extraDelay)
		done(client.apply(ctx, operation))
	})
}

// apply retries operation while it is blocked.
func (client *Client) apply(ctx namespace.Context, operation *metapb.NamespaceOperation) (*metapb.NamespaceResult, error) {
	for ; ; time.Sleep(retryInterval) {
		if result := client.volume.Apply(ctx, operation); result != nil {
			return result, nil
		}
		client.volume.mu.Lock()
		isFenced := client.volume.isFenced[client.session]
		client.volume.mu.Unlock()
		if isFenced {
			return nil, ErrLost
		}
	}
}

// Execute submits operation and waits for its result. A result with an errno is also an error.
func (client *Client) Execute(shard volume.ShardID, operation *metapb.NamespaceOperation) (result *metapb.NamespaceResult, err error) {
	isDone := make(chan struct{})
	client.Submit(shard, operation, func(submitResult *metapb.NamespaceResult, submitErr error) {
		result, err = submitResult, submitErr
		close(isDone)
	})
	if <-isDone; result.GetErrno() != 0 {
		err = syscall.Errno(result.Errno)
	}
	return result, err
}

// MakeDirectory creates a directory in shard, whatever the placement policy says.
func (client *Client) MakeDirectory(parent volume.InodeID, name string, shard volume.ShardID) (volume.InodeID, error) {
	directory := txn.NewInode{Mode: syscall.S_IFDIR | 0o755, Shard: &shard}
	attributes, err := client.Coordinator.Create(context.Background(), txn.Name{Directory: parent, Name: name}, directory)
	return volume.InodeID(attributes.GetInode()), err
}
