package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/tools/transfer"
)

// A CSI snapshot is one directory in a snapshot of the whole volume. Its ID is that snapshot's name, followed by the directory's path.

// snapshotPrefix starts the names of the snapshots that CreateSnapshot takes. DeleteSnapshot refuses any other.
const snapshotPrefix = "csi-"

// restoreParallelism is below that of kivo restore, because the controller has little memory.
const restoreParallelism = 64

// getSnapshotName returns a name whose stem depends on the request's name alone, so that a request for another volume finds the conflict.
func getSnapshotName(requestName, volumeID string) (name, stem string) {
	const requestHashSize, volumeHashSize = 20, 8
	stem = snapshotPrefix + hashName(requestName)[:requestHashSize] + "-"
	return stem + hashName(volumeID)[:volumeHashSize], stem
}

// splitSnapshotID fails with NotFound for an ID that cannot name a snapshot.
func splitSnapshotID(id string) (name, volumeID string, _ error) {
	if index := strings.IndexByte(id, '/'); index > 0 && checkVolumeID(id[index:]) == nil {
		return id[:index], id[index:], nil
	}
	return "", "", status.Errorf(codes.NotFound, "snapshot ID %q: expected a snapshot's name and a path, such as nightly/sites/blog", id)
}

func (service *controllerService) requireSnapshots() error {
	if !service.options.ManagesSnapshots {
		return status.Error(codes.Unimplemented, "the plugin runs without --snapshots")
	}
	return nil
}

func (service *controllerService) CreateSnapshot(
	ctx context.Context, request *csi.CreateSnapshotRequest,
) (*csi.CreateSnapshotResponse, error) {
	volumeID := request.GetSourceVolumeId()
	name, stem := getSnapshotName(request.GetName(), volumeID)
	err := cmp.Or(service.requireSnapshots(), requireField("name", request.GetName()), requireField("source_volume_id", volumeID),
		checkVolumeID(volumeID))
	if err != nil {
		return nil, err
	}
	if maxSize := maxVolumeIDSize - len(name); len(volumeID) > maxSize {
		return nil, status.Errorf(codes.InvalidArgument, "source_volume_id has %d bytes, and a snapshot's ID has room for %d",
			len(volumeID), maxSize)
	}
	for key := range request.GetParameters() {
		if !strings.HasPrefix(key, kubernetesPrefix) {
			return nil, status.Errorf(codes.InvalidArgument, "unknown parameter %q: a snapshot has none", key)
		}
	}
	var snapshot *client.Snapshot
	if err := service.changeVolume(ctx, stem, func(connection *client.Client) (err error) {
		snapshot, err = takeSnapshot(ctx, connection, name, stem, volumeID)
		return err
	}); err != nil {
		return nil, err
	}
	return &csi.CreateSnapshotResponse{Snapshot: &csi.Snapshot{
		SnapshotId: name + volumeID, SourceVolumeId: volumeID, CreationTime: timestamppb.New(snapshot.Time), ReadyToUse: true,
	}}, nil
}

// takeSnapshot returns the snapshot of an earlier call, if there is one.
func takeSnapshot(ctx context.Context, connection *client.Client, name, stem, volumeID string) (*client.Snapshot, error) {
	snapshots, err := connection.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range snapshots {
		if snapshot.Name == name {
			return snapshot, nil
		} else if strings.HasPrefix(snapshot.Name, stem) {
			return nil, status.Errorf(codes.AlreadyExists, "the name belongs to snapshot %s, of another volume than %s", snapshot.Name,
				volumeID)
		}
	}
	if _, err := connection.Resolve(ctx, volumeID+"/"); err != nil {
		return nil, err
	}
	snapshot, err := connection.CreateSnapshot(ctx, name)
	if errors.Is(err, fs.ErrExist) {
		return nil, status.Errorf(codes.Aborted, "an earlier call is still creating snapshot %s", name)
	} else if client.GetErrno(err) == syscall.EIO {
		// Unlike other codes, this one makes the caller repeat or delete a snapshot that may still appear.
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return snapshot, err
}

func (service *controllerService) DeleteSnapshot(
	ctx context.Context, request *csi.DeleteSnapshotRequest,
) (*csi.DeleteSnapshotResponse, error) {
	name, _, err := splitSnapshotID(request.GetSnapshotId())
	if err = cmp.Or(service.requireSnapshots(), requireField("snapshot_id", request.GetSnapshotId()), err); err == nil {
		err = useSession(ctx, service.options, func(connection *client.Client) error {
			snapshot, err := openSnapshot(ctx, connection, name)
			if err != nil {
				return err
			}
			if !strings.HasPrefix(name, snapshotPrefix) {
				return status.Errorf(codes.FailedPrecondition, "snapshot %s was not taken by this driver, so it is not deleted", name)
			}
			return snapshot.Delete(ctx)
		})
	}
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	return &csi.DeleteSnapshotResponse{}, nil
}

func openSnapshot(ctx context.Context, connection *client.Client, name string) (*client.Snapshot, error) {
	snapshot, err := connection.OpenSnapshot(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	return snapshot, err
}

// restoreVolume fills the directory stagingPath from a CSI snapshot. A retry after a timeout skips the files that are complete.
func restoreVolume(ctx context.Context, connection *client.Client, snapshotID, stagingPath string) error {
	name, volumeID, err := splitSnapshotID(snapshotID)
	if err != nil {
		return err
	}
	snapshot, err := openSnapshot(ctx, connection, name)
	if err != nil {
		return err
	}
	if _, _, err := snapshot.Resolve(ctx, volumeID+"/"); err != nil {
		return fmt.Errorf("%s in snapshot %s: %w", volumeID, name, err)
	}
	if err := connection.MkdirAll(ctx, stagingPath, 0o755); err != nil {
		return err
	}
	var firstFailure error
	err = transfer.Restore(ctx, name, volumeID+"/", stagingPath, transfer.Options{
		Connect:     func(context.Context, *mountapi.Location) (*client.Client, error) { return connection, nil },
		OnFailure:   func(path string, err error) { firstFailure = cmp.Or(firstFailure, fmt.Errorf("%q: %w", path, err)) },
		Parallelism: restoreParallelism, DeletesExtras: true,
	}, &transfer.Progress{})
	if err != nil {
		return status.Error(codes.Internal, errors.Join(err, firstFailure).Error())
	}
	return nil
}
