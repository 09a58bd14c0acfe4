package config

import (
	"cmp"
	"fmt"

	"github.com/kivane/kivo/internal/volume"
)

// Defaults of the node configuration.
const (
	DefaultCacheSize  ByteSize = 1 << 30
	DefaultRepairRate ByteSize = 200 << 20
)

// TLS names the PEM files of a process's credentials.
type TLS struct {
	CA          string `yaml:"ca"`
	Certificate string `yaml:"certificate"`
	Key         string `yaml:"key"`
}

// Connection is what any process needs to connect to the nodes of a cluster.
type Connection struct {
	ClusterFile string `yaml:"cluster"`
	TLS         TLS    `yaml:"tls"`
	// Proxy is the HOST:PORT of an HTTP CONNECT proxy for all outgoing connections, or empty.
	Proxy string `yaml:"proxy,omitempty"`
	// Cluster is the content of ClusterFile.
	Cluster *Cluster `yaml:"-"`
}

// Node is the configuration of `kivo server`.
type Node struct {
	Member        `yaml:",inline"`
	Connection    `yaml:",inline"`
	DataDirectory string `yaml:"data_directory"`
	// Listen is the address to bind. It defaults to Address.
	Listen string `yaml:"listen,omitempty"`
	// HTTPListen is the address of the metrics, health and pprof endpoints. Empty disables them.
	HTTPListen string `yaml:"http_listen,omitempty"`
	// Capacity limits the disk space of the node. 0 means the size of the file system.
	Capacity ByteSize `yaml:"capacity,omitempty"`
	// CacheSize is the size of the metadata block cache.
	CacheSize ByteSize `yaml:"cache_size,omitempty"`
	// RepairRate limits the bytes per second that the node copies for repair.
	RepairRate ByteSize `yaml:"repair_rate,omitempty"`
	// LeaseRetention selects when the node retains subtree leases.
	LeaseRetention volume.RetentionMode `yaml:"lease_retention,omitempty"`
}

// Client is the configuration of mounts, of the Go API and of administrative
// commands. The role in its certificate decides what it may do.
type Client struct {
	// Region is where the client runs. If it is empty, the command or caller supplies it.
	Region     string `yaml:"region,omitempty"`
	Connection `yaml:",inline"`
}

// LoadNode reads and validates a node configuration and its cluster file.
// Paths in the result are absolute.
func LoadNode(path string) (*Node, error) {
	node := &Node{}
	if err := decodeFile("node", path, node); err != nil {
		return nil, err
	}
	if err := node.complete(path); err != nil {
		return nil, annotateError("node", path, err)
	}
	return node, nil
}

// LoadClient reads and validates a client or admin configuration and its
// cluster file. Paths in the result are absolute.
func LoadClient(path string) (*Client, error) {
	client := &Client{}
	if err := decodeFile("client", path, client); err != nil {
		return nil, err
	}
	err := client.load(path)
	if err == nil && client.Region != "" {
		_, err = client.Cluster.FindRegion(client.Region)
	}
	if err != nil {
		return nil, annotateError("client", path, err)
	}
	return client, nil
}

// complete applies defaults, loads the cluster file and validates the result.
func (node *Node) complete(path string) error {
	if err := node.load(path); err != nil {
		return err
	}
	if isDisabled(node.HTTPListen) {
		node.HTTPListen = ""
	}
	node.Listen = cmp.Or(node.Listen, node.Address)
	node.CacheSize = cmp.Or(node.CacheSize, DefaultCacheSize)
	node.RepairRate = cmp.Or(node.RepairRate, DefaultRepairRate)
	return cmp.Or(node.Validate(), resolvePaths(path, &node.DataDirectory))
}

// Validate returns the first setting that is invalid or contradicts node.Cluster.
func (node *Node) Validate() error {
	return cmp.Or(
		node.Cluster.ValidateMember(node.Member),
		node.checkClusterEntry(),
		requireValue("data_directory", node.DataDirectory),
		validateListenAddress("listen", node.Listen),
		validateListenAddress("http_listen", node.HTTPListen),
		node.LeaseRetention.Validate(),
	)
}

// checkClusterEntry compares the node with the cluster file's entry of the same ID, if there is one.
func (node *Node) checkClusterEntry() error {
	for _, entry := range node.Cluster.ListMembers() {
		if entry.ID == node.ID && entry != node.Member {
			return fmt.Errorf("id, name, region and address %+v do not match %+v in %s", node.Member, entry, node.ClusterFile)
		}
	}
	return nil
}

func (connection *Connection) load(path string) error {
	files := &connection.TLS
	err := cmp.Or(
		requireValue("cluster", connection.ClusterFile),
		requireValue("tls.ca", files.CA),
		requireValue("tls.certificate", files.Certificate),
		requireValue("tls.key", files.Key),
		resolvePaths(path, &connection.ClusterFile, &files.CA, &files.Certificate, &files.Key),
	)
	if isDisabled(connection.Proxy) {
		connection.Proxy = ""
	} else if err == nil {
		err = validateDialAddress("proxy", connection.Proxy)
	}
	if err == nil {
		connection.Cluster, err = LoadCluster(connection.ClusterFile)
	}
	return err
}
