package router

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// Failure detection counts ticks instead of reading the clock, so that a pause
// of this process does not look like a failure of every node.
const (
	tickInterval       = 200 * time.Millisecond
	heartbeatTickCount = 2
	// failureTickCount is how long a replica may be silent, or refuse every request, before it is avoided.
	failureTickCount = 3
	// resetTickCount is how long a stream may be silent before it is replaced.
	resetTickCount = 25
	// failbackTickCount is how long the local replica must be healthy before a shard returns to it.
	failbackTickCount = 10
	// retireTickCount is how long an unused stream stays open without heartbeats.
	// Its leases have then run out, so closing it delays no writer.
	retireTickCount = uint64((volume.LeaseTerm+volume.LeaseMargin)/tickInterval) + heartbeatTickCount + 1
)

// route is the state of one shard within a session.
//
// Moving to another stream voids the lease. A replica does not wait for the
// acknowledgement of an invalidation that the client's own operation caused, so
// the old stream's grants are unsafe once that operation is answered elsewhere.
type route struct {
	shard volume.ShardID
	// isActive is set by the first request.
	isActive bool
	stream   *stream
	// moveTick is when stream was chosen.
	moveTick uint64
	// lease belongs to stream.
	lease  atomic.Pointer[Lease]
	floors floorTracker
	// requests holds the unanswered requests in submission order.
	requests list.List
	// hasRefusedRequests holds back new operations until the next tick resends the refused ones.
	hasRefusedRequests bool
	// refusedTickCount counts the ticks with refusals since the last answer.
	refusedTickCount int
}

func (route *route) listRequests() []*request {
	requests := make([]*request, 0, route.requests.Len())
	for element := route.requests.Front(); element != nil; element = element.Next() {
		requests = append(requests, element.Value.(*request))
	}
	return requests
}

// peer is the state of one node within a session.
type peer struct {
	stream *stream
	// retryTick is the first tick at which a stream may be opened. It is 0 until one has failed.
	retryTick uint64
}

func (session *Session) handleTick() {
	session.mu.Lock()
	defer session.unlockAndNotify()
	if session.mu.isStopping {
		return
	}
	session.mu.tick++
	for _, peer := range session.mu.peers {
		if peer.stream != nil {
			peer.stream.handleTickLocked()
		}
	}
	remoteShardCount := 0
	for _, route := range session.routes {
		if route.hasRefusedRequests {
			route.refusedTickCount++
		} else if route.requests.Len() == 0 {
			route.refusedTickCount = 0
		}
		session.updateRouteLocked(route)
		if route.hasRefusedRequests && route.stream != nil {
			session.transmitWaitingLocked(route)
		}
		if route.stream != nil && route.stream.node.GetRegion() != uint32(session.router.config.Region) {
			remoteShardCount++
		}
	}
	session.router.metrics.remoteShards.Set(float64(remoteShardCount))
}

func (session *Session) updateRoutesLocked() {
	for _, route := range session.routes {
		session.updateRouteLocked(route)
	}
}

// updateRouteLocked prefers the replica in the client's region. It leaves a
// replica only for one that is known to be healthy, so an election, which
// stalls all replicas alike, moves nothing and costs no cached fact.
func (session *Session) updateRouteLocked(route *route) {
	if !route.isActive || session.mu.isStopping {
		return
	}
	nodeIDs := session.router.ClusterMap().GetShards()[route.shard].GetNodes()
	local := session.useStreamLocked(volume.NodeID(nodeIDs[session.router.config.Region]))
	if route.stream == nil && local != nil {
		session.moveRouteLocked(route, local)
	}
	current := route.stream
	if current != nil {
		current.lastUseTick = session.mu.tick
		if current.isUsable(route.shard) && route.refusedTickCount < failureTickCount {
			if current != local && local.isHealthy(route.shard) &&
				session.mu.tick >= max(route.moveTick, local.replicas[route.shard].healthyTick)+failbackTickCount {
				session.moveRouteLocked(route, local)
			}
			return
		}
	}

	var best *stream
	for _, nodeID := range nodeIDs {
		candidate := session.useStreamLocked(volume.NodeID(nodeID))
		if candidate != current && candidate.isHealthy(route.shard) && (best == nil || candidate.roundTrip < best.roundTrip) {
			best = candidate
		}
	}
	if best == nil {
		return
	}
	// A stall counts only if it was reported after the other replica was seen healthy.
	isStallOutdated := current != nil && current.hasReplied && !current.isSilent() && route.refusedTickCount < failureTickCount &&
		current.reportTick <= best.replicas[route.shard].healthyTick
	if !isStallOutdated {
		session.moveRouteLocked(route, best)
	}
}

// useStreamLocked returns the stream to a node and keeps it open. It returns nil between attempts to connect.
func (session *Session) useStreamLocked(nodeID volume.NodeID) *stream {
	target := session.mu.peers[nodeID]
	if target == nil {
		target = &peer{}
		session.mu.peers[nodeID] = target
	}
	if target.stream == nil {
		nodes := session.router.ClusterMap().GetNodes()
		index := slices.IndexFunc(nodes, func(node *clusterpb.Node) bool { return volume.NodeID(node.GetId()) == nodeID })
		if index < 0 || session.mu.tick < target.retryTick {
			return nil
		}
		target.stream = session.startStreamLocked(nodes[index], target.retryTick != 0)
	}
	target.stream.lastUseTick = session.mu.tick
	return target.stream
}

// moveRouteLocked resends all unanswered requests, in order, on target, which may be nil.
func (session *Session) moveRouteLocked(route *route, target *stream) {
	if route.stream != nil && target != nil {
		session.router.config.Logger.Debug("shard moves to another replica",
			"shard", route.shard, "from_node", route.stream.node.GetName(), "to_node", target.node.GetName())
	}
	session.voidLeaseLocked(route)
	route.stream, route.moveTick, route.refusedTickCount = target, session.mu.tick, 0
	for _, request := range route.listRequests() {
		request.isInFlight = false
	}
	if target != nil {
		session.resolveLeaseLocked(route, target.replicas[route.shard].epoch)
		session.transmitWaitingLocked(route)
	}
}

func (session *Session) transmitWaitingLocked(route *route) {
	route.hasRefusedRequests = false
	for _, request := range route.listRequests() {
		if !request.isInFlight {
			session.transmitLocked(request)
		}
	}
}

// resolveLeaseLocked returns the lease of an epoch of the route's stream, or nil if that epoch is over.
func (session *Session) resolveLeaseLocked(route *route, epoch uint64) *Lease {
	lease := route.lease.Load()
	if epoch == 0 || session.mu.isStopping || (lease != nil && epoch < lease.epoch) {
		return nil
	}
	replica := route.stream.replicas[route.shard]
	if lease == nil || epoch > lease.epoch {
		session.voidLeaseLocked(route)
		lease = NewLease(route.shard, 0)
		lease.epoch = epoch
		route.lease.Store(lease)
		if replica.epoch != epoch {
			route.stream.requestHeartbeatLocked()
		}
	}
	if replica.epoch == epoch {
		lease.extend(replica.expiry)
	}
	return lease
}

func (session *Session) voidLeaseLocked(route *route) {
	if lease := route.lease.Swap(nil); lease != nil {
		lease.expiry.Store(voidExpiry)
		session.mu.voidedLeases = append(session.mu.voidedLeases, lease)
	}
}
