// Package csi is the Container Storage Interface plugin. A CSI volume is a
// directory of the Kivo volume, and its ID is the absolute path of that directory.
//
// The plugin serves no file I/O. Each published volume is a detached kivo mount, so pods do not notice
// a restart of the plugin. While it runs, it also keeps their connections open and replaces their supervisors.
package csi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/version"
)

// DriverName is the name in StorageClass and PersistentVolume objects.
const DriverName = "kivo.kivane.io"

// Options configures [Serve].
type Options struct {
	SocketPath string
	NodeID     string
	// ConfigPath names a client configuration. It must stay readable while mounts run.
	ConfigPath string
	Region     string
	// StateDirectory holds a record of each mount, and their common log.
	StateDirectory string
	// MountCgroup, if not empty, is a cgroup v2 directory for the mount
	// processes, so that they outlive the plugin's container.
	MountCgroup string
	// ManagesSnapshots offers CreateSnapshot and DeleteSnapshot, which need an admin certificate.
	ManagesSnapshots bool
	// ManagesTenants makes each new volume a tenant, and offers ControllerExpandVolume. That needs an admin certificate too.
	ManagesTenants bool
	Logger         *slog.Logger
}

// GetSocketPath returns the path in an endpoint of the form unix://PATH.
func GetSocketPath(endpoint string) (string, error) {
	socketPath, isUnix := strings.CutPrefix(endpoint, "unix://")
	if !isUnix || socketPath == "" {
		return "", fmt.Errorf("endpoint %q: expected unix://PATH", endpoint)
	}
	return socketPath, nil
}

// Serve serves the identity, controller and node services until ctx ends.
func Serve(ctx context.Context, options Options) error {
	var err error
	// The supervisors have the absolute paths of their state files among their arguments.
	if options.StateDirectory, err = filepath.Abs(options.StateDirectory); err == nil {
		err = os.MkdirAll(options.StateDirectory, 0o700)
	}
	if err != nil {
		return fmt.Errorf("create the state directory: %w", err)
	}
	standbys := newStandbySet(supervisor.StandbyOptions{
		LogPath: filepath.Join(options.StateDirectory, logFileName), Cgroup: options.MountCgroup, Logger: options.Logger,
	})
	standbys.logFailure(standbys.scanStateDirectory(options.StateDirectory))
	go standbys.runScans(ctx, options.StateDirectory)
	listener, err := listenUnix(options.SocketPath)
	if err != nil {
		return err
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(
		func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			response, err := handle(ctx, request)
			if err != nil {
				options.Logger.Warn("CSI call failed", "method", path.Base(info.FullMethod), "error", err)
			}
			return response, err
		}))
	csi.RegisterIdentityServer(server, identityService{canExpand: options.ManagesTenants})
	csi.RegisterControllerServer(server, &controllerService{options: options})
	csi.RegisterNodeServer(server, &nodeService{options: options, standbys: standbys})
	defer context.AfterFunc(ctx, server.GracefulStop)()
	options.Logger.Info("CSI plugin started", "socket", options.SocketPath, "node", options.NodeID, "region", options.Region)
	if err := server.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// listenUnix replaces the socket of an earlier plugin process.
func listenUnix(socketPath string) (net.Listener, error) {
	if info, err := os.Lstat(socketPath); err == nil && info.Mode().Type() == fs.ModeSocket {
		if err := os.Remove(socketPath); err != nil {
			return nil, err
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	if err != nil {
		return nil, err
	}
	// By the time of the close, the path may hold the socket of a successor.
	listener.SetUnlinkOnClose(false)
	return listener, nil
}

type identityService struct {
	csi.UnimplementedIdentityServer
	canExpand bool
}

func (identityService) GetPluginInfo(context.Context, *csi.GetPluginInfoRequest) (*csi.GetPluginInfoResponse, error) {
	return &csi.GetPluginInfoResponse{Name: DriverName, VendorVersion: version.Get()}, nil
}

func (service identityService) GetPluginCapabilities(context.Context, *csi.GetPluginCapabilitiesRequest) (*csi.GetPluginCapabilitiesResponse, error) {
	controller := &csi.PluginCapability_Service{Type: csi.PluginCapability_Service_CONTROLLER_SERVICE}
	capabilities := []*csi.PluginCapability{{Type: &csi.PluginCapability_Service_{Service: controller}}}
	if service.canExpand {
		expansion := &csi.PluginCapability_VolumeExpansion{Type: csi.PluginCapability_VolumeExpansion_ONLINE}
		capabilities = append(capabilities, &csi.PluginCapability{Type: &csi.PluginCapability_VolumeExpansion_{VolumeExpansion: expansion}})
	}
	return &csi.GetPluginCapabilitiesResponse{Capabilities: capabilities}, nil
}

// Probe does not contact the cluster, because restarting the plugin would not repair it.
func (identityService) Probe(context.Context, *csi.ProbeRequest) (*csi.ProbeResponse, error) {
	return &csi.ProbeResponse{}, nil
}

// operationSet refuses concurrent operations on one key, as the specification recommends.
type operationSet struct {
	keys sync.Map
}

func (set *operationSet) begin(key string) (end func(), err error) {
	if _, isRunning := set.keys.LoadOrStore(key, nil); isRunning {
		return nil, status.Errorf(codes.Aborted, "another operation on %q is in progress", key)
	}
	return func() { set.keys.Delete(key) }, nil
}

// requireField returns InvalidArgument if a field of a request is empty.
func requireField(name, value string) error {
	if value == "" {
		return status.Errorf(codes.InvalidArgument, "%s is required", name)
	}
	return nil
}

// checkVolumeID returns NotFound for an ID that cannot name a directory.
func checkVolumeID(id string) error {
	if !path.IsAbs(id) || path.Clean(id) != id {
		return status.Errorf(codes.NotFound, "volume ID %q: expected the absolute path of a directory, such as /sites/blog", id)
	}
	return nil
}

// checkCapabilities accepts every access mode, since all mounts are coherent.
func checkCapabilities(capabilities ...*csi.VolumeCapability) error {
	if len(capabilities) == 0 {
		return status.Error(codes.InvalidArgument, "volume_capabilities is required")
	}
	for _, capability := range capabilities {
		if capability.GetMount() == nil {
			return status.Error(codes.InvalidArgument, "a volume capability with access type mount is required; block volumes are not supported")
		}
		if capability.GetAccessMode().GetMode() == csi.VolumeCapability_AccessMode_UNKNOWN {
			return status.Error(codes.InvalidArgument, "access_mode of a volume capability is required")
		}
		if _, err := translateMountFlags(capability.GetMount().GetMountFlags()); err != nil {
			return err
		}
	}
	return nil
}
