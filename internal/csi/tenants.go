package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"syscall"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/client"
)

// findTenant returns the tenant whose root is the volume's directory. isFound is false if the driver manages none.
func (service *controllerService) findTenant(
	ctx context.Context, connection *client.Client, volumeID string,
) (tenant client.Tenant, isFound bool, _ error) {
	if !service.options.ManagesTenants {
		return tenant, false, nil
	}
	directory, err := connection.Resolve(ctx, volumeID)
	if err != nil {
		return tenant, false, err
	}
	if tenant, err = connection.FindTenantByRoot(ctx, directory.Inode); errors.Is(err, syscall.ENOENT) {
		return tenant, false, nil
	}
	return tenant, err == nil, err
}

// ensureTenant makes the volume a tenant. With enforcesSize, its capacity becomes its quota unless it has one.
func (service *controllerService) ensureTenant(ctx context.Context, connection *client.Client, volume *csi.Volume, enforcesSize bool) error {
	tenant, isFound, err := service.findTenant(ctx, connection, volume.VolumeId)
	if err != nil || !service.options.ManagesTenants {
		return err
	}
	if !isFound {
		// The hash tells apart the volumes of one name in different parents.
		tenant.Name = fmt.Sprintf("%.100s-%.8s", path.Base(volume.VolumeId), hashName(volume.VolumeId))
	}
	var quota client.Quota
	if enforcesSize && tenant.Quota.Size == 0 {
		quota.Size = uint64(volume.CapacityBytes)
	}
	if _, err = connection.CreateTenant(ctx, tenant.Name, volume.VolumeId, quota); errors.Is(err, syscall.EINVAL) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return err
}

func (service *controllerService) deleteTenant(ctx context.Context, connection *client.Client, volumeID string) error {
	tenant, isFound, err := service.findTenant(ctx, connection, volumeID)
	if isFound {
		return connection.DeleteTenant(ctx, tenant)
	}
	return err
}

// ControllerExpandVolume raises the quota of a volume that has one, and then its recorded capacity. Mounts follow by themselves.
func (service *controllerService) ControllerExpandVolume(
	ctx context.Context, request *csi.ControllerExpandVolumeRequest,
) (*csi.ControllerExpandVolumeResponse, error) {
	id, requested := request.GetVolumeId(), request.GetCapacityRange()
	if !service.options.ManagesTenants {
		return nil, status.Error(codes.Unimplemented, "expansion needs kivo csi --tenants")
	}
	if err := cmp.Or(requireField("volume_id", id), checkCapacityRange(requested), checkVolumeID(id)); err != nil {
		return nil, err
	}
	size := cmp.Or(requested.GetRequiredBytes(), requested.GetLimitBytes())
	if size == 0 {
		return nil, status.Error(codes.InvalidArgument, "capacity_range has no size")
	}
	err := service.changeVolume(ctx, id, func(connection *client.Client) error {
		capacity, err := getCapacity(ctx, connection, id)
		if errors.Is(err, syscall.ENODATA) {
			return status.Errorf(codes.FailedPrecondition, "%s was not provisioned by this driver: use `kivo quota set`", id)
		} else if err != nil {
			return err
		}
		if size = max(size, capacity); requested.GetLimitBytes() > 0 && size > requested.GetLimitBytes() {
			return status.Errorf(codes.OutOfRange, "%s has a capacity of %d bytes, and cannot shrink", id, capacity)
		}
		tenant, _, err := service.findTenant(ctx, connection, id)
		if err == nil && tenant.Quota.Size != 0 {
			_, err = connection.ChangeQuota(ctx, tenant, client.QuotaChange{Size: new(max(tenant.Quota.Size, uint64(size)))})
		}
		if err != nil {
			return err
		}
		return setCapacity(ctx, connection, id, size)
	})
	if err != nil {
		return nil, err
	}
	return &csi.ControllerExpandVolumeResponse{CapacityBytes: size}, nil
}

func setCapacity(ctx context.Context, connection *client.Client, directoryPath string, size int64) error {
	directory, err := connection.Resolve(ctx, directoryPath)
	if err != nil {
		return err
	}
	return connection.Inodes().SetXattr(ctx, directory.Inode, capacityAttribute, strconv.AppendInt(nil, size, 10), 0)
}

func checkCapacityRange(requested *csi.CapacityRange) error {
	if required, limit := requested.GetRequiredBytes(), requested.GetLimitBytes(); required < 0 || limit < 0 || limit > 0 && required > limit {
		return status.Errorf(codes.InvalidArgument, "capacity_range has required_bytes %d and limit_bytes %d", required, limit)
	}
	return nil
}
