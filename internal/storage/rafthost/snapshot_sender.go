package rafthost

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/raftgroup"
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

// startTransfer streams the state to a follower, and tells the Node the outcome.
func (host *Host) startTransfer(transfer *raftgroup.SnapshotTransfer) {
	ctx, cancel := context.WithCancel(host.ctx)
	host.transfers[transfer] = cancel
	host.metrics.startedSnapshots.Inc()
	logger := host.config.Logger.With("group", raftgroup.GroupID(transfer.Header.Group).String(), "peer_id", transfer.GetReceiver())
	host.startGoroutine(func() {
		defer cancel()
		start := time.Now()
		err := host.sendSnapshot(ctx, transfer)
		if err != nil {
			logFailure := func() { logger.Warn("snapshot transfer failed", "error", err) }
			if status.Code(err) == codes.ResourceExhausted {
				host.stagingRefusalLog.Do(logFailure)
			} else {
				logFailure()
			}
			_ = wait.Sleep(ctx, snapshotRetryDelay) // The outcome is reported even if ctx ends.
		} else {
			host.metrics.sentSnapshots.Inc()
			logger.Info("sent snapshot", "index", transfer.Header.Applied.Index, "duration", time.Since(start))
		}
		host.events.push(func(time.Time) {
			delete(host.transfers, transfer)
			host.node.FinishTransfer(transfer, err == nil)
		})
	})
}

func (host *Host) sendSnapshot(ctx context.Context, transfer *raftgroup.SnapshotTransfer) error {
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
	stream, err := raftgrouppb.NewSnapshotTransferClient(host.config.Network.GetConnection(transfer.GetReceiver())).SendSnapshot(ctx)
	if err != nil {
		return err
	}
	view := host.store.newStateView(raftgroup.GroupID(transfer.Header.Group))
	defer view.Close()
	if err := transfer.SetAppliedState(view.applied); err != nil {
		return err
	}
	transfer.Header.Size = host.store.estimateStateSize(raftgroup.GroupID(transfer.Header.Group))

	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(snapshotPartSize))
	if err != nil {
		return err
	}
	part := &raftgrouppb.SnapshotPart{Header: transfer.Header}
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
