package server

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/storage/rafthost"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	raftChannel           transport.Channel = 1
	metadataDirectoryName                   = "metadata"
)

type raftArea struct {
	raftHost         *rafthost.Host
	metadataWatchdog *disk.Watchdog
}

// startRaft opens the metadata stores. Later start methods register their state machines with raftHost.
func (node *Node) startRaft() error {
	isCopied, err := node.isDirectoryCopied()
	if err != nil {
		return err
	}
	node.metadataWatchdog = disk.NewWatchdog()
	node.Go(func(ctx context.Context) error {
		node.metadataWatchdog.Run(ctx)
		return nil
	})
	host, err := rafthost.Open(rafthost.Config{
		Node: node.ID, FileSystem: node.metadataWatchdog.Watch(node.FS), Directory: node.DataPath(metadataDirectoryName),
		Network: raftNetwork{node.Mesh, node.Pool}, ClusterMap: node.ClusterMap,
		Limits: rafthost.Limits{CacheSize: int64(node.Config.CacheSize)}, IsCopied: isCopied,
		Logger: node.Logger, Metrics: node.Metrics, OnStorageFailure: node.handleStorageFailure, IsDiskHung: node.isMetadataHung,
	})
	if err != nil {
		return err
	}
	node.raftHost = host
	node.OnStop(host.Close)
	node.Go(node.renewCopyCheck)
	node.OnDrain(host.HandOver)
	host.RegisterService(node.Services.Allow(pki.RoleNode))
	node.Mesh.Handle(raftChannel, host.Receive)
	node.Mesh.Handle(raftChannel|transport.Urgent, host.Receive)
	node.AddStatus("raft", func(context.Context) *statuspb.Section {
		return newRaftSection(node.ID, host.GetStatus(), node.ClusterMap.Get())
	})
	node.AddReadinessCheck(func() error {
		if status := host.GetStatus(); !status.IsDiskValidated {
			return errors.New(getDiskValidationProblem(status, node.ClusterMap.Get()))
		}
		return nil
	})
	return nil
}

// runRaft starts the replicas and the membership controller. The replicas stop
// before any other subsystem releases its resources.
func (node *Node) runRaft() error {
	node.startMembership()
	node.raftHost.Start()
	node.OnStop(func() error {
		node.raftHost.Stop()
		return nil
	})
	return nil
}

func (node *Node) isMetadataHung() bool {
	hung, _ := node.metadataWatchdog.GetHang()
	return hung != 0
}

// handleStorageFailure restarts the process after corruption, before the
// goroutine that met it can panic or answer with what it read.
func (node *Node) handleStorageFailure(err error) {
	if errors.Is(err, rafthost.ErrRebuildPending) && node.Restart != nil {
		node.Restart()
	}
	node.Fail(err)
}

// AllowBootstrap has the effect of `kivo bootstrap` on this node.
func (node *Node) AllowBootstrap() { node.raftHost.AllowBootstrap() }

// GetRaftStatus describes the node's replicas.
func (node *Node) GetRaftStatus() *raftgroup.Status { return node.raftHost.GetStatus() }

// raftNetwork implements rafthost.Network.
type raftNetwork struct {
	*transport.Mesh
	pool *transport.Pool
}

func (network raftNetwork) Send(node volume.NodeID, payload []byte, isUrgent bool) {
	channel := raftChannel
	if isUrgent {
		channel |= transport.Urgent
	}
	network.Mesh.Send(node, channel, payload)
}

func (network raftNetwork) GetConnection(node volume.NodeID) grpc.ClientConnInterface {
	return network.pool.Get(node, transport.ClassBulk)
}

func (network raftNetwork) GetHub() volume.Region { return network.Hub() }
