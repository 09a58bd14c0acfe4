package client

import (
	"context"
	"math/rand/v2"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

// CreateSnapshot takes a snapshot, which holds every save that was acknowledged before the call. It needs an admin
// certificate, and fails with EEXIST if the name is taken. After EIO or EINTR, the snapshot may still appear.
func (client *Client) CreateSnapshot(ctx context.Context, name string) (*Snapshot, error) {
	request := &controlpb.CreateSnapshotRequest{Name: name, Nonce: max(rand.Uint64(), 1)}
	record, err := callAnyRegion(ctx, client.inodes, clustermap.GetControlNode,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*controlpb.SnapshotRecord, error) {
			return controlpb.NewSnapshotsClient(connection).CreateSnapshot(ctx, request)
		})
	if err != nil {
		return nil, err
	}
	return client.newSnapshot(record), nil
}

// CountFreeSnapshots returns how many snapshots can be created without taking the room that schedules and backups need.
func (client *Client) CountFreeSnapshots(ctx context.Context) (int, error) {
	list, err := client.fetchSnapshotList(ctx)
	freeCount, isScheduled := volume.MaxScheduledSnapshotCount, map[string]bool{}
	for _, schedule := range list.GetSchedules() {
		freeCount, isScheduled[schedule.Name] = freeCount-int(schedule.KeepCount), true
	}
	for _, record := range list.GetSnapshots() {
		if record.State != controlpb.SnapshotState_SNAPSHOT_STATE_DELETING && !isScheduled[record.Schedule] {
			freeCount--
		}
	}
	return max(freeCount, 0), err
}

// Delete deletes the snapshot, unless that has happened already. It needs an admin certificate.
func (snapshot *Snapshot) Delete(ctx context.Context) error {
	_, err := callAnyRegion(ctx, snapshot.inodes, clustermap.GetControlNode,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*controlpb.SnapshotList, error) {
			return controlpb.NewSnapshotsClient(connection).DeleteSnapshot(ctx, snapshot.id)
		})
	return err
}
