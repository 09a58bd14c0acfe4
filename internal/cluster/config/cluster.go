package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// FormatVersion is the version of a new cluster file.
	FormatVersion = 2
	// legacyFormatVersion differs only in the initial nodes of the placement groups.
	legacyFormatVersion = 1
)

// Cluster is the cluster file, which all processes share. It determines
// version 1 of the cluster map, so only the addresses, AddedNodes and Discovery may ever change.
type Cluster struct {
	Version             int      `yaml:"version"`
	ID                  string   `yaml:"id"`
	Regions             []string `yaml:"regions,flow"`
	ShardCount          int      `yaml:"shards"`
	PlacementGroupCount int      `yaml:"placement_groups"`
	// Nodes are the initial nodes, including any that have been removed since.
	Nodes []Member `yaml:"nodes"`
	// AddedNodes let a process find the cluster when no initial node is left. The control log decides who is a member.
	AddedNodes []Member `yaml:"added_nodes,omitempty"`
	// Discovery maps a region's name to an address that reaches any current node of that region. Version 3 builds refuse the key.
	Discovery map[string]string `yaml:"discovery,omitempty"`
}

// Member identifies a node and the address at which other processes reach it.
type Member struct {
	ID      volume.NodeID `yaml:"id"`
	Name    string        `yaml:"name"`
	Region  string        `yaml:"region"`
	Address string        `yaml:"address"`
}

// LoadCluster reads and validates a cluster file.
func LoadCluster(path string) (*Cluster, error) {
	cluster := &Cluster{}
	if err := decodeFile("cluster", path, cluster); err != nil {
		return nil, err
	}
	if err := cluster.Validate(); err != nil {
		return nil, annotateError("cluster", path, err)
	}
	// The order of the entries must not influence the cluster map.
	slices.SortFunc(cluster.Nodes, compareMembers)
	return cluster, nil
}

// FindRegion returns the index of the region called name.
func (cluster *Cluster) FindRegion(name string) (volume.Region, error) {
	index := slices.Index(cluster.Regions, name)
	if index < 0 {
		return 0, fmt.Errorf("unknown region %q: the cluster has %s", name, strings.Join(cluster.Regions, ", "))
	}
	return volume.Region(index), nil
}

// ListMembers returns the initial nodes and then the added ones.
func (cluster *Cluster) ListMembers() []Member {
	return slices.Concat(cluster.Nodes, cluster.AddedNodes)
}

// NewInitialMap returns version 1 of the cluster map. It lists AddedNodes without
// placements. Those differ between copies of the file, and must not enter replicated state.
func (cluster *Cluster) NewInitialMap() (*clusterpb.ClusterMap, error) {
	var nodes []*clusterpb.Node
	for _, member := range cluster.ListMembers() {
		region, err := cluster.FindRegion(member.Region)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, &clusterpb.Node{Id: uint32(member.ID), Name: member.Name, Region: uint32(region), Address: member.Address})
	}
	initialMembers, added := nodes[:len(cluster.Nodes)], nodes[len(cluster.Nodes):]
	newMap := clustermap.NewInitial
	if cluster.Version == legacyFormatVersion {
		newMap = clustermap.NewLegacyInitial
	}
	initialMap, err := newMap(cluster.Regions, initialMembers, cluster.ShardCount, cluster.PlacementGroupCount)
	if err != nil {
		return nil, err
	}
	initialMap.Nodes = slices.Concat(initialMap.Nodes, added)
	slices.SortFunc(initialMap.Nodes, func(left, right *clusterpb.Node) int { return cmp.Compare(left.GetId(), right.GetId()) })
	return initialMap, nil
}

// Fingerprint is a hash of every setting that must be equal in all copies of the cluster file.
func (cluster *Cluster) Fingerprint() string {
	text := fmt.Appendf(nil, "%s %q %d %d", cluster.ID, cluster.Regions, cluster.ShardCount, cluster.PlacementGroupCount)
	for _, member := range slices.SortedFunc(slices.Values(cluster.Nodes), compareMembers) {
		text = fmt.Appendf(text, " %d %s %s", member.ID, member.Name, member.Region)
	}
	if cluster.Version != legacyFormatVersion {
		text = fmt.Appendf(text, " version %d", cluster.Version)
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// Validate returns the first invalid setting.
func (cluster *Cluster) Validate() error {
	if cluster.Version != legacyFormatVersion && cluster.Version != FormatVersion {
		return fmt.Errorf("version is %d: this build supports versions %d and %d", cluster.Version, legacyFormatVersion, FormatVersion)
	}
	return cmp.Or(
		ValidateName("id", cluster.ID),
		validateCount("shards", cluster.ShardCount, volume.MaxShardCount),
		validateCount("placement_groups", cluster.PlacementGroupCount, clustermap.MaxPlacementGroupCount),
		cluster.validateRegions(),
		validateCount("the number of nodes", len(cluster.ListMembers()), clustermap.MaxNodeCount),
		cluster.validateNodes(),
		cluster.validateDiscovery(),
	)
}

func (cluster *Cluster) validateDiscovery() error {
	for _, region := range slices.Sorted(maps.Keys(cluster.Discovery)) {
		_, regionError := cluster.FindRegion(region)
		if err := cmp.Or(regionError, validateDialAddress(region, cluster.Discovery[region])); err != nil {
			return fmt.Errorf("discovery: %w", err)
		}
	}
	return nil
}

func (cluster *Cluster) validateRegions() error {
	if len(cluster.Regions) != volume.RegionCount {
		return fmt.Errorf("regions has %d entries %q: expected exactly %d", len(cluster.Regions), cluster.Regions, volume.RegionCount)
	}
	for index, name := range cluster.Regions {
		if err := ValidateName("region name", name); err != nil {
			return err
		}
		if slices.Index(cluster.Regions, name) != index {
			return fmt.Errorf("regions lists %q twice", name)
		}
	}
	return nil
}

func (cluster *Cluster) validateNodes() error {
	members := cluster.ListMembers()
	for index, member := range members {
		err := cluster.ValidateMember(member)
		for _, other := range members[:index] {
			// An added node may take the name and address of a node that was removed.
			if err == nil && (index < len(cluster.Nodes) || member.ID == other.ID) {
				err = checkDistinct(member, other)
			}
		}
		if err != nil {
			return fmt.Errorf("node entry %d (%q): %w", index+1, member.Name, err)
		}
	}
	for _, region := range cluster.Regions {
		if !slices.ContainsFunc(cluster.Nodes, func(member Member) bool { return member.Region == region }) {
			return fmt.Errorf("region %q has no node", region)
		}
	}
	return nil
}

// ValidateMember checks the fields of an initial or added node.
func (cluster *Cluster) ValidateMember(member Member) error {
	if member.ID == 0 {
		return errors.New("id is missing or 0: expected a positive node ID")
	}
	_, regionError := cluster.FindRegion(member.Region)
	return cmp.Or(ValidateName("name", member.Name), regionError, validateDialAddress("address", member.Address))
}

func checkDistinct(member, other Member) error {
	switch {
	case member.ID == other.ID:
		return fmt.Errorf("id %d is already used by node %s in region %s", member.ID, other.Name, other.Region)
	case member.Name == other.Name:
		return fmt.Errorf("name %q is already used by node ID %d", member.Name, other.ID)
	case member.Address == other.Address:
		return fmt.Errorf("address %q is already used by node %s", member.Address, other.Name)
	}
	return nil
}

func validateCount(field string, count, limit int) error {
	if count < 1 || count > limit {
		return fmt.Errorf("%s is %d: expected 1 to %d", field, count, limit)
	}
	return nil
}

func compareMembers(left, right Member) int { return cmp.Compare(left.ID, right.ID) }
