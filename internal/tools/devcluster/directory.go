// Package devcluster runs three regions on one machine. Every node and mount is
// its own process, and reaches the nodes through a proxy of its own that adds
// the delay of the link and holds traffic during partitions.
//
// A dev cluster's directory is a provision.Directory with these additions:
//
//	dev.json  settings      mnt/NAME       mount points
//	run/      lock, control socket, PID and state files
//	logs/NAME.log
package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/volume"
)

// Limits of a dev cluster.
const (
	MaxNodesPerRegion  = 32
	MaxMountsPerRegion = 400
)

const (
	settingsFileName = "dev.json"
	settingsVersion  = 1
	// nodeCacheSize is small because all nodes share one machine.
	nodeCacheSize = 256 << 20
)

// Options describe a dev cluster. A zero field selects the default for a new
// cluster, and keeps the setting of an existing one.
type Options struct {
	NodesPerRegion  int
	ShardCount      int
	MountsPerRegion *int
	RoundTrips      *netsim.RoundTrips
	Capacity        config.ByteSize
	LeaseRetention  volume.RetentionMode
	// IsDirectInRegion saves the proxies most of their CPU time (journal/load-generator.md), and is meant for benchmarks.
	// It is off by default, because no single node or mount can then be cut off or delayed.
	IsDirectInRegion *bool
}

// settings is the content of dev.json.
type settings struct {
	Version int `json:"version"`
	// Host is a random loopback address. No other cluster, and no outgoing
	// connection, takes a port on it while a node or the whole cluster is down.
	Host             string               `json:"host"`
	MountsPerRegion  int                  `json:"mounts_per_region"`
	RoundTrips       netsim.RoundTrips    `json:"round_trips"`
	Capacity         config.ByteSize      `json:"capacity"`
	LeaseRetention   volume.RetentionMode `json:"lease_retention,omitempty"`
	IsDirectInRegion bool                 `json:"direct_in_region,omitempty"`
}

// Prepare creates the cluster in directory, or applies options to the stopped cluster there.
func Prepare(directory string, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	current, err := readSettings(directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		host := net.IPv4(127, byte(1+rand.IntN(254)), byte(rand.IntN(256)), byte(1+rand.IntN(254)))
		current = settings{Version: settingsVersion, Host: host.String(), MountsPerRegion: 1, RoundTrips: netsim.DefaultRoundTrips()}
	} else if err != nil {
		return err
	}
	current = options.apply(current)
	if current.MountsPerRegion > 0 {
		if err := supervisor.CheckDevice(); err != nil {
			return fmt.Errorf("%w; --mounts-per-region 0 runs the cluster without FUSE", err)
		}
	}
	if isNew {
		err = createCluster(directory, current.Host, options)
	} else {
		err = options.checkFixedSettings(directory)
	}
	if err != nil {
		return err
	}
	for _, name := range []string{"run", "logs", "mnt"} {
		if err := os.MkdirAll(filepath.Join(directory, name), 0o755); err != nil {
			return err
		}
	}
	content, err := json.MarshalIndent(current, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, settingsFileName), content, 0o644, renameio.WithTempDir(directory))
}

// CheckUnchanged returns an error if options would change the running cluster in directory.
func (options Options) CheckUnchanged(directory string) error {
	current, err := readSettings(directory)
	if err == nil && options.apply(current) != current {
		err = fmt.Errorf("the cluster in %s is running with other settings; run `kivo dev down` first", directory)
	}
	return cmp.Or(err, options.checkFixedSettings(directory))
}

func (options Options) validate() error {
	if options.NodesPerRegion < 0 || options.NodesPerRegion > MaxNodesPerRegion {
		return fmt.Errorf("--nodes-per-region is %d: expected 1 to %d", options.NodesPerRegion, MaxNodesPerRegion)
	}
	if count := options.MountsPerRegion; count != nil && (*count < 0 || *count > MaxMountsPerRegion) {
		return fmt.Errorf("--mounts-per-region is %d: expected 0 to %d", *count, MaxMountsPerRegion)
	}
	return options.LeaseRetention.Validate()
}

func (options Options) apply(current settings) settings {
	current.MountsPerRegion = *cmp.Or(options.MountsPerRegion, &current.MountsPerRegion)
	current.RoundTrips = *cmp.Or(options.RoundTrips, &current.RoundTrips)
	current.IsDirectInRegion = *cmp.Or(options.IsDirectInRegion, &current.IsDirectInRegion)
	current.Capacity = cmp.Or(options.Capacity, current.Capacity)
	current.LeaseRetention = cmp.Or(options.LeaseRetention, current.LeaseRetention)
	return current
}

func (options Options) checkFixedSettings(directory string) error {
	cluster, err := config.LoadCluster(filepath.Join(directory, provision.ClusterFileName))
	if err != nil {
		return err
	}
	if count := len(cluster.Nodes) / volume.RegionCount; cmp.Or(options.NodesPerRegion, count) != count {
		return fmt.Errorf("--nodes-per-region is %d, but the cluster in %s was created with %d; use `kivo node add`", options.NodesPerRegion, directory, count)
	}
	if cmp.Or(options.ShardCount, cluster.ShardCount) != cluster.ShardCount {
		return fmt.Errorf("--shards is %d, but the cluster in %s was created with %d", options.ShardCount, directory, cluster.ShardCount)
	}
	return nil
}

func createCluster(directory, host string, options Options) error {
	cluster := provision.NewCluster(netsim.Regions())
	cluster.ShardCount = cmp.Or(options.ShardCount, cluster.ShardCount)
	ports := portAllocator{host: host, next: firstNodePort}
	for _, region := range cluster.Regions {
		for range cmp.Or(options.NodesPerRegion, 1) {
			address, err := ports.findFreeAddress()
			if err != nil {
				return err
			}
			provision.AddInitialMember(cluster, region, address)
		}
	}
	_, err := provision.Create(directory, cluster, config.Node{CacheSize: nodeCacheSize})
	return err
}

// readSettings returns an error that matches fs.ErrNotExist if directory has no dev cluster.
func readSettings(directory string) (settings, error) {
	var current settings
	path := filepath.Join(directory, settingsFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return current, fmt.Errorf("no dev cluster in %s: %w", directory, err)
	}
	if err := json.Unmarshal(content, &current); err != nil {
		return current, fmt.Errorf("parse %s: %w", path, err)
	}
	if current.Version != settingsVersion {
		return current, fmt.Errorf("%s has version %d: this build supports version %d", path, current.Version, settingsVersion)
	}
	return current, nil
}

// GetLogPath returns the log file of a node, of a mount, or of the cluster itself for the name "dev".
func GetLogPath(directory, name string) string { return filepath.Join(directory, "logs", name+".log") }

// OpenLog opens GetLogPath for appending.
func OpenLog(directory, name string) (*os.File, error) {
	return os.OpenFile(GetLogPath(directory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

func getRunPath(directory, name string) string { return filepath.Join(directory, "run", name) }

// Port ranges, all below the kernel's ephemeral range. Ports are taken in a
// fixed order, so a cluster that is started again normally has the same ones.
const (
	firstNodePort  = 17400
	firstProxyPort = 18000
	firstHTTPPort  = 20000
	portRangeEnd   = 32768
)

// portAllocator hands out each free port of a host once.
type portAllocator struct {
	host string
	next int
}

func (ports *portAllocator) listen() (net.Listener, error) {
	for {
		listener, err := net.Listen("tcp", fmt.Sprintf("%s:%d", ports.host, ports.next))
		ports.next++
		if !errors.Is(err, syscall.EADDRINUSE) || ports.next >= portRangeEnd {
			return listener, err
		}
	}
}

func (ports *portAllocator) findFreeAddress() (string, error) {
	listener, err := ports.listen()
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}
