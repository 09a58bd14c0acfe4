package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/node/upgrade"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
)

// startTimeout bounds the start of the cluster, and each fault.
const startTimeout = 2 * time.Minute

// controller is the process that runs the proxies and is the parent of all nodes and mounts.
type controller struct {
	directory  *provision.Directory
	executable string
	settings   settings
	network    *network
	// proxyCtx outlives the members, which need the network to stop cleanly.
	proxyCtx context.Context

	mu         sync.Mutex
	members    []*member
	proxyPorts portAllocator
	httpPorts  portAllocator
}

// Run runs the cluster that Prepare made in directory, until ctx ends or Down
// is called. executable is the kivo binary. Run calls onReady once all mounts are writable.
func Run(ctx context.Context, directory, executable string, onReady func(*Layout)) (err error) {
	current, err := readSettings(directory)
	if err != nil {
		return err
	}
	cluster := &controller{
		executable: executable, settings: current,
		network:    &network{Partitions: netsim.NewPartitions(), roundTrips: current.RoundTrips, isDirectInRegion: current.IsDirectInRegion},
		proxyPorts: portAllocator{current.Host, firstProxyPort}, httpPorts: portAllocator{current.Host, firstHTTPPort},
	}
	if cluster.directory, err = provision.Open(directory); err != nil {
		return err
	}
	lock, err := lockAndCleanUp(ctx, cluster.directory.Path)
	if err != nil {
		return err
	}
	defer lock.Close()
	var stopProxies context.CancelFunc
	cluster.proxyCtx, stopProxies = context.WithCancel(context.WithoutCancel(ctx))
	defer cluster.network.goroutines.Wait()
	defer stopProxies()
	if err := cmp.Or(cluster.network.startForwarders(cluster.proxyCtx), cluster.addClients(), cluster.addNewNodes()); err != nil {
		return err
	}

	ctx, requestStop := context.WithCancel(ctx)
	defer requestStop()
	stopControl, err := serveControl(ctx, cluster.directory.Path, cluster, requestStop)
	if err != nil {
		return err
	}
	defer func() {
		requestStop()
		stopControl()
		err = errors.Join(err, cluster.stopAll(context.WithoutCancel(ctx)))
	}()
	if err := cluster.startAll(ctx); err != nil {
		return err
	}
	onReady(cluster.getLayout())
	<-ctx.Done()
	return nil
}

// startAll ends all faults, starts whatever is stopped, and waits until the mounts are writable.
func (cluster *controller) startAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	nodes, mounts := cluster.listMembers()
	if err := cmp.Or(cluster.healAndResume(ctx, slices.Concat(nodes, mounts)), applyToAll(ctx, nodes, (*member).start)); err != nil {
		return err
	}
	if err := cluster.bootstrapOnce(ctx); err != nil {
		return err
	}
	for _, region := range netsim.Regions() {
		if err := waitForRegion(ctx, nodes, region); err != nil {
			return err
		}
	}
	if err := cluster.finalizeUpgrade(ctx); err != nil {
		return err
	}
	if err := applyToAll(ctx, mounts, (*member).start); err != nil {
		return err
	}
	return applyToAll(ctx, mounts, (*member).waitUntilWritable)
}

// bootstrapOnce does not wait for the initial nodes of an existing volume, which may have been removed.
func (cluster *controller) bootstrapOnce(ctx context.Context) error {
	if isBootstrapped, err := cluster.directory.IsBootstrapped(); isBootstrapped || err != nil {
		return err
	}
	endpoint, err := cluster.loadAdminEndpoint()
	if err != nil {
		return err
	}
	return membership.Bootstrap(ctx, endpoint, cluster.directory)
}

func (cluster *controller) loadAdminEndpoint() (transport.Endpoint, error) {
	admin, err := config.LoadClient(filepath.Join(cluster.directory.Path, provision.AdminFileName))
	if err != nil {
		return transport.Endpoint{}, err
	}
	return transport.LoadEndpoint(admin)
}

func (cluster *controller) finalizeUpgrade(ctx context.Context) error {
	endpoint, err := cluster.loadAdminEndpoint()
	if err != nil {
		return err
	}
	return upgrade.FinalizeIfOutdated(ctx, endpoint)
}

// waitForRegion waits until one node of region is ready. Others may have been removed from the cluster.
func waitForRegion(ctx context.Context, nodes []*member, region string) error {
	return pollUntil(ctx, func() (bool, error) {
		var failures []error
		isStarting := false
		for _, node := range nodes {
			if node.Region != region {
				continue
			}
			hasExited, err := node.process.Load().probe(func() error { return node.checkEndpoint(ctx, "/readyz") })
			if err == nil {
				return true, nil
			}
			failures, isStarting = append(failures, err), isStarting || !hasExited
		}
		return !isStarting, errors.Join(failures...)
	})
}

func (cluster *controller) stopAll(ctx context.Context) error {
	nodes, mounts := cluster.listMembers()
	return errors.Join(cluster.healAndResume(ctx, nodes), applyToAll(ctx, mounts, (*member).stop), applyToAll(ctx, nodes, (*member).stop))
}

func (cluster *controller) healAndResume(ctx context.Context, members []*member) error {
	return errors.Join(cluster.network.Heal(netsim.AllTargets), applyToAll(ctx, members, (*member).resume))
}

func (cluster *controller) listMembers() (nodes, mounts []*member) {
	cluster.mu.Lock()
	defer cluster.mu.Unlock()
	for _, member := range cluster.members {
		if member.isMount {
			mounts = append(mounts, member)
		} else {
			nodes = append(nodes, member)
		}
	}
	return nodes, mounts
}

// addClients writes the configurations of the Go API clients and of the mounts.
func (cluster *controller) addClients() error {
	cluster.mu.Lock()
	defer cluster.mu.Unlock()
	for _, region := range netsim.Regions() {
		if err := cluster.addClientLocked(region, netsim.Host{Name: region + "-client", Region: region}); err != nil {
			return err
		}
	}
	for _, region := range netsim.Regions() {
		for index := range cluster.settings.MountsPerRegion {
			name := fmt.Sprintf("%s-%d", region, index)
			if err := cluster.addClientLocked(name, netsim.Host{Name: name, Region: region}); err != nil {
				return err
			}
			root := cluster.directory.Path
			description := Member{Name: name, Region: region, Path: filepath.Join(root, "mnt", name), Config: provision.GetClientPath(root, name)}
			if _, err := cluster.addMemberLocked(description, true); err != nil {
				return err
			}
		}
	}
	return nil
}

func (cluster *controller) addClientLocked(name string, host netsim.Host) error {
	proxy, err := cluster.startProxyLocked(host)
	if err != nil {
		return err
	}
	return cluster.directory.WriteClient(name, pki.RoleClient, config.Client{Region: host.Region, Connection: config.Connection{Proxy: proxy}})
}

// addNewNodes adds each node that has a configuration, including those that `kivo node add` wrote since the last call.
func (cluster *controller) addNewNodes() error {
	cluster.mu.Lock()
	defer cluster.mu.Unlock()
	names, err := cluster.directory.ListNodeNames()
	for _, name := range names {
		if err == nil && !slices.ContainsFunc(cluster.members, func(member *member) bool { return member.Name == name }) {
			err = cluster.addNodeLocked(name)
		}
	}
	return err
}

func (cluster *controller) addNodeLocked(name string) error {
	path := provision.GetNodePath(cluster.directory.Path, name)
	node, err := config.LoadNode(path)
	if err != nil {
		return err
	}
	host := netsim.Host{Name: name, Region: node.Region}
	if node.Proxy, err = cluster.startProxyLocked(host); err != nil {
		return err
	}
	added, err := cluster.addMemberLocked(Member{Name: name, Region: node.Region, Path: node.DataDirectory, Config: path, Address: node.Address}, false)
	if err != nil {
		return err
	}
	cluster.network.destinations.Store(node.Address, host)
	node.HTTPListen, node.Capacity = added.HTTPAddress, cmp.Or(cluster.settings.Capacity, node.Capacity)
	node.LeaseRetention = cmp.Or(cluster.settings.LeaseRetention, node.LeaseRetention)
	// Relative paths keep the directory movable.
	for _, file := range []*string{&node.DataDirectory, &node.ClusterFile, &node.TLS.CA, &node.TLS.Certificate, &node.TLS.Key} {
		if *file, err = filepath.Rel(filepath.Dir(path), *file); err != nil {
			return err
		}
	}
	return config.Save(path, node)
}

func (cluster *controller) addMemberLocked(description Member, isMount bool) (added *member, err error) {
	description.Log = GetLogPath(cluster.directory.Path, description.Name)
	if description.HTTPAddress, err = cluster.httpPorts.findFreeAddress(); err != nil {
		return nil, err
	}
	added = &member{Member: description, isMount: isMount, directory: cluster.directory.Path, executable: cluster.executable}
	cluster.members = append(cluster.members, added)
	return added, nil
}

func (cluster *controller) startProxyLocked(host netsim.Host) (address string, err error) {
	listener, err := cluster.proxyPorts.listen()
	if err != nil {
		return "", fmt.Errorf("start the proxy of %s: %w", host.Name, err)
	}
	cluster.network.serveProxy(cluster.proxyCtx, listener, host)
	return listener.Addr().String(), nil
}

func (cluster *controller) getLayout() *Layout {
	root := cluster.directory.Path
	layout := &Layout{
		Directory: root, AdminConfig: filepath.Join(root, provision.AdminFileName), Regions: netsim.Regions(),
		RoundTrips: cluster.settings.RoundTrips, ClientConfigs: map[string]string{},
		Partitions: cluster.network.ListTargets(), ControllerPID: os.Getpid(),
	}
	for _, region := range layout.Regions {
		layout.ClientConfigs[region] = provision.GetClientPath(root, region)
	}
	nodes, mounts := cluster.listMembers()
	for _, node := range nodes {
		layout.Nodes = append(layout.Nodes, node.describe())
	}
	for _, mount := range mounts {
		layout.Mounts = append(layout.Mounts, mount.describe())
	}
	return layout
}
