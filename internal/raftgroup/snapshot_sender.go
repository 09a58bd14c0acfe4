package raftgroup

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

const (
	maxSnapshotSenderCount = 4
	snapshotPartSize       = 1 << 20
	// snapshotIdleTimeout ends a transfer that makes no progress.
	snapshotIdleTimeout = 30 * time.Second
	snapshotRetryDelay  = time.Second
)

// pairHasher hashes a sequence of keys and values.
type pairHasher struct {
	hasher xxh3.Hasher
	buffer []byte
}

func (hasher *pairHasher) addPair(key, value []byte) {
	hasher.buffer = binary.AppendUvarint(binary.AppendUvarint(hasher.buffer[:0], uint64(len(key))), uint64(len(value)))
	hasher.buffer = append(append(hasher.buffer, key...), value...)
	_, _ = hasher.hasher.Write(hasher.buffer) // A hash never fails.
}

func (hasher *pairHasher) getSum() uint64 { return hasher.hasher.Sum64() }

// snapshotTransfer identifies one attempt to send a snapshot.
type snapshotTransfer struct{ cancel context.CancelFunc }

// startSnapshotSender streams the state to the replica that message addresses, and tells Raft the outcome.
func (host *Host) startSnapshotSender(replica *replica, message *raftpb.Message) {
	header := &raftgrouppb.SnapshotHeader{
		Version: formatVersion, Group: uint32(replica.group), From: replica.id, To: message.GetTo(), Term: message.GetTerm(),
	}
	// A transfer is useless once this leader's term has ended or the follower is removed.
	ctx, cancel := context.WithCancel(host.ctx)
	leadership := replica.leadership
	if leadership == nil || leadership.term != header.Term {
		cancel()
		return
	}
	leadership.cancelSnapshot(header.To)
	transfer := &snapshotTransfer{cancel}
	leadership.snapshotTransfers[header.To] = transfer
	host.startGoroutine(func() {
		defer cancel()
		outcome, start := raft.SnapshotFinish, time.Now()
		if err := host.sendSnapshot(ctx, header); err != nil {
			outcome = raft.SnapshotFailure
			replica.logger.Warn("snapshot transfer failed", "peer_id", getReplicaNode(header.To), "error", err)
			select {
			case <-ctx.Done():
			case <-time.After(snapshotRetryDelay):
			}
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

	var hasher pairHasher
	part, buffer := &raftgrouppb.SnapshotPart{Header: header}, make([]byte, 0, snapshotPartSize)
	view.Scan(nil, nil, func(key, value []byte) bool {
		if len(buffer)+len(key)+len(value) > cap(buffer) {
			idleTimer.Reset(snapshotIdleTimeout)
			err = stream.Send(part)
			part, buffer = &raftgrouppb.SnapshotPart{}, make([]byte, 0, max(snapshotPartSize, len(key)+len(value)))
		}
		hasher.addPair(key, value)
		start := len(buffer)
		buffer = append(append(buffer, key...), value...)
		part.Keys = append(part.Keys, slices.Clip(buffer[start:start+len(key)]))
		part.Values = append(part.Values, slices.Clip(buffer[start+len(key):]))
		return err == nil
	})
	if err == nil {
		part.Trailer = &raftgrouppb.SnapshotTrailer{Sum: hasher.getSum()}
		err = stream.Send(part)
	}
	// Send reports the receiver's error as io.EOF.
	if err == nil || errors.Is(err, io.EOF) {
		idleTimer.Reset(snapshotIdleTimeout)
		_, err = stream.CloseAndRecv()
	}
	return err
}
