package rafthost

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// A received snapshot is written to table files in the staging directory, which Open empties. One ingestion installs them.

// stagedTableSize is the size at which the next staged table file begins, in bytes.
const stagedTableSize = 64 << 20

type snapshotService struct {
	raftgrouppb.UnimplementedSnapshotTransferServer
	host *Host
}

// SendSnapshot implements raftgrouppb.SnapshotTransferServer.
func (service snapshotService) SendSnapshot(stream raftgrouppb.SnapshotTransfer_SendSnapshotServer) error {
	host := service.host
	part, err := stream.Recv()
	if err != nil {
		return err
	}
	header := part.Header
	if err := raftgroup.ValidateSnapshotHeader(header); err != nil {
		host.metrics.invalidEnvelopeLog.Do(func() { host.config.Logger.Error("refused a snapshot", "error", err) })
		return status.Error(codes.InvalidArgument, err.Error())
	}
	group := raftgroup.GroupID(header.Group)
	if err := host.reserveStaging(header); err != nil {
		return err
	}
	defer host.staging.release(group)

	tables, result := &tableWriter{store: host.store, group: group}, make(chan error, 1)
	receive := func() (*raftgrouppb.SnapshotPart, error) {
		if err := host.staging.recordProgress(group, tables.getWrittenSize(), host.store.measureSpace()); err != nil {
			return nil, err
		}
		return stream.Recv()
	}
	snapshot := raftgroup.NewStagedSnapshot(header, tables, func(err error) { result <- err })
	if err = tables.stageSnapshot(snapshot.Applied, part, receive); err == nil {
		host.events.push(func(now time.Time) { host.node.OfferSnapshot(now, snapshot) })
		if err = host.awaitVerdict(result); err != nil && status.Code(err) != codes.FailedPrecondition {
			return err // The files may still be in use.
		}
	}
	for _, path := range tables.paths {
		// Ingestion has usually moved the file, and Open removes any that remain.
		_ = host.config.FileSystem.Remove(path)
	}
	if err != nil {
		return err
	}
	return stream.SendAndClose(&raftgrouppb.SnapshotResult{})
}

// awaitVerdict returns the Node's refusal as codes.FailedPrecondition, and another error if the Host ends first.
func (host *Host) awaitVerdict(result <-chan error) error {
	select {
	case refusal := <-result:
		if refusal != nil {
			return status.Error(codes.FailedPrecondition, refusal.Error())
		}
		return nil
	case <-host.ctx.Done():
		return context.Canceled
	case <-host.store.failed:
		return status.Error(codes.Unavailable, "the metadata store has failed")
	}
}

// stageSnapshot writes part and the following ones to table files.
func (tables *tableWriter) stageSnapshot(
	applied *raftgrouppb.AppliedState, part *raftgrouppb.SnapshotPart, receive func() (*raftgrouppb.SnapshotPart, error),
) (err error) {
	defer func() { err = errors.Join(err, tables.finishTable()) }()
	if err := tables.addPair(getAppliedStateKey(tables.group), encodeAppliedState(applied)); err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSnapshotPartSize))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var hasher xxh3.Hasher
	var pairs []byte
	storedKey := tables.store.getMachineKeyspace(tables.group).Prefix
	prefixSize := len(storedKey)
	for {
		if pairs, err = decoder.DecodeAll(part.Pairs, pairs[:0]); err != nil {
			return status.Errorf(codes.InvalidArgument, "decompress snapshot part: %v", err)
		}
		_, _ = hasher.Write(pairs) // A hash never fails.
		if err := visitPairs(pairs, func(key, value []byte) error {
			storedKey = append(storedKey[:prefixSize], key...)
			return tables.addPair(storedKey, value)
		}); err != nil {
			return err
		}
		if part.Trailer != nil {
			break
		}
		if part, err = receive(); err != nil {
			return fmt.Errorf("snapshot ended before its trailer: %w", err)
		}
	}
	if hasher.Sum64() != part.Trailer.Sum {
		return status.Errorf(codes.DataLoss, "snapshot has checksum %x, expected %x", hasher.Sum64(), part.Trailer.Sum)
	}
	return nil
}

// tableWriter writes ascending pairs to a sequence of table files.
type tableWriter struct {
	store *storage
	group raftgroup.GroupID
	paths []string
	table *sstable.Writer
	// size is that of the pairs in table, and finishedSize that of the other files, in bytes.
	size         int
	finishedSize int64
}

// getWrittenSize returns about how many bytes the files have.
func (tables *tableWriter) getWrittenSize() int64 {
	if tables.table == nil {
		return tables.finishedSize
	}
	return tables.finishedSize + int64(tables.table.Raw().EstimatedSize())
}

func (tables *tableWriter) addPair(key, value []byte) error {
	if tables.size >= stagedTableSize {
		if err := tables.finishTable(); err != nil {
			return err
		}
	}
	if store := tables.store; tables.table == nil {
		path := store.getPath(stagingDirectoryName, fmt.Sprintf("%s-%d.sst", tables.group, len(tables.paths)))
		file, err := store.stateOptions.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		tables.paths = append(tables.paths, path)
		// Syncing as it goes keeps the final sync from delaying the log's.
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
		options := store.stateOptions.MakeWriterOptions(len(store.stateOptions.Levels)-1, store.state.TableFormat())
		tables.table, tables.size = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), 0
	}
	tables.size += len(key) + len(value)
	return tables.table.Set(key, value)
}

func (tables *tableWriter) finishTable() error {
	table := tables.table
	if table == nil {
		return nil
	}
	tables.finishedSize, tables.table = tables.getWrittenSize(), nil
	return table.Close()
}
