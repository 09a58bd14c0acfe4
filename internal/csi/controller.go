package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"syscall"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/client"
)

const (
	// capacityAttribute marks a directory that CreateVolume made, and holds the requested
	// capacity in bytes. DeleteVolume refuses any other directory.
	capacityAttribute = "trusted.kivo.csi.capacity"
	// parametersAttribute holds the initial mode and owner, which pods may change, or the snapshot that the volume was restored from.
	parametersAttribute = "trusted.kivo.csi.parameters"
	// stagingPrefix starts the name of a directory that is not marked yet.
	stagingPrefix = ".creating-"
	closeTimeout  = 2 * time.Second
)

type controllerService struct {
	csi.UnimplementedControllerServer
	options    Options
	operations operationSet
}

func (service *controllerService) ControllerGetCapabilities(context.Context, *csi.ControllerGetCapabilitiesRequest) (*csi.ControllerGetCapabilitiesResponse, error) {
	types := []csi.ControllerServiceCapability_RPC_Type{csi.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME}
	if service.options.ManagesSnapshots {
		types = append(types, csi.ControllerServiceCapability_RPC_CREATE_DELETE_SNAPSHOT)
	}
	if service.options.ManagesTenants {
		types = append(types, csi.ControllerServiceCapability_RPC_EXPAND_VOLUME)
	}
	response := &csi.ControllerGetCapabilitiesResponse{}
	for _, capabilityType := range types {
		capability := &csi.ControllerServiceCapability_Rpc{Rpc: &csi.ControllerServiceCapability_RPC{Type: capabilityType}}
		response.Capabilities = append(response.Capabilities, &csi.ControllerServiceCapability{Type: capability})
	}
	return response, nil
}

// changeVolume is useSession for one change of a volume at a time.
func (service *controllerService) changeVolume(ctx context.Context, volumeID string, use func(*client.Client) error) error {
	end, err := service.operations.begin(volumeID)
	if err != nil {
		return err
	}
	defer end()
	return useSession(ctx, service.options, use)
}

// findVolume fails with NotFound if no directory has the path volumeID.
func findVolume(ctx context.Context, options Options, volumeID string) error {
	return useSession(ctx, options, func(connection *client.Client) error {
		entry, err := connection.Resolve(ctx, volumeID)
		if err == nil && !entry.IsDirectory() {
			return status.Errorf(codes.NotFound, "%s is not a directory", volumeID)
		}
		return err
	})
}

// useSession runs use in a session of its own, since provisioning is rare, and converts errors to gRPC codes.
func useSession(ctx context.Context, options Options, use func(*client.Client) error) error {
	connection, err := client.Connect(ctx, client.Options{
		ConfigPath: options.ConfigPath,
		Region:     options.Region,
		Name:       "csi:" + options.NodeID,
		Logger:     options.Logger,
	})
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	err = use(connection)
	closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = connection.Close(closeContext) // Nothing is buffered, and an unclosed session expires.
	return convertError(err)
}

// convertError returns a gRPC status. After Unavailable, the caller repeats or undoes a change that may have taken effect.
func convertError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	switch client.GetErrno(err) {
	case syscall.EIO, syscall.EINTR:
		return status.Error(codes.Unavailable, err.Error())
	case syscall.ENOENT, syscall.ENOTDIR:
		return status.Error(codes.NotFound, err.Error())
	case syscall.ENOSPC, syscall.EDQUOT:
		return status.Error(codes.ResourceExhausted, err.Error())
	default:
		return status.Error(codes.Internal, err.Error())
	}
}

func (service *controllerService) CreateVolume(ctx context.Context, request *csi.CreateVolumeRequest) (*csi.CreateVolumeResponse, error) {
	if err := cmp.Or(requireField("name", request.GetName()), checkCapabilities(request.GetVolumeCapabilities()...)); err != nil {
		return nil, err
	}
	if source := request.GetVolumeContentSource(); source != nil && source.GetSnapshot().GetSnapshotId() == "" {
		return nil, status.Error(codes.InvalidArgument, "volume_content_source needs a snapshot_id; clones are not supported")
	}
	if len(request.GetMutableParameters()) > 0 {
		return nil, status.Error(codes.InvalidArgument, "mutable_parameters are not supported")
	}
	parameters, err := parseParameters(request.GetParameters())
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	required, limit := request.GetCapacityRange().GetRequiredBytes(), request.GetCapacityRange().GetLimitBytes()
	if err := checkCapacityRange(request.GetCapacityRange()); err != nil {
		return nil, err
	}
	if parameters.enforcesSize && (!service.options.ManagesTenants || required+limit == 0) {
		return nil, status.Error(codes.InvalidArgument, "parameter enforceSize needs a capacity_range, and kivo csi --tenants")
	}
	created := &csi.Volume{VolumeId: parameters.getVolumeID(request.GetName()), ContentSource: request.GetVolumeContentSource()}
	err = service.changeVolume(ctx, created.VolumeId, func(connection *client.Client) (err error) {
		created.CapacityBytes, err = getCapacity(ctx, connection, created.VolumeId)
		if errors.Is(err, syscall.ENOENT) {
			created.CapacityBytes = cmp.Or(required, limit)
			return service.createVolume(ctx, connection, created, parameters)
		}
		if errors.Is(err, syscall.ENODATA) {
			return status.Errorf(codes.AlreadyExists, "%s exists and was not provisioned by this driver", created.VolumeId)
		}
		if err == nil && (created.CapacityBytes < required || limit > 0 && created.CapacityBytes > limit) {
			return status.Errorf(codes.AlreadyExists, "%s exists with a capacity of %d bytes", created.VolumeId, created.CapacityBytes)
		}
		if err != nil {
			return err
		}
		recorded, err := getAttribute(ctx, connection, created.VolumeId, parametersAttribute)
		if err == nil && recorded != formatParameters(created, parameters.initial) {
			return status.Errorf(codes.AlreadyExists, "%s exists with the parameters %s", created.VolumeId, recorded)
		} else if err != nil {
			return err
		}
		return service.ensureTenant(ctx, connection, created, parameters.enforcesSize)
	})
	if err != nil {
		return nil, err
	}
	return &csi.CreateVolumeResponse{Volume: created}, nil
}

// createVolume leaves no directory after an error that the caller takes as final, because no DeleteVolume follows that.
func (service *controllerService) createVolume(
	ctx context.Context, connection *client.Client, created *csi.Volume, parameters volumeParameters,
) error {
	parent, name := path.Split(created.VolumeId)
	stagingPath := parent + stagingPrefix + name
	if err := convertError(createDirectory(ctx, connection, created, stagingPath, parameters)); err != nil {
		if ctx.Err() != nil || status.Code(err) == codes.Unavailable {
			return err
		}
		if removalErr := connection.RemoveAll(ctx, stagingPath); removalErr != nil && !errors.Is(removalErr, syscall.ENOTDIR) {
			return status.Error(codes.Unavailable, errors.Join(err, removalErr).Error())
		}
		return err
	}
	err := service.ensureTenant(ctx, connection, created, parameters.enforcesSize)
	if status.Code(err) == codes.FailedPrecondition {
		return cmp.Or(connection.RemoveAll(ctx, created.VolumeId), err)
	}
	return err
}

// getCapacity fails with ENODATA if the driver did not provision volumeID.
func getCapacity(ctx context.Context, connection *client.Client, volumeID string) (int64, error) {
	value, err := getAttribute(ctx, connection, volumeID, capacityAttribute)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(value, 10, 64)
}

func getAttribute(ctx context.Context, connection *client.Client, volumeID, name string) (string, error) {
	directory, err := connection.Resolve(ctx, volumeID)
	if err != nil {
		return "", err
	}
	value, err := connection.Inodes().GetXattr(ctx, directory.Inode, name)
	return string(value), err
}

func formatParameters(created *csi.Volume, initial client.NewInode) string {
	if source := created.ContentSource.GetSnapshot(); source != nil {
		return "snapshot=" + source.SnapshotId
	}
	return fmt.Sprintf("mode=%o,uid=%d,gid=%d", initial.Mode, initial.UID, initial.GID)
}

func makeEmptyVolume(ctx context.Context, connection *client.Client, stagingPath string, initial client.NewInode) error {
	if err := connection.MkdirAll(ctx, stagingPath, 0o755); err != nil {
		return err
	}
	directory, err := connection.Resolve(ctx, stagingPath)
	if err == nil {
		change := client.AttributeChange{Mode: &initial.Mode, UID: &initial.UID, GID: &initial.GID}
		_, err = connection.Inodes().SetAttributes(ctx, directory.Inode, change)
	}
	return err
}

// createDirectory marks the directory before it gets its name, so that a retry finds all of it or nothing.
func createDirectory(ctx context.Context, connection *client.Client, created *csi.Volume, stagingPath string, parameters volumeParameters) error {
	initial := parameters.initial
	var sizeLimit uint64
	if parameters.enforcesSize {
		sizeLimit = uint64(created.CapacityBytes)
	}
	var err error
	if source := created.ContentSource.GetSnapshot(); source != nil {
		err = restoreVolume(ctx, connection, source.SnapshotId, stagingPath, sizeLimit)
	} else {
		err = makeEmptyVolume(ctx, connection, stagingPath, initial)
	}
	if err != nil {
		return err
	}
	directory, err := connection.Resolve(ctx, stagingPath)
	if err != nil {
		return err
	}
	if err := connection.Inodes().SetXattr(ctx, directory.Inode, parametersAttribute, []byte(formatParameters(created, initial)), 0); err != nil {
		return err
	}
	if err := setCapacity(ctx, connection, stagingPath, created.CapacityBytes); err != nil {
		return err
	}
	return connection.RenameWithFlags(ctx, stagingPath, created.VolumeId, client.RenameNoReplace)
}

// DeleteVolume removes the marked directory last, so that a retry after a timeout continues the work.
func (service *controllerService) DeleteVolume(ctx context.Context, request *csi.DeleteVolumeRequest) (*csi.DeleteVolumeResponse, error) {
	id := request.GetVolumeId()
	err := cmp.Or(requireField("volume_id", id), checkVolumeID(id))
	if err == nil {
		err = service.changeVolume(ctx, id, func(connection *client.Client) error {
			if _, err := getCapacity(ctx, connection, id); errors.Is(err, syscall.ENODATA) {
				return status.Errorf(codes.FailedPrecondition, "%s was not provisioned by this driver, so it is not deleted", id)
			} else if err != nil {
				return err
			}
			if err := service.deleteTenant(ctx, connection, id); err != nil {
				return err
			}
			// ENOENT from the middle of the tree does not mean that the volume is gone.
			if err := connection.RemoveAll(ctx, id); err != nil {
				return status.Error(codes.Internal, err.Error())
			}
			return nil
		})
	}
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	return &csi.DeleteVolumeResponse{}, nil
}

func (service *controllerService) ValidateVolumeCapabilities(ctx context.Context, request *csi.ValidateVolumeCapabilitiesRequest) (*csi.ValidateVolumeCapabilitiesResponse, error) {
	id, capabilities := request.GetVolumeId(), request.GetVolumeCapabilities()
	if len(capabilities) == 0 {
		return nil, checkCapabilities()
	}
	if err := cmp.Or(requireField("volume_id", id), checkVolumeID(id)); err != nil {
		return nil, err
	}
	if err := findVolume(ctx, service.options, id); err != nil {
		return nil, err
	}
	if err := checkCapabilities(capabilities...); err != nil {
		return &csi.ValidateVolumeCapabilitiesResponse{Message: status.Convert(err).Message()}, nil
	}
	return &csi.ValidateVolumeCapabilitiesResponse{
		Confirmed: &csi.ValidateVolumeCapabilitiesResponse_Confirmed{VolumeCapabilities: capabilities},
	}, nil
}
