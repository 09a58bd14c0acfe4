package client

import (
	"cmp"
	"context"
	"fmt"
	"syscall"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// maxBatchSize is the encoded size at which a batch is closed. One more item always fits in the operation.
const maxBatchSize = volume.MaxOperationSize / 4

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
	items, batch := writer.items, &metapb.Batch{Operations: writer.operations}
	if writer.items, writer.operations, writer.size = nil, nil, 0; len(items) == 0 {
		return
	}
	keys := []volume.Key{volume.InodeKey(writer.directory)}
	for _, item := range items {
		keys = append(keys, item.changed...)
	}
	var results []*metapb.NamespaceResult
	err := runMutation(ctx, func(ctx context.Context) error {
		stamp := writer.inodes.cache.NewStamp()
		operation := metapb.NewOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Batch{Batch: batch}})
		response, err := writer.session.Execute(ctx, writer.directory.Shard(), operation, func(reply router.Reply) {
			writer.inodes.metadata.InstallResult(reply, stamp, keys...)
		})
		results = response.GetResult().GetNamespace().GetResults()
		return cmp.Or(err, response.GetResult().GetNamespace().GetError())
	})
	if err == nil && len(results) != len(batch.Operations) {
		err = convertError(fmt.Errorf("a batch of %d operations returned %d results: %w", len(batch.Operations), len(results), syscall.EIO))
	}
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

// newEntryOperation returns a transaction on steps in the writer's directory. It fails with EAGAIN if the cached mode of that is outdated.
func (writer *batchWriter) newEntryOperation(caller *metapb.Caller, steps ...*metapb.EntryStep) *metapb.NamespaceOperation {
	requiresOwnership := posix.RequiresOwnership(caller, transactionBackend{writer.inodes}.PeekAttributes(writer.directory))
	for _, step := range steps {
		step.Directory, step.RequiresOwnership = uint64(writer.directory), requiresOwnership
	}
	return &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: &metapb.Transaction{Entries: steps, Caller: caller}}}
}
