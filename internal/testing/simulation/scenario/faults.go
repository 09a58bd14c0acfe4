package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/volume"
)

// stopTimeout bounds a graceful stop, which waits for the disk.
const stopTimeout = time.Minute

// fault is one injection. Its method returns when the fault has ended.
type fault struct {
	*scenario
	// random is the fault's own generator, so that its choices do not depend on the timing of other faults.
	random   *rand.Rand
	name     string
	duration time.Duration
}

type faultKind struct {
	name   string
	inject func(*fault)
}

var faultKinds = []faultKind{
	{"partition", (*fault).partition},
	{"delay", (*fault).delayRoutes},
	{"delay-then-partition", (*fault).delayThenPartition},
	{"loss", (*fault).loseSegments},
	{"reset", (*fault).resetConnections},
	{"expire-session", (*fault).expireSession},
	{"crash-node", (*fault).crashNode},
	{"crash-cluster", (*fault).crashCluster},
	{"stop-node", (*fault).stopNode},
	{"wipe-node", (*fault).wipeNode},
	{"slow-disk", (*fault).slowDisk},
	{"crash-client", (*fault).crashClient},
	{"stop-client", (*fault).stopClient},
	{"replace-node", (*fault).replaceNode},
	{"pause", (*fault).pauseProcess},
	{"stall", (*fault).stallTasks},
	{"handoff", (*fault).handOffDirectory},
}

// injectFaults starts overlapping faults for faultDuration, and returns when all have ended.
// A seed uses a few kinds only, because many faults of one kind reach states that a mixture hides.
func (run *scenario) injectFaults() {
	const faultFreePeriod = 32
	kinds := slices.Clone(faultKinds)
	run.random.Shuffle(len(kinds), func(left, right int) { kinds[left], kinds[right] = kinds[right], kinds[left] })
	kinds = append(kinds[:1+run.random.IntN(len(kinds)/2)], run.workloadFaults...)
	if run.random.IntN(faultFreePeriod) == 0 {
		time.Sleep(faultDuration)
		return
	}
	maxGap := pickRandom(run.random, 2*time.Second, 4*time.Second, 8*time.Second)
	var faults sync.WaitGroup
	for startTime := pickDuration(run.random, 0, maxGap); startTime < faultDuration; startTime += pickDuration(run.random, 0, maxGap) {
		kind := pickRandom(run.random, kinds...)
		injected := &fault{scenario: run, random: rand.New(rand.NewPCG(run.random.Uint64(), 0)), name: kind.name, duration: pickFaultDuration(run.random)}
		faults.Go(func() {
			time.Sleep(startTime)
			kind.inject(injected)
		})
	}
	time.Sleep(faultDuration)
	faults.Wait()
}

// pickFaultDuration favours the durations at which an election, a lease and a session time out.
func pickFaultDuration(random *rand.Rand) time.Duration {
	timeout := pickRandom(random, 200*time.Millisecond, time.Second, volume.LeaseTerm, volume.LeaseTerm, 2*volume.LeaseTerm, volume.SessionTerm)
	return pickDuration(random, timeout/2, 3*timeout/2)
}

// begin records the start of the fault.
func (injected *fault) begin(format string, arguments ...any) {
	injected.mayFail = true
	injected.outcome.Counts["fault "+injected.name]++
	injected.trace("FAULT %s for %v: %s", injected.name, injected.duration, fmt.Sprintf(format, arguments...))
}

func (injected *fault) pickMachine() *machine {
	if injected.random.IntN(2) == 0 {
		return &pickRandom(injected.random, injected.nodes...).machine
	}
	return &pickRandom(injected.random, injected.clients...).machine
}

// reserve reports whether no other fault controls the process of target. release must then follow.
func (target *machine) reserve() (isReserved bool) {
	isReserved, target.isBusy = !target.isBusy, true
	return isReserved
}

func (target *machine) release() { target.isBusy = false }

func (injected *fault) crashNode() {
	if target := pickRandom(injected.random, injected.nodes...); target.reserve() {
		defer target.release()
		isPowerLoss := injected.random.IntN(3) > 0
		injected.begin("%s, power loss %t", target.name, isPowerLoss)
		injected.crashAndRestart(target, isPowerLoss, injected.duration)
	}
}

func (injected *fault) crashAndRestart(target *nodeMachine, isPowerLoss bool, downtime time.Duration) {
	survivingPercent := 100
	if isPowerLoss {
		survivingPercent = pickRandom(injected.random, 0, 0, 50)
	}
	target.crash(isPowerLoss)
	target.node, target.disk = nil, target.disk.cloneAfterCrash(survivingPercent)
	time.Sleep(downtime)
	injected.startNode(target)
}

// crashCluster cuts the power of all nodes while two have many unsynced writes. Those two return first.
func (injected *fault) crashCluster() {
	last := pickRandom(injected.random, injected.nodes...)
	slowdown := pickDuration(injected.random, 0, time.Second)
	injected.begin("%s returns last, and the other disks are slow by %v", last.name, slowdown)
	var restarts sync.WaitGroup
	for _, target := range injected.nodes {
		if !target.reserve() {
			continue
		}
		downtime := volume.LeaseTerm + injected.duration
		if target != last {
			downtime, target.disk.slowdown = pickDuration(injected.random, 0, time.Second), slowdown
		}
		restarts.Go(func() {
			defer target.release()
			time.Sleep(slowdown)
			injected.crashAndRestart(target, true, downtime)
		})
	}
	restarts.Wait()
}

// stopNode does what SIGTERM does.
func (injected *fault) stopNode() {
	target := pickRandom(injected.random, injected.nodes...)
	if target.node == nil || !target.reserve() {
		return
	}
	defer target.release()
	injected.begin("%s", target.name)
	injected.stopAndRestart(target)
}

func (injected *fault) stopAndRestart(target *nodeMachine) {
	node := target.node
	target.node = nil
	if err := target.call(stopTimeout, func(context.Context) error {
		node.Drain()
		return node.Stop()
	}); err != nil {
		injected.reportViolation("stop %s: %v", target.name, err)
	}
	injected.crashAndRestart(target, false, injected.duration)
}

// wipeNode restarts a node on an empty disk. It acts once in a run, since the promises cover the loss of one region.
func (injected *fault) wipeNode() {
	if target := pickRandom(injected.random, injected.nodes...); injected.outcome.Counts["fault "+injected.name] == 0 && target.reserve() {
		defer target.release()
		injected.begin("%s", target.name)
		// The disk will hold the only copy of the last chunks that the node received.
		isReplication := func(path route) bool {
			return path.from == target.host && path.service == chunkMarker && path.to.region != target.region
		}
		injected.applyLinkFault(&linkFault{isAffected: isReplication, isBlocked: true}, pickDuration(injected.random, 0, volume.LeaseTerm))
		injected.wipedNode = target
		target.disk = &disk{MemFS: vfs.NewCrashableMem(), syncLatency: target.disk.syncLatency}
		injected.crashAndRestart(target, true, injected.duration)
	}
}

func (injected *fault) slowDisk() {
	target := pickRandom(injected.random, injected.nodes...)
	device, slowdown := target.disk, pickDuration(injected.random, 0, pickRandom(injected.random, 200*time.Millisecond, injected.duration))
	injected.begin("%s, by %v", target.name, slowdown)
	device.slowdown += slowdown
	time.Sleep(injected.duration)
	device.slowdown = max(0, device.slowdown-slowdown)
}

func (injected *fault) crashClient() {
	if target := pickRandom(injected.random, injected.clients...); target.reserve() {
		defer target.release()
		injected.begin("%s", target.name)
		target.crash(injected.random.IntN(2) == 0)
		time.Sleep(injected.duration)
		injected.startClient(target)
		injected.startActors(target)
	}
}

// stopClient closes a client, which returns its leases at once, and starts another.
func (injected *fault) stopClient() {
	target := pickRandom(injected.random, injected.clients...)
	if target.client == nil || !target.reserve() {
		return
	}
	defer target.release()
	injected.begin("%s", target.name)
	if target.isStopping = true; waitUntil(injected.duration, func() bool { return target.actorCount == 0 }) {
		_ = target.call(injected.duration, target.client.Close) // Another fault can delay it.
	}
	target.crash(false)
	injected.startClient(target)
	injected.startActors(target)
}

// replaceNode moves all replicas and chunks of a region to a new node, while other faults go on. It acts once in a run.
func (injected *fault) replaceNode() {
	if injected.outcome.Counts["fault "+injected.name] == 0 {
		injected.begin("%s", spareMember.Name)
		injected.admin.startReplacement(func() { injected.addNode(spareMember.Name, spareMember.Region) })
	}
}

func (injected *fault) pauseProcess() {
	if target := injected.pickMachine(); target.reserve() {
		defer target.release()
		injected.begin("%s", target.name)
		target.process.Pause()
		time.Sleep(injected.duration)
		target.process.Resume()
	}
}

func (injected *fault) stallTasks() {
	injected.stalls = pickRandom(injected.random, stallSettings{lockProbability: 0.0002}, stallSettings{lockProbability: 0.002}, stallSettings{startProbability: 0.1})
	injected.begin("%+v", injected.stalls)
	time.Sleep(injected.duration)
	injected.stalls = stallSettings{}
}

func (injected *fault) handOffDirectory() {
	random := injected.random
	injected.begin("random directories")
	for deadline := time.Now().Add(injected.duration); time.Now().Before(deadline); time.Sleep(pickDuration(random, 0, time.Second)) {
		directory, region := pickRandom(random, injected.directories...), volume.Region(random.IntN(volume.RegionCount))
		injected.trace("handoff of %s to region %d", directory.path, region)
		injected.admin.handOff(volume.NodeID(1+random.IntN(len(injected.nodes))), directory.inode, region, random.IntN(2) == 0)
	}
}
