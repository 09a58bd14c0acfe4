package client

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// transactionBackend implements txn.Backend on the client's cache and session.
type transactionBackend struct{ inodes *InodeClient }

func (backend transactionBackend) SessionID() volume.SessionID {
	return backend.inodes.router.Session().ID()
}

func (backend transactionBackend) GetRoot() volume.InodeID {
	return volume.InodeID(backend.inodes.GetRoot())
}

func (backend transactionBackend) GetClusterVersion() volume.ClusterVersion {
	return backend.inodes.router.GetClusterVersion()
}

func (backend transactionBackend) PeekEntry(name txn.Name) (*metapb.DirectoryEntry, bool) {
	view, isCached := backend.inodes.cache.GetName(getKey(name))
	return encodeEntry(name, view), isCached && !backend.inodes.writes.HasAcceptedCreate(getKey(name))
}

func (backend transactionBackend) PeekAttributes(inode volume.InodeID) *metapb.Attributes {
	if view, isCached := backend.inodes.cache.GetInode(inode); isCached {
		return view.Attributes
	}
	return nil
}

func (backend transactionBackend) Lookup(ctx context.Context, name txn.Name) (*metapb.DirectoryEntry, error) {
	if err := backend.inodes.writes.WaitForCreates(ctx, getKey(name)); err != nil {
		return nil, err
	}
	view, err := backend.inodes.metadata.Lookup(ctx, getKey(name), backend.inodes.cache.NextTick())
	return encodeEntry(name, view), err
}

func encodeEntry(name txn.Name, view metacache.NameView) *metapb.DirectoryEntry {
	return &metapb.DirectoryEntry{Name: []byte(name.Name), Inode: uint64(view.Inode), Type: view.Type}
}

func (backend transactionBackend) GetAttributes(ctx context.Context, inode volume.InodeID) (*metapb.Attributes, error) {
	view, err := backend.inodes.metadata.GetInode(ctx, backend.inodes.newCurrentQuery(inode))
	if err != nil {
		return nil, err
	}
	return view.Attributes, nil
}

func (backend transactionBackend) GetUsage(ctx context.Context, shard volume.ShardID) (*metapb.Usage, error) {
	request := &metapb.Request{Shard: uint32(shard), Kind: &metapb.Request_GetUsage{GetUsage: &metapb.GetUsage{}}}
	response, err := backend.inodes.router.Session().Call(ctx, request, nil)
	return response.GetUsage(), err
}

func (backend transactionBackend) NewInode(ctx context.Context, shard volume.ShardID) (volume.InodeID, error) {
	return backend.inodes.router.Session().NewInode(ctx, shard)
}

func (backend transactionBackend) LockDirectoryMoves(ctx context.Context) (func(), error) {
	return backend.inodes.router.Session().LockDirectoryMoves(ctx)
}

func (backend transactionBackend) PrepareLink(ctx context.Context, inode volume.InodeID) error {
	return backend.inodes.prepareLink(ctx, inode)
}

func (backend transactionBackend) MayHoldLocks() bool { return backend.inodes.locks.HasTables() }

func (backend transactionBackend) IsLocked(inode volume.InodeID) bool {
	return len(backend.inodes.locks.ListHoldings(inode)) > 0
}

func (backend transactionBackend) CommitGuardedChanges() { backend.inodes.commitChanges(time.Now()) }

func (backend transactionBackend) Submit(shard volume.ShardID, operation *metapb.NamespaceOperation, done func(*metapb.NamespaceResult, error)) {
	session, err := backend.inodes.getWritableSession()
	if err == nil {
		stamp := backend.inodes.cache.NewStamp()
		_, err = session.Submit(shard, metapb.NewOperation(operation), func(reply router.Reply) {
			backend.install(shard, operation.GetTransaction(), reply, stamp)
			done(reply.Response.GetResult().GetNamespace(), reply.Err)
		})
	}
	if err != nil {
		done(nil, err)
	}
}

// install updates the cache with the reply of shard to transaction, which is nil for a resolution.
func (backend transactionBackend) install(shard volume.ShardID, transaction *metapb.Transaction, reply router.Reply, stamp metacache.Stamp) {
	result := reply.Response.GetResult().GetNamespace()
	var keys []volume.Key
	for _, step := range transaction.GetEntries() {
		directory := volume.InodeID(step.GetDirectory())
		if directory.Shard() == shard && result.GetErrno() == 0 && step.GetInode() != step.GetExpectedInode() {
			keys = append(keys, volume.NameKey(directory, string(step.GetName())), volume.InodeKey(directory))
		}
	}
	for _, changed := range result.GetInodes() {
		keys = append(keys, volume.InodeKey(volume.InodeID(changed.GetInode())))
	}
	if transaction.GetId() == nil {
		backend.inodes.metadata.InstallResult(reply, stamp, keys...)
		return
	}
	// The reply to a prepare shows the state before the resolution, and the operation returns before that.
	for _, key := range keys {
		backend.inodes.cache.Remove(key)
	}
}
