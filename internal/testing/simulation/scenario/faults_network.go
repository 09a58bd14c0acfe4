package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// pickRoutes selects the routes of a host, of a region or between two regions, in one direction or both, for all connections or some.
func (injected *fault) pickRoutes() (isAffected func(route) bool, description string) {
	random, target := injected.random, injected.pickMachine().host
	other := pickRandom(random, slices.DeleteFunc(slices.Clone(injected.nodes), func(node *nodeMachine) bool { return node.region == target.region })...)
	var isOutbound func(route) bool
	switch random.IntN(4) {
	case 0, 1:
		isOutbound, description = func(path route) bool { return path.from == target && path.to != target }, target.name
	case 2:
		isOutbound, description = func(path route) bool { return path.from.region == target.region && path.to.region != target.region }, target.region
	default:
		isOutbound = func(path route) bool { return path.from.region == target.region && path.to.region == other.region }
		description = target.region + " to " + other.region
	}
	isSelected, connections := func(*flow) bool { return true }, "all connections"
	switch service, mask := pickRandom(random, serviceMarkers...), uint64(1)<<random.IntN(64); random.IntN(6) {
	case 0:
		isSelected, connections = func(selected *flow) bool { return selected.id&mask == 0 }, "half of the connections"
	case 1:
		isSelected, connections = func(selected *flow) bool { return selected.service == service }, "connections of "+service
	}
	direction := pickRandom(random, "outbound", "inbound", "both ways", "both ways")
	return func(path route) bool {
		return isSelected(path.flow) && (direction != "inbound" && isOutbound(path) || direction != "outbound" && isOutbound(path.reverse()))
	}, description + ", " + direction + ", " + connections
}

func (injected *fault) applyLinkFault(link *linkFault, duration time.Duration) {
	defer injected.network.addFault(link)()
	time.Sleep(duration)
}

func (injected *fault) partition() {
	isAffected, description := injected.pickRoutes()
	injected.begin("%s", description)
	injected.applyLinkFault(&linkFault{isAffected: isAffected, isBlocked: true}, injected.duration)
}

func (injected *fault) delayRoutes() {
	isAffected, description := injected.pickRoutes()
	delay := pickDuration(injected.random, 0, pickRandom(injected.random, 300*time.Millisecond, volume.LeaseTerm))
	injected.begin("%s, by %v", description, delay)
	injected.applyLinkFault(&linkFault{isAffected: isAffected, delay: delay}, injected.duration)
}

// delayThenPartition makes the last renewal of a lease a slow one.
func (injected *fault) delayThenPartition() {
	isAffected, description := injected.pickRoutes()
	if target := injected.pickMachine().host; injected.random.IntN(3) > 0 {
		isAffected, description = func(path route) bool { return (path.from == target) != (path.to == target) }, target.name
	}
	delay := pickDuration(injected.random, volume.LeaseMargin, volume.LeaseTerm/2)
	delayDuration := pickDuration(injected.random, delay, 4*delay)
	injected.duration += volume.LeaseTerm
	injected.begin("%s, after %v with a delay of %v", description, delayDuration, delay)
	injected.applyLinkFault(&linkFault{isAffected: isAffected, delay: delay}, delayDuration)
	injected.applyLinkFault(&linkFault{isAffected: isAffected, isBlocked: true}, injected.duration)
}

func (injected *fault) loseSegments() {
	isAffected, description := injected.pickRoutes()
	probability := pickRandom(injected.random, 0.02, 0.2, 0.5)
	injected.begin("%s, with probability %v", description, probability)
	injected.applyLinkFault(&linkFault{isAffected: isAffected, lossProbability: probability}, injected.duration)
}

func (injected *fault) resetConnections() {
	target := injected.pickMachine()
	injected.begin("%s", target.name)
	for deadline := time.Now().Add(injected.duration); time.Now().Before(deadline); time.Sleep(rand.N(300 * time.Millisecond)) {
		if len(target.connections) > 0 {
			target.connections[rand.IntN(len(target.connections))].abort(syscall.ECONNRESET)
		}
	}
}

// expireSession holds all that a client sends until its session has expired, while the nodes are slow to fence it. It prefers a
// client that has just appended under a lock, and delivers that append as soon as the next holder has read the file.
func (injected *fault) expireSession() {
	if injected.onLockedAppend != nil {
		return
	}
	var target *host
	hasNextHolder := false
	injected.onLockedAppend = func(holder *host) {
		target = cmp.Or(target, holder)
		hasNextHolder = holder != target
	}
	defer func() { injected.onLockedAppend = nil }()
	defer injected.network.addFault(&linkFault{isAffected: func(path route) bool { return path.from == target }, isBlocked: true, isProxy: true})()
	if !waitUntil(volume.LeaseTerm, func() bool { return target != nil }) {
		target = pickRandom(injected.random, injected.clients...).host
	}
	const expiryRange = volume.SessionTerm / 5
	injected.duration = volume.SessionTerm + 2*expiryRange
	injected.begin("%s", target.name)
	time.Sleep(volume.SessionTerm - expiryRange)
	injected.stalls = stallSettings{startProbability: 0.5, minDuration: time.Second}
	if waitUntil(3*expiryRange, func() bool { return hasNextHolder }) {
		injected.outcome.Counts["lock taken from an expired session"]++
	}
	injected.stalls = stallSettings{}
}
