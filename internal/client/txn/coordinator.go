package txn

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Name is one name in a directory.
type Name struct {
	Directory volume.InodeID
	Name      string
}

// Backend is the client's access to the volume. Its methods are called
// concurrently, and the coordinator does not modify what they return.
type Backend interface {
	// SessionID returns the session under which Submit sends operations.
	SessionID() volume.SessionID
	// GetRoot returns the highest directory that the client can read.
	GetRoot() volume.InodeID
	// GetClusterVersion returns a version that every shard has reached.
	GetClusterVersion() volume.ClusterVersion
	// PeekEntry returns the entry that name was last seen to hold, which may be stale. It does no I/O.
	PeekEntry(name Name) (entry *metapb.DirectoryEntry, isKnown bool)
	// PeekAttributes returns the last seen attributes of inode, which may be stale, or nil. It does no I/O.
	PeekAttributes(inode volume.InodeID) *metapb.Attributes
	// Lookup is a linearizable read. The entry's inode is 0 if the name is absent.
	Lookup(ctx context.Context, name Name) (*metapb.DirectoryEntry, error)
	// GetAttributes is a linearizable read. It fails with ESTALE if the inode does not exist.
	GetAttributes(ctx context.Context, inode volume.InodeID) (*metapb.Attributes, error)
	// GetUsage returns recent counters of shard.
	GetUsage(ctx context.Context, shard volume.ShardID) (*metapb.Usage, error)
	// NewInode returns an unused inode number of shard.
	NewInode(ctx context.Context, shard volume.ShardID) (volume.InodeID, error)
	// PrepareLink precedes each attempt that gives an existing regular file a name. It makes the client's
	// changes of the file durable, so that the name never appears without them, and fails if they are lost.
	PrepareLink(ctx context.Context, inode volume.InodeID) error
	// MayHoldLocks is false only if IsLocked is false for every inode. Neither does I/O.
	MayHoldLocks() bool
	// IsLocked reports whether the client holds a lock on inode.
	IsLocked(inode volume.InodeID) bool
	// CommitGuardedChanges makes the client's buffered changes of all files durable, as an unlock does.
	CommitGuardedChanges()
	// Submit sends operation, after those submitted earlier, and does not wait. It calls
	// done exactly once, with an error if the outcome is unknown. done does not block.
	Submit(shard volume.ShardID, operation *metapb.NamespaceOperation, done func(*metapb.NamespaceResult, error))
	// LockDirectoryMoves waits for the volume's directory-move lock.
	LockDirectoryMoves(ctx context.Context) (unlock func(), err error)
}

// Coordinator runs operations for one client. It is safe for concurrent use.
//
// Its methods fail with a syscall.Errno as POSIX prescribes, but check permissions
// only under WithCaller. After any other error, which comes from the backend or the
// context, the operation may or may not take effect.
type Coordinator struct {
	backend     Backend
	placer      *placer
	lastNumber  atomic.Uint64
	unresolved  unresolvedTable
	keepAlives  keepAliveTable
	inodeCounts inodeCounts
	// ctx ends on Close, and with it the work in background.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// New returns a coordinator for a volume with shardCount shards.
func New(backend Backend, shardCount int) *Coordinator {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Coordinator{backend: backend, placer: newPlacer(backend, shardCount), ctx: ctx, cancel: cancel}
	c.unresolved.byDirectory = map[volume.InodeID]map[chan struct{}]struct{}{}
	c.inodeCounts.shards = make([]shardInodeCount, shardCount)
	return c
}

// Close stops background work. The shards recover the transactions that it leaves unresolved.
func (c *Coordinator) Close() {
	c.cancel()
	c.background.Wait()
}

// The backoff after a conflict with another transaction doubles between these bounds.
const (
	minBackoff = 4 * time.Millisecond
	maxBackoff = 256 * time.Millisecond
)

// errConflict makes the coordinator plan an operation again.
var errConflict = errors.New("the namespace changed while the transaction was planned")

// plan is one attempt at an operation.
type plan struct {
	transaction *metapb.Transaction
	// errno is the operation's result if the transaction commits. If it is not 0,
	// the transaction only checks the facts that the error depends on.
	errno syscall.Errno
}

// run plans and executes an operation until its preconditions hold. It returns the inodes that changed.
func (c *Coordinator) run(ctx context.Context, makePlan func(*view) (plan, error)) ([]*metapb.Attributes, error) {
	view := newView(c.backend)
	state := c.newContention()
	defer state.release()
	for {
		attempt, err := makePlan(view)
		if err == nil {
			err = c.prepareLinks(ctx, attempt.transaction)
		}
		var outcome outcome
		if err == nil {
			state.commitBeforeRemovals(attempt.transaction)
			attempt.transaction.PathChecks = c.listPathChecks(ctx)
			view.addCaller(attempt.transaction, GetCaller(ctx))
			outcome, err = state.execute(ctx, view, attempt.transaction)
		}
		if err == nil && attempt.errno != 0 {
			return nil, attempt.errno
		}
		if !errors.Is(err, errConflict) {
			return outcome.inodes, err
		}
		if err := state.escalate(ctx, view, attempt.transaction, outcome); err != nil {
			return nil, err
		}
	}
}

func (c *Coordinator) prepareLinks(ctx context.Context, transaction *metapb.Transaction) error {
	for _, step := range transaction.Entries {
		if step.Type != syscall.S_IFREG || step.Inode == step.ExpectedInode || transaction.NewInode != nil {
			continue
		}
		if err := c.backend.PrepareLink(ctx, volume.InodeID(step.Inode)); err != nil {
			return err
		}
	}
	return nil
}
