package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	maxSnapshotSenderCount = 4
	// A part is closed at snapshotPartSize bytes before compression. Its last pair may take it to maxSnapshotPartSize.
	snapshotPartSize    = 1 << 20
	maxSnapshotPartSize = 15 << 20
	// snapshotScanRate limits the state that a node reads and compresses for snapshots, in bytes per second.
	snapshotScanRate = 256 << 20
	// snapshotIdleTimeout ends a transfer that makes no progress.
	snapshotIdleTimeout = 30 * time.Second
	snapshotRetryDelay  = time.Second
)

// snapshotTransfer identifies one attempt to send a snapshot.
type snapshotTransfer struct{ cancel context.CancelFunc }

// startSnapshotSender streams the state to the replica that message addresses, and tells Raft the outcome.
func (host *Host) startSnapshotSender(replica *replica, message *raftpb.Message) {
	header := &raftgrouppb.SnapshotHeader{
		Version: wireVersion, Group: uint32(replica.group), From: replica.id, To: message.GetTo(), Term: message.GetTerm(),
	}
	// A transfer is useless once this leader's term has ended or the follower is removed.
	ctx, cancel := context.WithCancel(host.ctx)
	leadership := replica.leadership
	if leadership == nil || leadership.term != header.Term {
		cancel()
		return
	}
	leadership.cancelSnapshot(header.To)
	host.metrics.startedSnapshots.Inc()
	transfer := &snapshotTransfer{cancel}
	leadership.snapshotTransfers[header.To] = transfer
	host.startGoroutine(func() {
		defer cancel()
		outcome, start := raft.SnapshotFinish, time.Now()
		if err := host.sendSnapshot(ctx, header); err != nil {
			outcome = raft.SnapshotFailure
			replica.logger.Warn("snapshot transfer failed", "peer_id", getReplicaNode(header.To), "error", err)
			_ = wait.Sleep(ctx, snapshotRetryDelay) // The outcome is reported even if ctx ends.
		} else {
			host.metrics.sentSnapshots.Inc()
			replica.logger.Info("sent snapshot", "peer_id", getReplicaNode(header.To), "index", header.Applied.Index, "duration", time.Since(start))
		}
		host.events.push(func() {
			// Raft would take the outcome of a superseded transfer for that of the latest.
			if replica.leadership == leadership && leadership.snapshotTransfers[header.To] == transfer {
				replica.node.ReportSnapshot(header.To, outcome)
			}
		})
	})
}

func (host *Host) sendSnapshot(ctx context.Context, header *raftgrouppb.SnapshotHeader) error {
	select {
	case host.snapshotSenders <- struct{}{}:
		defer func() { <-host.snapshotSenders }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(snapshotIdleTimeout, cancel)
	defer idleTimer.Stop()
	stream, err := raftgrouppb.NewSnapshotTransferClient(host.config.Network.GetConnection(getReplicaNode(header.To))).SendSnapshot(ctx)
	if err != nil {
		return err
	}
	view := host.store.newStateView(GroupID(header.Group))
	defer view.Close()
	// The view is usually newer than the index that Raft asked for, which is as good.
	if header.Applied = view.applied; view.applied.Replica != header.From || view.applied.Term > header.Term {
		return errors.New("the replica is no longer the leader")
	}

	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(snapshotPartSize))
	if err != nil {
		return err
	}
	part := &raftgrouppb.SnapshotPart{Header: header}
	sum, err := view.scanInParts(snapshotPartSize, func(pairs []byte) error {
		idleTimer.Reset(snapshotIdleTimeout)
		part.Pairs = encoder.EncodeAll(pairs, nil)
		err := cmp.Or(host.snapshotLimiter.WaitN(ctx, min(len(pairs), snapshotPartSize)), stream.Send(part))
		part = &raftgrouppb.SnapshotPart{}
		return err
	})
	if err == nil {
		part.Trailer = &raftgrouppb.SnapshotTrailer{Sum: sum}
		err = stream.Send(part)
	}
	// Send reports the receiver's error as io.EOF.
	if err == nil || errors.Is(err, io.EOF) {
		idleTimer.Reset(snapshotIdleTimeout)
		_, err = stream.CloseAndRecv()
	}
	return err
}
