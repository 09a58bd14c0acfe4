package testcluster

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/node/server"
	"github.com/kivane/kivo/internal/testing/memnet"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// machine is a node's disk and its current process, if any.
type machine struct {
	config.Member
	disk    *vfs.MemFS
	host    *memnet.Host
	metrics *prometheus.Registry
	node    atomic.Pointer[server.Node]
	// supportedVersion is the server.Options.SupportedVersion of the next start.
	supportedVersion volume.ClusterVersion
}

// Partition silently blocks the traffic of a target of netsim.Partitions.
func (cluster *Cluster) Partition(target string) {
	cluster.t.Helper()
	cluster.Logger.Info("fault", "action", "partition", "target", target)
	require.NoError(cluster.t, cluster.Network.Partition(target))
}

// Heal ends the partition of target, or all partitions for "all".
func (cluster *Cluster) Heal(target string) {
	cluster.t.Helper()
	cluster.Logger.Info("fault", "action", "heal", "target", target)
	require.NoError(cluster.t, cluster.Network.Heal(target))
}

// Start starts the stopped nodes of target: a node, a region or "all".
func (cluster *Cluster) Start(target string) {
	cluster.t.Helper()
	for _, machine := range cluster.beginFault("start", target) {
		if machine.node.Load() == nil {
			require.NoError(cluster.t, cluster.startMachine(machine))
		}
	}
}

// Stop stops the nodes of target gracefully, as SIGTERM does.
func (cluster *Cluster) Stop(target string) {
	cluster.t.Helper()
	for _, machine := range cluster.beginFault("stop", target) {
		if node := machine.node.Load(); node != nil {
			node.Drain()
		}
		cluster.stopMachine(machine)
	}
}

// SetSupportedVersion restarts the nodes of target, which then report version as the latest of their build.
func (cluster *Cluster) SetSupportedVersion(target string, version volume.ClusterVersion) {
	cluster.t.Helper()
	cluster.Stop(target)
	for _, machine := range cluster.findMachines(target) {
		machine.supportedVersion = version
	}
	cluster.Start(target)
}

// Kill stops the nodes of target at once, as SIGKILL does. Unsynced writes survive.
// Unlike after SIGKILL, files whose removal was not synced reappear.
func (cluster *Cluster) Kill(target string) {
	cluster.t.Helper()
	cluster.crash("kill", target, cloneDisk)
}

// LosePower is Kill with the loss of all unsynced writes.
func (cluster *Cluster) LosePower(target string) {
	cluster.t.Helper()
	cluster.LosePowerPartially(target, 0, 0)
}

// LosePowerPartially is Kill in which a seeded random share of the unsynced blocks and directory entries survives.
func (cluster *Cluster) LosePowerPartially(target string, survivingPercent int, seed uint64) {
	cluster.t.Helper()
	settings := vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: rand.New(rand.NewPCG(seed, 0))}
	cluster.crash("power loss", target, func(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(settings) })
}

// Wipe kills the nodes of target and empties their disks.
func (cluster *Cluster) Wipe(target string) {
	cluster.t.Helper()
	cluster.crash("wipe", target, func(*vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() })
}

// CopyDisk returns a point-in-time copy of a node's disk.
func (cluster *Cluster) CopyDisk(name string) *vfs.MemFS { return cloneDisk(cluster.Disk(name)) }

// RestoreDisk kills a node and replaces its disk with a result of CopyDisk.
func (cluster *Cluster) RestoreDisk(name string, diskCopy *vfs.MemFS) {
	cluster.t.Helper()
	cluster.crash("restore", name, func(*vfs.MemFS) *vfs.MemFS { return cloneDisk(diskCopy) })
}

func cloneDisk(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// crash disconnects all nodes of target before it takes their next disks, so
// that those contain everything the nodes have acknowledged and nothing of their shutdown.
func (cluster *Cluster) crash(action, target string, getNextDisk func(*vfs.MemFS) *vfs.MemFS) {
	cluster.t.Helper()
	machines := cluster.beginFault(action, target)
	for _, machine := range machines {
		machine.host.Close()
	}
	for _, machine := range machines {
		machine.disk = getNextDisk(machine.disk)
	}
	for _, machine := range machines {
		cluster.stopMachine(machine)
	}
}

func (cluster *Cluster) startMachine(machine *machine) error {
	settings, err := config.LoadNode(provision.GetNodePath(cluster.Directory.Path, machine.Name))
	if err != nil {
		return err
	}
	endpoint, err := transport.NewEndpoint(settings.Connection)
	if err != nil {
		return err
	}
	machine.host, machine.metrics = cluster.Network.NewHost(machine.Name, machine.Region), prometheus.NewRegistry()
	endpoint.Dial = machine.host.Dial
	var disk vfs.FS = machine.disk
	if cluster.options.WrapFS != nil {
		disk = cluster.options.WrapFS(machine.Name, disk)
	}
	node, err := server.Start(server.Options{
		Config: settings, Endpoint: endpoint, Listener: machine.host.Listen(settings.Address),
		FS: disk, Logger: cluster.Logger.With("node", machine.Name), Metrics: machine.metrics, SupportedVersion: machine.supportedVersion,
	})
	if err == nil {
		machine.node.Store(node)
	}
	return err
}

// stopMachine fails the test if the node had failed by itself. TakeFailure accepts such a failure.
func (cluster *Cluster) stopMachine(machine *machine) {
	assert.NoError(cluster.t, machine.stop(), "node %s", machine.Name)
}

// TakeFailure stops the node called name and returns the error with which it had failed, or nil.
func (cluster *Cluster) TakeFailure(name string) error { return cluster.findMachine(name).stop() }

func (machine *machine) stop() error {
	node := machine.node.Swap(nil)
	if node == nil {
		return nil
	}
	defer machine.host.Close()
	return node.Stop()
}

func (cluster *Cluster) addMachine(member config.Member) {
	cluster.mu.Lock()
	defer cluster.mu.Unlock()
	added := &machine{Member: member, disk: vfs.NewCrashableMem(), supportedVersion: cluster.options.SupportedVersion}
	cluster.machines = append(cluster.machines, added)
}

func (cluster *Cluster) beginFault(action, target string) []*machine {
	cluster.t.Helper()
	cluster.Logger.Info("fault", "action", action, "target", target)
	machines := cluster.findMachines(target)
	require.NotEmpty(cluster.t, machines, "target %q is no node or region", target)
	return machines
}

func (cluster *Cluster) findMachine(name string) *machine {
	cluster.t.Helper()
	machines := cluster.findMachines(name)
	require.Len(cluster.t, machines, 1, "%q does not name one node", name)
	return machines[0]
}

func (cluster *Cluster) findMachines(target string) []*machine {
	cluster.mu.Lock()
	defer cluster.mu.Unlock()
	var matches []*machine
	for _, machine := range cluster.machines {
		if target == netsim.AllTargets || target == machine.Region || target == machine.Name {
			matches = append(matches, machine)
		}
	}
	return matches
}
