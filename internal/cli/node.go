package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

func init() { register(groupOperate, newNodeCommand) }

func newNodeCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "List, add, drain and remove nodes",
		Long: `List, add, drain and remove nodes while the volume is in use.
Data moves only between the nodes of one region, and keeps three copies throughout.`,
	}
	command.AddCommand(
		newNodeListCommand(global), newNodeAddCommand(global), newNodeResumeCommand(global), newNodeOutTimeoutCommand(global),
		newNodeCompareCommand(global), newNodeTrustDiskCommand(global),
		newNodeMarkCopyCommand(global),
		newNodeDrainCommand(global, "drain", "Move all data off a node", "is drained and can be stopped", (*membership.Client).DrainNode),
		newNodeDrainCommand(global, "remove", "Drain a node, live or dead, and remove it permanently",
			"is removed and exits: disable its service and delete its data directory", newNodeRemover(global)),
	)
	return command
}

// withMembershipClient adapts run to cobra's RunE.
func withMembershipClient(
	global *globalOptions, run func(*cobra.Command, *membership.Client, []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		endpoint, err := global.loadEndpoint()
		if err != nil {
			return err
		}
		client, err := membership.Connect(command.Context(), endpoint)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, arguments)
	}
}

type nodeListing struct {
	ID                  uint32 `json:"id"`
	Name                string `json:"name"`
	Region              string `json:"region"`
	Address             string `json:"address"`
	State               string `json:"state"`
	IsReachable         bool   `json:"reachable"`
	RaftGroupCount      int    `json:"raft_groups"`
	PlacementGroupCount int    `json:"placement_groups"`
}

func listNodes(client *membership.Client) (listings []nodeListing) {
	clusterMap := client.GetMap()
	for region := range volume.Region(volume.RegionCount) {
		for _, node := range clustermap.GetRegionNodes(clusterMap, region) {
			id := volume.NodeID(node.Id)
			listing := nodeListing{
				ID: node.Id, Name: node.Name, Region: clusterMap.Regions[region], Address: node.Address,
				State: membership.FormatState(node.State), IsReachable: client.IsReachable(id),
			}
			listing.RaftGroupCount = clustermap.CountMemberships(clustermap.GetRaftPlacements(clusterMap), id)
			listing.PlacementGroupCount = clustermap.CountMemberships(clusterMap.PlacementGroups, id)
			listings = append(listings, listing)
		}
	}
	return listings
}

func newNodeListCommand(global *globalOptions) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the nodes and what each holds",
		Example: "  kivo node list --config admin.yaml",
		Args:    cobra.NoArgs,
		RunE: withMembershipClient(global, func(command *cobra.Command, client *membership.Client, _ []string) error {
			if isJSON {
				return printJSON(command, listNodes(client))
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "NODE\tREGION\tADDRESS\tSTATE\tREACHABLE\tRAFT GROUPS\tPLACEMENT GROUPS")
			for _, node := range listNodes(client) {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%t\t%d\t%d\n",
					node.Name, node.Region, node.Address, node.State, node.IsReachable, node.RaftGroupCount, node.PlacementGroupCount)
			}
			return table.Flush()
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

// maxNodeIDGap keeps the IDs of clustermap.MaxNodeCount nodes within 31 bits.
const maxNodeIDGap = 1 << 31 / clustermap.MaxNodeCount

func newNodeAddCommand(global *globalOptions) *cobra.Command {
	var settings config.Node
	command := &cobra.Command{
		Use:   "add REGION HOST[:PORT]",
		Short: "Add a node and write its configuration",
		Long: `Add a node to a region, and write its configuration and certificate to nodes/NAME
in the directory of admin.yaml, which needs ca.key there. Once the node runs, it receives its
share of the region's data.`,
		Example: "  kivo node add east 10.1.0.2 --config kivo-cluster/admin.yaml",
		Args:    cobra.ExactArgs(2),
		RunE: withMembershipClient(global, func(command *cobra.Command, client *membership.Client, arguments []string) error {
			directory, err := global.openClusterDirectory()
			if err != nil {
				return err
			}
			region, err := directory.Cluster.FindRegion(arguments[0])
			if err != nil {
				return usageError{err}
			}
			address := arguments[1]
			if _, _, err := net.SplitHostPort(address); err != nil {
				address = net.JoinHostPort(strings.Trim(address, "[]"), defaultNodePort)
			}
			node := client.NewNode(region, settings.Name, address)
			// The map of an old disk that was trusted lacks the nodes that were added later, whose certificates stay valid for their IDs.
			// The cluster file may be old too, and only the random gap then avoids those IDs.
			for _, member := range directory.Cluster.AddedNodes {
				node.Id = max(node.Id, uint32(member.ID)+1)
			}
			node.Id += rand.Uint32N(maxNodeIDGap)
			settings.Member = config.Member{ID: volume.NodeID(node.Id), Name: node.Name, Region: arguments[0], Address: address}
			// The map comes first, so that a conflicting name cannot overwrite another node's files.
			if err := client.AddNode(command.Context(), node); err != nil {
				return err
			}
			if err := errors.Join(directory.SetAddedNodes(getAddedMembers(directory.Cluster, client.GetMap())), directory.WriteNode(settings)); err != nil {
				return fmt.Errorf("%w; undo the addition with \"kivo node remove %s\"", err, node.Name)
			}
			nodePath := provision.GetNodePath(directory.Path, node.Name)
			fmt.Fprintf(command.OutOrStdout(), "Added %s. Copy %s to its host and run:\n  kivo server --config %s\n",
				node.Name, filepath.Dir(nodePath), nodePath)
			if len(directory.Cluster.Discovery) < volume.RegionCount {
				fmt.Fprintln(command.OutOrStdout(), "Copy the updated cluster.yaml to the hosts of all other nodes and of all clients.")
			} else {
				discoveryAddress := directory.Cluster.Discovery[arguments[0]]
				fmt.Fprintf(command.OutOrStdout(), "Make sure that the discovery address %s reaches it.\n", discoveryAddress)
			}
			return nil
		}),
	}
	flags := command.Flags()
	flags.StringVar(&settings.Name, "name", "", "`name` of the node (default: REGION-node-INDEX)")
	flags.StringVar(&settings.DataDirectory, "data-directory", "data", "data `directory` on the host; a relative path starts at node.yaml")
	flags.StringVar(&settings.Listen, "listen", "", "`address` that the node binds, such as :7400 (default: its own address)")
	flags.StringVar(&settings.HTTPListen, "http-listen", "", "`address` of the node's metrics, health and pprof endpoints, such as :7401")
	flags.Var(&settings.Capacity, "capacity", "disk space for the chunks of the node (default: the whole file system)")
	return command
}

// getAddedMembers returns the nodes of clusterMap that are neither initial members nor removed.
// Those that cluster lists keep the address there, which the operator may have changed.
func getAddedMembers(cluster *config.Cluster, clusterMap *clusterpb.ClusterMap) (members []config.Member) {
	for _, node := range clusterMap.Nodes {
		id := volume.NodeID(node.Id)
		if !clustermap.IsRemoved(node) && !slices.ContainsFunc(cluster.Nodes, func(initialMember config.Member) bool { return initialMember.ID == id }) {
			member := config.Member{ID: id, Name: node.Name, Region: clusterMap.Regions[node.Region], Address: node.Address}
			if index := slices.IndexFunc(cluster.AddedNodes, func(added config.Member) bool { return added.ID == id && added.Name == node.Name }); index >= 0 {
				member.Address = cluster.AddedNodes[index].Address
			}
			members = append(members, member)
		}
	}
	return members
}

type drainFunc func(*membership.Client, context.Context, *clusterpb.Node, func(*membershippb.DrainProgress)) error

// newNodeRemover also renames the node's configuration in the cluster directory, if that is here, so that nothing starts it again.
func newNodeRemover(global *globalOptions) drainFunc {
	return func(client *membership.Client, ctx context.Context, node *clusterpb.Node, onProgress func(*membershippb.DrainProgress)) error {
		path, err := global.getConfigPath()
		if err != nil {
			return err
		}
		if err := client.RemoveNode(ctx, node, onProgress); err != nil {
			return err
		}
		nodePath := provision.GetNodePath(filepath.Dir(path), node.Name)
		if err := os.Rename(nodePath, nodePath+".removed"); err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("node %q is removed, but its configuration remains: %w", node.Name, err)
		}
		return nil
	}
}

func newNodeDrainCommand(global *globalOptions, verb, summary, outcome string, drain drainFunc) *cobra.Command {
	return &cobra.Command{
		Use:   verb + " NAME",
		Short: summary,
		Long: summary + `. The command waits until nothing depends on the node.
If it is interrupted the drain continues: run it again, or cancel with "kivo node resume".`,
		Example: "  kivo node " + verb + " east-node-1 --config admin.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: withMembershipClient(global, func(command *cobra.Command, client *membership.Client, arguments []string) error {
			node, err := client.FindNode(arguments[0])
			if err != nil {
				return err
			}
			previous := &membershippb.DrainProgress{}
			err = drain(client, command.Context(), node, func(progress *membershippb.DrainProgress) {
				if !proto.Equal(progress, previous) {
					fmt.Fprintf(command.ErrOrStderr(), "%d Raft groups and %d placement groups left\n", progress.RaftGroupCount, progress.PlacementGroupCount)
				}
				previous = progress
			})
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s %s.\n", node.Name, outcome)
			}
			return err
		}),
	}
}

func newNodeResumeCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "resume NAME",
		Short:   "Let a drained node receive data again",
		Example: "  kivo node resume east-node-1 --config admin.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: withMembershipClient(global, func(command *cobra.Command, client *membership.Client, arguments []string) error {
			node, err := client.FindNode(arguments[0])
			if err != nil {
				return err
			}
			return client.ResumeNode(command.Context(), node)
		}),
	}
}

func newNodeOutTimeoutCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "out-timeout [DURATION]",
		Short:   "Show or set how long a node may be down before its data is rebuilt elsewhere",
		Example: "  kivo node out-timeout 30m --config admin.yaml",
		Args:    cobra.MaximumNArgs(1),
		RunE: withMembershipClient(global, func(command *cobra.Command, client *membership.Client, arguments []string) error {
			if len(arguments) > 0 {
				timeout, err := time.ParseDuration(arguments[0])
				if err != nil {
					return usageError{err}
				}
				if err := client.SetOutTimeout(command.Context(), timeout); err != nil {
					return err
				}
			}
			fmt.Fprintln(command.OutOrStdout(), membership.GetOutTimeout(client.GetMap()))
			return nil
		}),
	}
}

func newNodeCompareCommand(global *globalOptions) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "compare",
		Short: "Compare the three replicas of every shard by checksum",
		Long: `Compare the three replicas of every shard and of the control log by checksum, as the
nodes do every hour. A replica that differs from the other two is rebuilt. The exit
status is 1 unless all replicas were compared and agree.`,
		Example: "  kivo node compare --config admin.yaml",
		Args:    cobra.NoArgs,
		RunE: withMembershipClient(global, func(command *cobra.Command, client *membership.Client, _ []string) error {
			failureCount := 0
			for _, group := range raftgroup.GetGroupIDs(client.GetMap()) {
				ctx, cancel := context.WithTimeout(command.Context(), timeout)
				comparison, err := client.CompareReplicas(ctx, group)
				cancel()
				if comparison.GetDistinctCount() != 1 {
					failureCount++
				}
				fmt.Fprintf(command.OutOrStdout(), "%-10s %s\n", group, formatComparison(comparison, err))
			}
			if failureCount > 0 {
				return fmt.Errorf("%d groups differ or were not compared", failureCount)
			}
			return nil
		}),
	}
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "time limit for each group")
	return command
}

func formatComparison(comparison *membershippb.Comparison, err error) string {
	switch comparison.GetDistinctCount() {
	case 0:
		return fmt.Sprint("not compared: ", err)
	case 1:
		return fmt.Sprint("identical at index ", comparison.Index)
	case 2:
		return fmt.Sprintf("one replica differs at index %d and is being rebuilt", comparison.Index)
	default:
		return fmt.Sprint("all replicas differ at index ", comparison.Index)
	}
}
