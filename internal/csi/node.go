package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/mount/mountapi"
)

// probeTimeout is the time after which a mount that does not answer counts as inaccessible.
const probeTimeout = 5 * time.Second

var errMountDiscarded = errors.New("the volume has been restored to a state older than what the mount has seen")

type nodeService struct {
	csi.UnimplementedNodeServer
	options    Options
	operations operationSet
	standbys   *standbySet
	// probes keeps a mount that does not answer from blocking more than one thread.
	probes singleflight.Group
}

// NodeGetInfo reports no topology, because every volume is accessible from every region.
func (service *nodeService) NodeGetInfo(context.Context, *csi.NodeGetInfoRequest) (*csi.NodeGetInfoResponse, error) {
	return &csi.NodeGetInfoResponse{NodeId: service.options.NodeID}, nil
}

func (*nodeService) NodeGetCapabilities(context.Context, *csi.NodeGetCapabilitiesRequest) (*csi.NodeGetCapabilitiesResponse, error) {
	response := &csi.NodeGetCapabilitiesResponse{}
	for _, kind := range []csi.NodeServiceCapability_RPC_Type{
		csi.NodeServiceCapability_RPC_GET_VOLUME_STATS, csi.NodeServiceCapability_RPC_GET_VOLUME_HEALTH,
	} {
		capability := &csi.NodeServiceCapability_Rpc{Rpc: &csi.NodeServiceCapability_RPC{Type: kind}}
		response.Capabilities = append(response.Capabilities, &csi.NodeServiceCapability{Type: capability})
	}
	return response, nil
}

func (service *nodeService) NodePublishVolume(ctx context.Context, request *csi.NodePublishVolumeRequest) (*csi.NodePublishVolumeResponse, error) {
	id, target := request.GetVolumeId(), request.GetTargetPath()
	err := cmp.Or(requireField("volume_id", id), requireField("target_path", target), checkCapabilities(request.GetVolumeCapability()), checkVolumeID(id))
	if err != nil {
		return nil, err
	}
	flags, err := getMountFlags(request)
	if err != nil {
		return nil, err
	}
	end, err := service.operations.begin(target)
	if err != nil {
		return nil, err
	}
	defer end()
	name := service.options.NodeID + ":" + id
	if attributes := request.GetVolumeContext(); attributes[kubernetesPrefix+"pod.name"] != "" {
		name = attributes[kubernetesPrefix+"pod.namespace"] + "/" + attributes[kubernetesPrefix+"pod.name"]
	}
	if err := service.newPublication(id, target).publish(ctx, name, flags); err != nil {
		return nil, err
	}
	return &csi.NodePublishVolumeResponse{}, nil
}

// getMountFlags returns the flags of kivo mount that the request determines.
func getMountFlags(request *csi.NodePublishVolumeRequest) ([]string, error) {
	options := slices.Clone(request.GetVolumeCapability().GetMount().GetMountFlags())
	if request.GetReadonly() || slices.Contains([]csi.VolumeCapability_AccessMode_Mode{
		csi.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY, csi.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY,
	}, request.GetVolumeCapability().GetAccessMode().GetMode()) {
		options = append(options, "ro")
	}
	flags, err := translateMountFlags(options)
	return append([]string{subdirectoryFlag + request.GetVolumeId()}, flags...), err
}

// translateMountFlags returns the flags of kivo mount for options. Errors omit their values, which may be secret.
func translateMountFlags(options []string) (flags []string, err error) {
	for _, option := range options {
		if key, _, hasValue := strings.Cut(option, "="); option == "idmap" || option == "allow-hidden-callers" ||
			hasValue && (key == "cache-size" || key == "log-level") {
			flags = append(flags, "--"+option)
		} else if !slices.Contains([]string{"ro", "rw", "nosuid", "nodev", "noatime"}, option) {
			return nil, status.Errorf(codes.InvalidArgument,
				"mount option %q is not supported: expected ro, idmap, allow-hidden-callers, cache-size=SIZE or log-level=LEVEL", key)
		}
	}
	if slices.Contains(options, "ro") {
		flags = append(flags, "--read-only")
	}
	return flags, nil
}

func (service *nodeService) NodeUnpublishVolume(ctx context.Context, request *csi.NodeUnpublishVolumeRequest) (*csi.NodeUnpublishVolumeResponse, error) {
	target := request.GetTargetPath()
	if err := cmp.Or(requireField("volume_id", request.GetVolumeId()), requireField("target_path", target)); err != nil {
		return nil, err
	}
	end, err := service.operations.begin(target)
	if err != nil {
		return nil, err
	}
	defer end()
	if err := service.newPublication(request.GetVolumeId(), target).unpublish(ctx); err != nil {
		return nil, status.Error(codes.Internal, err.Error())
	}
	return &csi.NodeUnpublishVolumeResponse{}, nil
}

func (service *nodeService) NodeGetVolumeStats(ctx context.Context, request *csi.NodeGetVolumeStatsRequest) (*csi.NodeGetVolumeStatsResponse, error) {
	id, path := request.GetVolumeId(), request.GetVolumePath()
	if err := cmp.Or(requireField("volume_id", id), requireField("volume_path", path), checkVolumeID(id), checkMounted(path)); err != nil {
		return nil, err
	}
	if !service.newPublication(id, path).hasVolume() {
		return nil, status.Errorf(codes.NotFound, "volume %s is not published at %s", id, path)
	}
	usage, err := service.probeMount(ctx, path)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	blockSize := usage.Frsize
	return &csi.NodeGetVolumeStatsResponse{Usage: []*csi.VolumeUsage{{
		Unit:      csi.VolumeUsage_BYTES,
		Total:     int64(usage.Blocks) * blockSize,
		Available: int64(usage.Bavail) * blockSize,
		Used:      int64(usage.Blocks-usage.Bfree) * blockSize,
	}, {
		Unit: csi.VolumeUsage_INODES, Total: int64(usage.Files), Available: int64(usage.Ffree), Used: int64(usage.Files - usage.Ffree),
	}}}, nil
}

func (service *nodeService) NodeGetVolumeHealth(ctx context.Context, request *csi.NodeGetVolumeHealthRequest) (*csi.NodeGetVolumeHealthResponse, error) {
	id, path := request.GetVolumeId(), request.GetVolumePublishPath()
	if err := cmp.Or(requireField("volume_id", id), checkVolumeID(id)); err != nil {
		return nil, err
	}
	health, err := &csi.VolumeHealth{VolumeId: id}, error(nil)
	reason := "MountUnavailable"
	if path != "" {
		if err = checkMounted(path); err == nil {
			_, err = service.probeMount(ctx, path)
		}
	}
	// A mount that works proves that its own volume exists. For any other, only the cluster can tell.
	if path == "" || err != nil || !service.newPublication(id, path).hasVolume() {
		findContext, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		findErr := findVolume(findContext, service.options, id)
		switch {
		case status.Code(findErr) == codes.NotFound:
			return nil, findErr
		case err == nil && path != "":
			return nil, status.Errorf(codes.NotFound, "volume %s is not published at %s", id, path)
		case err == nil:
			err, reason = findErr, "ClusterUnavailable"
		}
	}
	if err != nil {
		health.HealthStatuses = []*csi.VolumeHealth_VolumeHealthEntry{{
			Status: csi.VolumeHealthErrorType_INACCESSIBLE, Reason: reason, Message: status.Convert(err).Message(),
		}}
	}
	return &csi.NodeGetVolumeHealthResponse{VolumeHealth: health}, nil
}

func checkMounted(path string) error {
	if !isVolumeMounted(path) {
		return status.Errorf(codes.NotFound, "nothing is mounted at %s", path)
	}
	return nil
}

// probeMount returns the usage of the file system at path, if its root is accessible.
func (service *nodeService) probeMount(ctx context.Context, path string) (*unix.Statfs_t, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	select {
	case result := <-service.probes.DoChan(path, func() (any, error) {
		usage := &unix.Statfs_t{}
		if mountapi.IsDiscarded(path) {
			return usage, errMountDiscarded
		}
		if err := unix.Stat(path, &unix.Stat_t{}); err != nil {
			return usage, fmt.Errorf("stat %s: %w", path, err)
		}
		return usage, unix.Statfs(path, usage)
	}):
		return result.Val.(*unix.Statfs_t), result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("the mount at %s does not answer: %w", path, ctx.Err())
	}
}
