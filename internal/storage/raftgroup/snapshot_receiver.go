package raftgroup

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

// A snapshot is installed in three steps, and a crash after any of them is safe:
//
//  1. The stream is written to table files in the staging directory, which Open empties.
//  2. One ingestion replaces the group's state and applied index, atomically and durably.
//  3. The log is reset to that index. loadSlot repeats this step if it is missing.
//
// Only then does Raft acknowledge the snapshot.

// stagedTableSize is the size at which the next staged table file begins, in bytes.
const stagedTableSize = 64 << 20

// stagedSnapshot is a snapshot after step 1.
type stagedSnapshot struct {
	header *raftgrouppb.SnapshotHeader
	// applied names the receiving replica.
	applied *raftgrouppb.AppliedState
	paths   []string
	// onIngested runs on the event loop after step 2.
	onIngested func()
	// result receives one value, once the files are no longer needed.
	result chan error
}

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
	if header.GetVersion() != wireVersion || header.Group > uint32(ControlGroup) || header.Applied.GetIndex() == 0 ||
		header.Applied.Term == 0 || header.Applied.Term > header.Term || len(header.Applied.Configuration.GetVoters()) == 0 {
		err := status.Errorf(codes.InvalidArgument, "invalid snapshot header {%v}, expected version %d", header, wireVersion)
		host.metrics.invalidEnvelopeLog.Do(func() { host.config.Logger.Error("refused a snapshot", "error", err) })
		return err
	}
	isReceiving := &host.snapshotReceivers[header.Group]
	if isReceiving.Swap(true) {
		return status.Errorf(codes.Aborted, "%s is already receiving a snapshot", GroupID(header.Group))
	}
	defer isReceiving.Store(false)

	snapshot := &stagedSnapshot{header: header, applied: header.Applied.CloneVT(), result: make(chan error, 1)}
	snapshot.applied.Replica = header.To
	if err = host.stageSnapshot(snapshot, part, stream.Recv); err == nil {
		host.events.push(func() { host.offerSnapshot(snapshot) })
		select {
		case err = <-snapshot.result:
		case <-host.ctx.Done():
			return context.Canceled
		case <-host.store.failed:
			return status.Error(codes.Unavailable, "the metadata store has failed")
		}
	}
	for _, path := range snapshot.paths {
		// Ingestion has usually moved the file, and Open removes any that remain.
		_ = host.config.FileSystem.Remove(path)
	}
	if err != nil {
		return err
	}
	return stream.SendAndClose(&raftgrouppb.SnapshotResult{})
}

// stageSnapshot writes part and the following ones to table files.
func (host *Host) stageSnapshot(
	snapshot *stagedSnapshot, part *raftgrouppb.SnapshotPart, receive func() (*raftgrouppb.SnapshotPart, error),
) (err error) {
	group := GroupID(snapshot.header.Group)
	tables := &tableWriter{store: host.store, snapshot: snapshot}
	defer func() { err = errors.Join(err, tables.finishTable()) }()
	if err := tables.addPair(getAppliedStateKey(group), mustMarshal(snapshot.applied)); err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSnapshotPartSize))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var hasher xxh3.Hasher
	var pairs []byte
	storedKey := host.store.getMachineKeyspace(group).Prefix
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
	store    *storage
	snapshot *stagedSnapshot
	table    *sstable.Writer
	size     int
}

func (tables *tableWriter) addPair(key, value []byte) error {
	if tables.size >= stagedTableSize {
		if err := tables.finishTable(); err != nil {
			return err
		}
	}
	if store, snapshot := tables.store, tables.snapshot; tables.table == nil {
		path := store.getPath(stagingDirectoryName, fmt.Sprintf("%s-%d.sst", GroupID(snapshot.header.Group), len(snapshot.paths)))
		file, err := store.stateOptions.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		snapshot.paths = append(snapshot.paths, path)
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
	tables.table = nil
	return table.Close()
}

// offerSnapshot lets Raft decide whether the replica needs snapshot.
func (host *Host) offerSnapshot(snapshot *stagedSnapshot) {
	header := snapshot.header
	replica := host.getReplica(header.Group, header.To)
	sender := host.getPeer(getReplicaNode(header.From))
	if replica == nil || replica.snapshot != nil || !host.canExchange(sender) || sender.isAbandoned() {
		snapshot.result <- status.Errorf(codes.FailedPrecondition, "replica %x of %s is not running", header.To, GroupID(header.Group))
		return
	}
	replica.process()
	replica.offeredSnapshot = snapshot
	replica.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &header.From, To: &header.To, Term: &header.Term, Snapshot: toRaftSnapshot(snapshot.applied),
	})
	replica.process()
	replica.offeredSnapshot = nil
	if replica.snapshot == nil {
		snapshot.result <- nil
	}
}

// beginSnapshotInstall runs steps 2 and 3 for the offered snapshot, which Raft has accepted in message.
func (replica *replica) beginSnapshotInstall(message *raftpb.Message) {
	snapshot := replica.offeredSnapshot
	applied := snapshot.applied
	replica.snapshot = snapshot
	finishInstall := func() {
		replica.reset(applied.Index, applied.Term)
		replica.submittedIndex, replica.dispatchedIndex = applied.Index, applied.Index
		replica.configuration, replica.configurationIndex, replica.lastChangeIndex = applied.Configuration, applied.Index, applied.Index
		replica.snapshot = nil
		replica.election.observeMessage(raftpb.MsgApp, snapshot.header.From)
		replica.deliverResponses(message.Responses)
		replica.logger.Info("installed snapshot", "index", applied.Index)
		snapshot.result <- nil
	}
	snapshot.onIngested = func() {
		if !replica.isStopped {
			replica.record.TruncatedIndex, replica.record.TruncatedTerm = applied.Index, applied.Term
			replica.submitWrite(encodeLogReset(replica.group, replica.record), finishInstall)
		}
	}
	replica.applier.tasks.push(applyTask{snapshot: snapshot})
}
