package client

import (
	"cmp"
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// maxBatchSize is the encoded size at which a batch is closed. One more item always fits in the operation.
const maxBatchSize = volume.MaxOperationSize / 4

// The delay before a blocked operation of a batch is repeated doubles between these bounds.
const (
	minBlockedBackoff = 4 * time.Millisecond
	maxBlockedBackoff = 256 * time.Millisecond
)

// batchItem is the change of one name. All its operations are in one log entry, so no client sees a state between them.
type batchItem struct {
	// err receives the first error of operations.
	err        *error
	changed    []volume.Key
	operations []*metapb.NamespaceOperation
	// cleanup, if not nil, follows operations. Its result is ignored.
	cleanup *metapb.NamespaceOperation
}

// batchWriter packs changes of one directory into few log entries.
type batchWriter struct {
	inodes    *InodeClient
	session   *router.Session
	directory volume.InodeID

	items      []batchItem
	operations []*metapb.NamespaceOperation
	size       int
}

// addItem first commits the earlier items if item does not fit beside them.
func (writer *batchWriter) addItem(ctx context.Context, item batchItem) {
	operations := item.operations
	if item.cleanup != nil {
		operations = append(operations, item.cleanup)
	}
	if writer.size >= maxBatchSize || len(writer.operations)+len(operations) > posix.MaxBatchOperationCount {
		writer.commitItems(ctx)
	}
	writer.items, writer.operations = append(writer.items, item), append(writer.operations, operations...)
	for _, operation := range operations {
		writer.size += operation.SizeVT()
	}
}

// commitItems sends the added items as one operation, and records their outcomes.
func (writer *batchWriter) commitItems(ctx context.Context) {
	items, operations := writer.items, writer.operations
	if writer.items, writer.operations, writer.size = nil, nil, 0; len(items) == 0 {
		return
	}
	var keys []volume.Key
	for _, item := range items {
		keys = append(keys, item.changed...)
	}
	var results []*metapb.NamespaceResult
	err := runMutation(ctx, func(ctx context.Context) (err error) {
		results, err = writer.inodes.executeBatch(ctx, writer.session, writer.directory, operations, keys...)
		return err
	})
	for _, item := range items {
		if *item.err = err; err != nil {
			continue
		}
		for _, result := range results[:len(item.operations)] {
			*item.err = cmp.Or(*item.err, result.GetError())
		}
		if results = results[len(item.operations):]; item.cleanup != nil {
			results = results[1:]
		}
	}
}

// executeBatch commits operations, which change inode and changedKeys, under the path and the caller of ctx. It returns a result for each.
func (inodes *InodeClient) executeBatch(ctx context.Context, session *router.Session, inode volume.InodeID,
	operations []*metapb.NamespaceOperation, changedKeys ...volume.Key,
) ([]*metapb.NamespaceResult, error) {
	changedKeys = append(changedKeys, volume.InodeKey(inode))
	result, err := inodes.transactions.RunGuarded(ctx, inode, func(guard *metapb.Transaction) (*metapb.NamespaceResult, error) {
		stamp := inodes.cache.NewStamp()
		batch := &metapb.NamespaceOperation_Batch{Batch: &metapb.Batch{Operations: operations, Guard: guard}}
		response, err := session.Execute(ctx, inode.Shard(), metapb.NewOperation(&metapb.NamespaceOperation{Kind: batch}), func(reply router.Reply) {
			inodes.metadata.InstallResult(reply, stamp, changedKeys...)
		})
		return response.GetResult().GetNamespace(), err
	})
	if err = cmp.Or(err, result.GetError()); err == nil && len(result.GetResults()) != len(operations) {
		err = fmt.Errorf("a batch of %d operations returned %d results: %w", len(operations), len(result.GetResults()), syscall.EIO)
	}
	return result.GetResults(), err
}

// executeUnderPath commits operation, which changes only inode, if the path of ctx holds.
func (inodes *InodeClient) executeUnderPath(ctx context.Context, inode volume.InodeID, operation *metapb.NamespaceOperation) error {
	if err := inodes.writes.SyncInode(ctx, inode); err != nil {
		return err
	}
	backoff := wait.Backoff{Min: minBlockedBackoff, Max: maxBlockedBackoff}
	for {
		session, err := inodes.getWritableSession()
		if err != nil {
			return err
		}
		results, err := inodes.executeBatch(ctx, session, inode, []*metapb.NamespaceOperation{operation})
		if err != nil {
			return err
		}
		// A batch does not wait for an intent or an upload on the inode.
		if syscall.Errno(results[0].GetErrno()) != syscall.EAGAIN {
			return results[0].GetError()
		}
		if wait.Sleep(ctx, backoff.Next()) != nil {
			return ctx.Err()
		}
	}
}

// newEntryOperation returns a transaction on steps in the writer's directory. It fails with EAGAIN if the cached mode of that is outdated.
func (writer *batchWriter) newEntryOperation(caller *metapb.Caller, steps ...*metapb.EntryStep) *metapb.NamespaceOperation {
	requiresOwnership := posix.RequiresOwnership(caller, transactionBackend{writer.inodes}.PeekAttributes(writer.directory))
	for _, step := range steps {
		step.Directory, step.RequiresOwnership = uint64(writer.directory), requiresOwnership
	}
	return &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: &metapb.Transaction{Entries: steps, Caller: caller}}}
}
