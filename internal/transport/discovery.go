package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/discoverypb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	discoveryTimeout = handshakeTimeout
	// discoveryResponseCount tolerates one region that is down, or one node with an outdated map.
	discoveryResponseCount = 2
)

// RegisterDiscovery makes server answer DiscoverNodes from the map of getMap.
func RegisterDiscovery(server *Server, getMap MapSource) {
	discoverypb.RegisterDiscoveryServer(server.Allow(pki.RoleNode, pki.RoleClient, pki.RoleAdmin), discoveryService{getMap: getMap})
}

type discoveryService struct {
	discoverypb.UnimplementedDiscoveryServer
	getMap MapSource
}

func (service discoveryService) ListNodes(context.Context, *discoverypb.ListNodesRequest) (*discoverypb.ListNodesResponse, error) {
	return &discoverypb.ListNodesResponse{Nodes: slices.DeleteFunc(slices.Clone(service.getMap().GetNodes()), clustermap.IsRemoved)}, nil
}

// DiscoverNodes returns endpoint.Cluster with the nodes that its discovery addresses report appended to AddedNodes. It yields
// addresses only, as a newer copy of the cluster file would: no placement, node state or map version comes from discovery.
// cluster is always usable. err lists the failed addresses, unless discoveryResponseCount others have responded.
func DiscoverNodes(ctx context.Context, endpoint Endpoint) (cluster *config.Cluster, err error) {
	cluster = endpoint.Cluster
	if len(cluster.Discovery) == 0 {
		return cluster, nil
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	type result struct {
		address string
		nodes   []*clusterpb.Node
		err     error
	}
	results := make(chan result, len(cluster.Discovery))
	for _, address := range cluster.Discovery {
		go func() {
			nodes, err := requestNodes(ctx, endpoint, address)
			results <- result{address, nodes, err}
		}()
	}
	responseCount := 0
	for range len(cluster.Discovery) {
		next := <-results
		if next.err == nil {
			cluster, next.err = appendUnlistedNodes(cluster, next.nodes)
		}
		if next.err != nil {
			err = errors.Join(err, fmt.Errorf("discovery address %s: %w", next.address, next.err))
		} else if responseCount++; responseCount == discoveryResponseCount {
			return cluster, nil
		}
	}
	return cluster, err
}

// HasUnlistedNodes reports whether DiscoverNodes finds a node that endpoint.Cluster lacks.
func HasUnlistedNodes(ctx context.Context, endpoint Endpoint) bool {
	cluster, _ := DiscoverNodes(ctx, endpoint) // A failed address reports no node.
	return len(cluster.AddedNodes) > len(endpoint.Cluster.AddedNodes)
}

func requestNodes(ctx context.Context, endpoint Endpoint, address string) ([]*clusterpb.Node, error) {
	connection, err := grpc.NewClient("passthrough:///discovery",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return endpoint.Dial(ctx, address) }),
		grpc.WithTransportCredentials(credentials.NewTLS(endpoint.Credentials.NewAnyNodeConfig())),
		grpc.WithPerRPCCredentials(newCallHeaders(endpoint.Cluster)),
		grpc.WithDefaultCallOptions(grpc.CallContentSubtype(codecName)),
	)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	response, err := discoverypb.NewDiscoveryClient(connection).ListNodes(ctx, &discoverypb.ListNodesRequest{})
	return response.GetNodes(), err
}

// appendUnlistedNodes returns an extended copy of cluster, or cluster itself if nodes is invalid.
func appendUnlistedNodes(cluster *config.Cluster, nodes []*clusterpb.Node) (*config.Cluster, error) {
	extended, listed := *cluster, cluster.ListMembers()
	extended.AddedNodes = slices.Clone(cluster.AddedNodes)
	for _, node := range nodes {
		if node.GetRegion() >= volume.RegionCount {
			return cluster, fmt.Errorf("node %q has region index %d: expected below %d", node.Name, node.Region, volume.RegionCount)
		}
		member := config.Member{ID: volume.NodeID(node.Id), Name: node.Name, Region: cluster.Regions[node.Region], Address: node.Address}
		if !slices.ContainsFunc(listed, func(other config.Member) bool { return other.ID == member.ID }) {
			extended.AddedNodes = append(extended.AddedNodes, member)
		}
	}
	if err := extended.Validate(); err != nil {
		return cluster, err
	}
	return &extended, nil
}
