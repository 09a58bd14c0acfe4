package cli

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/volume"
)

const defaultNodePort = "7400"

func init() { register(groupRun, newInitCommand) }

func newInitCommand(*globalOptions) *cobra.Command {
	var (
		path      string
		nodes     []string
		discovery []string
		template  config.Node
		cluster   = provision.NewCluster(nil)
	)
	command := &cobra.Command{
		Use:   "init --node REGION=HOST[:PORT]...",
		Short: "Write the configuration and credentials of a new cluster",
		Long: `Write the configuration and credentials of a new cluster with three regions.
Copy nodes/NAME to each node's host and clients/REGION to each client's host.
Keep ca.key private: it issues all certificates.`,
		Example: "  kivo init --dir cluster --node east=10.1.0.1 --node west=10.2.0.1 --node europe=10.3.0.1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := cmp.Or(addInitialMembers(cluster, nodes), addDiscoveryAddresses(cluster, discovery)); err != nil {
				return usageError{err}
			}
			if _, err := provision.Create(path, cluster, template); err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "Created cluster %s in %s.\n\nStart each node on its host:\n", cluster.ID, path)
			for _, member := range cluster.Nodes {
				fmt.Fprintf(output, "  kivo server --config %s   # %s\n", provision.GetNodePath(path, member.Name), member.Address)
			}
			fmt.Fprintf(output, "\nThen:\n  kivo bootstrap --config %s\n  kivo mount --config %s MOUNTPOINT\n",
				filepath.Join(path, provision.AdminFileName), provision.GetClientPath(path, cluster.Regions[0]))
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&path, "dir", "kivo-cluster", "output `directory`; must be absent or empty")
	flags.StringSliceVar(&nodes, "node", nil, "`REGION=HOST[:PORT]` of a node; repeatable; the default port is "+defaultNodePort)
	flags.StringSliceVar(&discovery, "discovery", nil, "stable `REGION=HOST[:PORT]` that reaches any current node of the region; repeatable")
	flags.IntVar(&cluster.ShardCount, "shards", cluster.ShardCount, "number of metadata shards; fixed for the life of the cluster")
	flags.IntVar(&cluster.PlacementGroupCount, "placement-groups", cluster.PlacementGroupCount, "number of chunk placement groups; fixed for the life of the cluster")
	flags.StringVar(&template.DataDirectory, "data-directory", "data", "data `directory` on each host; a relative path starts at node.yaml")
	flags.StringVar(&template.Listen, "listen", "", "`address` that each node binds, such as :7400 (default: its own address)")
	flags.StringVar(&template.HTTPListen, "http-listen", "", "`address` of each node's metrics, health and pprof endpoints, such as :7401")
	flags.Var(&template.Capacity, "capacity", "disk space for the chunks of each node (default: the whole file system)")
	return command
}

// addInitialMembers adds the values of --node to cluster. Regions are numbered in order of appearance.
func addInitialMembers(cluster *config.Cluster, nodes []string) error {
	for _, node := range nodes {
		region, address, err := parseRegionAddress("--node", node)
		if err != nil {
			return err
		}
		if !slices.Contains(cluster.Regions, region) {
			cluster.Regions = append(cluster.Regions, region)
		}
		provision.AddInitialMember(cluster, region, address)
	}
	if len(cluster.Regions) != volume.RegionCount {
		return fmt.Errorf("--node names %d regions %q: expected nodes in exactly %d", len(cluster.Regions), cluster.Regions, volume.RegionCount)
	}
	return nil
}

// addDiscoveryAddresses adds the values of --discovery to cluster.
func addDiscoveryAddresses(cluster *config.Cluster, values []string) error {
	cluster.Discovery = map[string]string{}
	for _, value := range values {
		region, address, err := parseRegionAddress("--discovery", value)
		if err != nil {
			return err
		}
		if _, isDuplicate := cluster.Discovery[region]; isDuplicate {
			return fmt.Errorf("--discovery names region %q twice", region)
		}
		cluster.Discovery[region] = address
	}
	return nil
}

func parseRegionAddress(flagName, value string) (region, address string, err error) {
	region, address, hasAddress := strings.Cut(value, "=")
	if !hasAddress {
		return "", "", fmt.Errorf("%s is %q: expected REGION=HOST[:PORT]", flagName, value)
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		address = net.JoinHostPort(strings.Trim(address, "[]"), defaultNodePort)
	}
	return region, address, nil
}
