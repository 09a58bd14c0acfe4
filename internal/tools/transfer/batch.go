package transfer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxSmallFileSize is the largest file that is created in a batch.
	maxSmallFileSize = 1 << 20
	// maxBatchDataSize is the amount of data at which a batch is closed.
	maxBatchDataSize = 8 << 20
	// uploadCost is charged against maxBufferedSize for each chunk: its goroutine and buffers, in bytes.
	uploadCost = 16 << 10
)

// isBatched reports whether a copy of current can share a commit with others.
func (t *transfer) isBatched(current item) bool {
	parent, isInVolume := current.parent.directory.(*volumeDirectory)
	if !isInVolume || t.IsDryRun || current.source.getType() != syscall.S_IFREG || current.source.Size > maxSmallFileSize {
		return false
	}
	existing := current.existing
	return existing == nil || !existing.IsDirectory() && t.checkNotInput(existing.id) == nil && volume.InodeID(existing.Inode).Shard() == volume.InodeID(parent.inode).Shard()
}

// copyBatch creates and verifies files of one directory. Those that meet another change or a quota are copied alone.
func (t *transfer) copyBatch(ctx context.Context, batch []item) {
	var retries sync.WaitGroup
	defer retries.Wait()
	var copies []item
	var created []*entry
	for index, result := range t.createSmallFiles(ctx, batch) {
		switch current := batch[index]; {
		case errors.Is(result.err, syscall.EAGAIN), errors.Is(result.err, syscall.EEXIST), errors.Is(result.err, errUnstable), errors.Is(result.err, syscall.EDQUOT):
			t.spawn(&retries, func() { t.copyAlone(ctx, current) })
		case result.err != nil:
			t.finishFile(ctx, current, nil, result.err)
		default:
			if current.existing != nil {
				t.recordRelease()
			}
			t.recordChange(ActionCopy, current.parent, current.name)
			t.progress.CopiedBytes.Add(current.source.Size)
			copies, created = append(copies, current), append(created, result.entry)
		}
	}
	for index, err := range t.verifyCopies(ctx, copies) {
		t.finishFile(ctx, copies[index], created[index], err)
	}
}

func (t *transfer) createSmallFiles(ctx context.Context, batch []item) []lookupResult {
	batch[0].parent.isChanged.Store(true)
	parent := batch[0].parent.directory.(*volumeDirectory)
	if err := parent.getShardLoad().Acquire(ctx, int64(len(batch))); err != nil {
		return slices.Repeat([]lookupResult{{err: err}}, len(batch))
	}
	defer parent.getShardLoad().Release(int64(len(batch)))
	var dataSize int64
	for _, current := range batch {
		if dataSize += int64(current.source.Size); current.source.Size > volume.MaxInlineSize {
			dataSize += uploadCost
		}
	}
	if err := t.memory.Acquire(ctx, dataSize); err != nil {
		return slices.Repeat([]lookupResult{{err: err}}, len(batch))
	}
	defer t.memory.Release(dataSize)

	results := make([]lookupResult, len(batch))
	var files []client.NewFile
	var indexes []int
	for index, current := range batch {
		expected := t.getExpected(current.source)
		file := client.NewFile{
			Name: current.name, Mode: expected.Mode & permissionBits, UID: expected.UID, GID: expected.GID,
			AccessTime: expected.AccessTime, ModifyTime: expected.ModifyTime, Xattrs: expected.Xattrs, Replaces: current.existing != nil,
		}
		if file.Data, results[index].err = readSmallFile(ctx, current.source); results[index].err == nil {
			files, indexes = append(files, file), append(indexes, index)
		}
	}
	for index, result := range parent.createFiles(ctx, files) {
		results[indexes[index]] = result
	}
	return results
}

func readSmallFile(ctx context.Context, source *entry) ([]byte, error) {
	reader, err := source.parent.openFile(ctx, source)
	if err != nil {
		return nil, describeSourceError(err)
	}
	defer reader.close()
	data := make([]byte, source.Size)
	if err := reader.readRange(ctx, data, 0); err != nil {
		return nil, err
	}
	return data, checkUnchanged(ctx, reader, source, false)
}
