package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/tools/transfer"
	"github.com/kivane/kivo/internal/volume"
)

// A CSI snapshot is one directory in a snapshot of the whole volume. Its ID is that snapshot's name, followed by the directory's path.

// The name of a snapshot that CreateSnapshot takes has this prefix, and hashes of the request's name and of the volume's ID.
const (
	snapshotPrefix                  = "csi-"
	requestHashSize, volumeHashSize = 20, 8
)

// These are below the values of kivo restore, because the controller has little memory.
const restoreParallelism, descriptionBatchSize = 64, 1024

// getSnapshotName returns a name whose stem depends on the request's name alone, so that a request for another volume finds the conflict.
func getSnapshotName(requestName, volumeID string) (name, stem string) {
	stem = snapshotPrefix + hashName(requestName)[:requestHashSize] + "-"
	return stem + hashName(volumeID)[:volumeHashSize], stem
}

// isIssuedID reports whether CreateSnapshot can have given the name to a snapshot of volumeID.
func isIssuedID(name, volumeID string) bool {
	return len(name) == len(snapshotPrefix)+requestHashSize+1+volumeHashSize &&
		strings.HasPrefix(name, snapshotPrefix) && strings.HasSuffix(name, "-"+hashName(volumeID)[:volumeHashSize])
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
	if freeCount, err := connection.CountFreeSnapshots(ctx); err != nil {
		return nil, err
	} else if freeCount == 0 {
		return nil, status.Errorf(codes.ResourceExhausted, "the volume's snapshots and schedules take %d snapshots, and the rest is left to backups",
			volume.MaxScheduledSnapshotCount)
	}
	snapshot, err := connection.CreateSnapshot(ctx, name)
	if errors.Is(err, fs.ErrExist) {
		return nil, status.Errorf(codes.Aborted, "an earlier call is still creating snapshot %s", name)
	}
	return snapshot, err
}

func (service *controllerService) DeleteSnapshot(
	ctx context.Context, request *csi.DeleteSnapshotRequest,
) (*csi.DeleteSnapshotResponse, error) {
	name, volumeID, err := splitSnapshotID(request.GetSnapshotId())
	if err = cmp.Or(service.requireSnapshots(), requireField("snapshot_id", request.GetSnapshotId()), err); err == nil {
		err = useSession(ctx, service.options, func(connection *client.Client) error {
			snapshot, err := openSnapshot(ctx, connection, name)
			if err != nil {
				return err
			}
			if !isIssuedID(name, volumeID) {
				return status.Errorf(codes.FailedPrecondition, "snapshot %s was not taken of %s by this driver, so it is not deleted", name, volumeID)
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

// checkRestoredSize fails with OutOfRange if the files below root would count for more than sizeLimit in a quota.
func checkRestoredSize(ctx context.Context, snapshot *client.Snapshot, root client.Inode, sizeLimit uint64) error {
	var size uint64
	isCounted := map[client.Inode]bool{root: true}
	for pending := []client.Inode{root}; len(pending) > 0; pending = pending[1:] {
		entries, err := snapshot.ListDirectory(ctx, pending[0])
		if err != nil {
			return err
		}
		var files []client.Inode
		for _, entry := range entries {
			if entry.Type == syscall.S_IFREG {
				files = append(files, entry.Inode)
			} else if entry.Type == syscall.S_IFDIR && !isCounted[entry.Inode] {
				pending, isCounted[entry.Inode] = append(pending, entry.Inode), true
			}
		}
		for batch := range slices.Chunk(files, descriptionBatchSize) {
			descriptions, err := snapshot.DescribeInodes(ctx, batch)
			if err != nil {
				return err
			}
			for _, file := range descriptions {
				if file == nil || isCounted[file.Inode] {
					continue
				}
				if file.LinkCount > 1 {
					isCounted[file.Inode] = true
				}
				if size += file.Size; size > sizeLimit {
					return status.Errorf(codes.OutOfRange, "the files of the snapshot have more than the requested %d bytes", sizeLimit)
				}
			}
		}
	}
	return nil
}

// restoreVolume fills the directory stagingPath from a CSI snapshot. A retry after a timeout skips the files that are complete.
// sizeLimit is the quota that the volume will get, or 0.
func restoreVolume(ctx context.Context, connection *client.Client, snapshotID, stagingPath string, sizeLimit uint64) error {
	name, volumeID, err := splitSnapshotID(snapshotID)
	if err != nil {
		return err
	}
	snapshot, err := openSnapshot(ctx, connection, name)
	if err != nil {
		return err
	}
	root, _, err := snapshot.Resolve(ctx, volumeID+"/")
	if err != nil {
		return fmt.Errorf("%s in snapshot %s: %w", volumeID, name, err)
	}
	if sizeLimit > 0 {
		if err := checkRestoredSize(ctx, snapshot, root.Inode, sizeLimit); err != nil {
			return err
		}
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
		return errors.Join(firstFailure, err)
	}
	return nil
}
