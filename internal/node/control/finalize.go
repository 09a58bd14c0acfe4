package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

// nodeVersionTimeout bounds the query of one node's version.
const nodeVersionTimeout = 3 * time.Second

// olderNodesError names the nodes that lack the latest version of another node.
type olderNodesError struct {
	version volume.ClusterVersion
	names   []string
}

func (err olderNodesError) Error() string {
	return fmt.Sprintf("cluster version %d is not supported by the build of %s", err.version, strings.Join(err.names, ", "))
}

func (server *peerServer) GetNodeVersion(context.Context, *controlpb.NodeVersionRequest) (*controlpb.NodeVersion, error) {
	config := server.service.config
	return &controlpb.NodeVersion{SupportedVersion: uint32(config.SupportedVersion), MapVersion: config.ClusterMap.Get().GetVersion()}, nil
}

func (service *Service) fetchNodeVersion(ctx context.Context, node *clusterpb.Node) (*controlpb.NodeVersion, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeVersionTimeout)
	defer cancel()
	peer := controlpb.NewControlPeerClient(service.config.Connect(volume.NodeID(node.Id)))
	version, err := peer.GetNodeVersion(ctx, &controlpb.NodeVersionRequest{})
	switch {
	case status.Code(err) == codes.Unimplemented:
		return &controlpb.NodeVersion{SupportedVersion: uint32(volume.BaseClusterVersion)}, nil
	case err != nil:
		return nil, fmt.Errorf("the version of %s is unknown: %s", node.Name, status.Convert(err).Message())
	}
	return version, nil
}

// findCommonVersion asks every node that is not removed, and returns the latest version of their builds if it is the same for all.
func (service *Service) findCommonVersion(ctx context.Context) (volume.ClusterVersion, error) {
	clusterMap := service.config.ClusterMap.Get()
	nodes := slices.DeleteFunc(slices.Clone(clusterMap.GetNodes()), clustermap.IsRemoved)
	versions, failures := make([]*controlpb.NodeVersion, len(nodes)), make([]error, len(nodes))
	var queries sync.WaitGroup
	for index, node := range nodes {
		queries.Go(func() { versions[index], failures[index] = service.fetchNodeVersion(ctx, node) })
	}
	queries.Wait()
	older := olderNodesError{version: service.config.SupportedVersion}
	for _, version := range versions {
		older.version = max(older.version, volume.ClusterVersion(version.GetSupportedVersion()))
	}
	for index, version := range versions {
		switch {
		case version == nil:
		case volume.ClusterVersion(version.SupportedVersion) < older.version:
			older.names = append(older.names, nodes[index].Name)
		case version.MapVersion > clusterMap.GetVersion():
			// The newer map may list a node that was not asked.
			failures[index] = fmt.Errorf("%s has the newer cluster map version %d", nodes[index].Name, version.MapVersion)
		}
	}
	if len(older.names) > 0 {
		failures = append(failures, older)
	}
	return older.version, errors.Join(failures...)
}

func (server *adminServer) FinalizeUpgrade(ctx context.Context, _ *controlpb.FinalizeRequest) (*controlpb.FinalizeResponse, error) {
	service := server.service
	// This read precedes the queries, so that a missing quorum cannot delay the command that depends on them.
	current, err := service.executeCommand(ctx, &controlpb.Command{})
	if err != nil {
		return nil, convertError(fmt.Errorf("reach the control log: %w", err))
	}
	version, err := service.findCommonVersion(ctx)
	response := &controlpb.FinalizeResponse{Version: uint32(version), WasFinal: current.GetClusterVersion() >= uint32(version)}
	if response.WasFinal {
		return response, nil
	}
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	result, err := service.executeCommand(ctx, &controlpb.Command{ClusterVersion: response.Version})
	if err != nil {
		return nil, convertError(fmt.Errorf("log cluster version %d: %w", version, err))
	}
	// A replica of a build that lacks the version replaces it with its own.
	if result.GetClusterVersion() < response.Version {
		return nil, status.Errorf(codes.FailedPrecondition, "a replica of the control log no longer supports cluster version %d", version)
	}
	service.config.Logger.Info("upgrade finalized", "version", version)
	return response, nil
}
