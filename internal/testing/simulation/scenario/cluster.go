package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/node/server"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// Two shards give transactions and locks that cross shards. Each further group costs CPU time for every virtual second.
	shardCount          = 2
	placementGroupCount = 2
	nodeCacheSize       = 8 << 20
	// maxClockRateError keeps any two clocks within the difference that volume.LeaseMargin allows.
	maxClockRateError = 0.48 * float64(volume.LeaseMargin) / float64(volume.LeaseTerm)
	maxClockOffset    = time.Hour
	// pollInterval is how often the scenario checks a condition that it waits for.
	pollInterval = 10 * time.Millisecond
)

// provisionCluster writes the configuration and the credentials that all seeds share.
func provisionCluster(directory string) error {
	settings := provision.NewCluster(netsim.Regions())
	settings.ShardCount, settings.PlacementGroupCount = shardCount, placementGroupCount
	for _, region := range settings.Regions {
		provision.AddInitialMember(settings, region, getNodeName(region)+":7400")
	}
	node := config.Node{DataDirectory: "/data", CacheSize: nodeCacheSize}
	created, err := provision.Create(directory, settings, node)
	if err != nil {
		return err
	}
	node.Member = spareMember
	return created.WriteNode(node)
}

// spareMember is a node that is not in the cluster until it replaces the first of its region.
var spareMember = config.Member{ID: volume.RegionCount + 1, Name: "east-node-1", Region: "east", Address: "east-node-1:7400"}

func getNodeName(region string) string { return region + "-node-0" }

// machine is a host with at most one process.
type machine struct {
	*host
	process *virtual.Process
	// isBusy is set while a fault stops, pauses or restarts the process.
	isBusy bool
}

type nodeMachine struct {
	machine
	disk *disk
	// node is nil until the process has started it, and from when a fault ends it.
	node *server.Node
}

type clientMachine struct {
	machine
	// client is nil until the process has connected.
	client *client.Client
	// actorCount is the number of actors that run in the process.
	actorCount int
	// isStopping ends the actors.
	isStopping bool
}

func (run *scenario) startCluster() {
	random := run.random
	run.network = &network{roundTrips: netsim.DefaultRoundTrips(), jitter: pickRandom(random, 0, 0.1, 1), hosts: map[string]*host{}}
	if random.IntN(2) == 0 {
		for first := range volume.RegionCount {
			second, roundTrip := (first+1)%volume.RegionCount, pickDuration(random, 2*time.Millisecond, 120*time.Millisecond)
			run.network.roundTrips[first][second], run.network.roundTrips[second][first] = roundTrip, roundTrip
		}
	}
	run.retentionMode = pickRandom(random, volume.RetentionAuto, volume.RetentionAuto, volume.RetentionChurn, volume.RetentionChurn, volume.RetentionOff)
	run.trace("round trips %v, jitter %v, lease retention %s", &run.network.roundTrips, run.network.jitter, run.retentionMode)
	for _, region := range netsim.Regions() {
		run.addNode(getNodeName(region), region)
	}
	for _, started := range run.nodes {
		waitUntil(runTimeout, func() bool { return started.node != nil })
		started.process.Go(started.node.AllowBootstrap)
	}
	for index := range volume.RegionCount + random.IntN(volume.RegionCount) {
		region := netsim.Regions()[index%volume.RegionCount]
		added := &clientMachine{machine: machine{host: run.network.addHost(fmt.Sprint(region, "-", index/volume.RegionCount), region)}}
		run.clients = append(run.clients, added)
		run.startClient(added)
	}
	run.admin = run.startAdmin()
	for _, started := range run.clients {
		waitUntil(runTimeout, func() bool { return started.client != nil })
	}
}

// startProcess runs main in a new process on target, with a new clock. An error of main is a violation.
func (run *scenario) startProcess(target *machine, main func() error) {
	// Extreme rates are the likeliest to break a lease.
	clockRate := 1 + maxClockRateError*pickRandom(run.random, -1, 1, 2*run.random.Float64()-1)
	target.isPoweredOff = false
	target.process = virtual.NewProcess(target.name, pickDuration(run.random, 0, maxClockOffset), clockRate)
	target.process.GetStall, target.process.GetGroupStall = run.pickStall, run.pickCutStall
	target.process.Go(func() {
		run.trace("process starts with clock rate %.4f", clockRate)
		if err := main(); err != nil {
			run.reportViolation("%s failed: %v", target.name, err)
		}
	})
}

// stallSettings holds the chances that a task is descheduled before it starts, and before it takes a mutex.
type stallSettings struct {
	startProbability, lockProbability float64
	minDuration                       time.Duration
}

// pickStall returns 0, or minDuration plus a duration of any order of magnitude from a millisecond to seconds.
func (run *scenario) pickStall(isStarting bool) time.Duration {
	const maxExponent = 12
	probability := run.stalls.lockProbability
	if isStarting {
		probability = run.stalls.startProbability
	}
	if probability == 0 || rand.Float64() >= probability {
		return 0
	}
	stall := run.stalls.minDuration + rand.N(time.Millisecond<<rand.IntN(maxExponent+1))
	run.trace("a task stalls for %v", stall)
	return stall
}

func (run *scenario) addNode(name, region string) {
	added := &nodeMachine{machine: machine{host: run.network.addHost(name, region)}}
	added.disk = &disk{MemFS: vfs.NewCrashableMem(), syncLatency: pickRandom(run.random, 100*time.Microsecond, time.Millisecond, 10*time.Millisecond)}
	run.nodes = append(run.nodes, added)
	run.startNode(added)
}

func (run *scenario) startNode(target *nodeMachine) {
	run.startProcess(&target.machine, func() error {
		settings, err := config.LoadNode(provision.GetNodePath(run.directory, target.name))
		if err != nil {
			return err
		}
		settings.LeaseRetention = run.retentionMode
		endpoint, err := transport.NewEndpoint(settings.Connection)
		if err != nil {
			return err
		}
		endpoint.Dial = target.dial
		node, err := server.Start(server.Options{
			Config: settings, Endpoint: endpoint, Listener: target.listen(), FS: target.disk, Logger: slog.Default(), Metrics: run.newRegistry(),
			SupportedVersion: run.supportedVersion,
		})
		if err != nil {
			return err
		}
		target.node = node
		if <-node.Done(); target.node == node {
			return node.Stop()
		}
		return nil
	})
}

func (run *scenario) startClient(target *clientMachine) {
	target.client, target.actorCount, target.isStopping = nil, 0, false
	options := client.Options{ConfigPath: provision.GetClientPath(run.directory, target.region), Name: target.name, Dial: target.dial}
	if maxDelay := pickRandom(run.random, 0, 0, 10*time.Millisecond, 500*time.Millisecond); maxDelay > 0 {
		options.Observer = slowObserver{maxDelay}
	}
	run.startProcess(&target.machine, func() (err error) {
		target.client, err = client.Connect(context.Background(), options)
		return err
	})
}

// slowObserver delays a client's acknowledgements, as a kernel does that is slow to drop its cached keys.
type slowObserver struct{ maxDelay time.Duration }

func (observer slowObserver) Invalidate(client.Invalidation) { time.Sleep(rand.N(observer.maxDelay)) }

func (slowObserver) ExpireLeases(func(client.Inode) bool) {}

// crash ends the process at once. With isPowerLoss, no peer hears of that before the next process starts.
func (target *machine) crash(isPowerLoss bool) {
	target.process.Pause()
	target.closeSockets(isPowerLoss)
	target.isPoweredOff = isPowerLoss
}

// call runs function in the process of target. It fails if that has not returned within timeout.
func (target *machine) call(timeout time.Duration, function func(ctx context.Context) error) error {
	result := make(chan error, 1)
	target.process.Go(func() { result <- function(context.Background()) })
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("a call on %s has not returned after %v", target.name, timeout)
	}
}

// waitUntil reports whether condition became true within timeout.
func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
