package router

import "github.com/kivane/kivo/internal/volume"

// updateRouteLocked prefers the replica in the client's region. It leaves a connected replica only when the lease
// from it ends, and only for one that is known to be healthy. So slow or refused requests move
// nothing out of the region, and neither does an election, which stalls all replicas alike.
func (session *Session) updateRouteLocked(route *route) {
	if !route.isActive || route.awaitsFence || session.mu.isStopping {
		return
	}
	nodeIDs := session.router.ClusterMap().GetShards()[route.shard].GetNodes()
	local := session.useStreamLocked(volume.NodeID(nodeIDs[session.router.config.Region]))
	if route.stream == nil && local != nil {
		session.moveRouteLocked(route, local)
	}
	current, tick := route.stream, session.mu.tick
	if current != nil {
		current.lastUseTick = tick
	}
	switch {
	case current.isConnecting():
	case tick >= session.getDepartureTickLocked(route):
		if best := session.probeReplicasLocked(route, nodeIDs); best != nil && best.isBetterThan(current, route.shard) {
			session.moveRouteLocked(route, best)
		}
	case current != local && session.isFailbackDueLocked(route, local):
		session.moveRouteLocked(route, local)
	case session.isSpilloverDueLocked(route):
		if best := session.probeReplicasLocked(route, nodeIDs); best != nil && best.isRemote() && !best.isLate() {
			session.moveRouteLocked(route, best)
			route.isSpillover = true
		}
	case session.isNearerRegionDueLocked(route):
		if best := session.probeReplicasLocked(route, nodeIDs); best != nil && best.isRemote() && best.roundTrip < current.roundTrip {
			session.moveRouteLocked(route, best)
		}
	case !current.isHealthy(route.shard) || tick+probeTickCount >= session.getDepartureTickLocked(route):
		session.probeReplicasLocked(route, nodeIDs)
	}
}

// getDepartureTickLocked returns the tick from which the route avoids its replica, unless that renews the lease first.
func (session *Session) getDepartureTickLocked(route *route) uint64 {
	if route.stream == nil || route.stream.replicas[route.shard].epoch == 0 {
		return 0
	}
	report := route.stream.replicas[route.shard]
	expiryTick := report.expiryTick
	if route.stream.isRemote() && report.isHealthy {
		// After a region's loss both survivors may be late, and each move between them would add to their load.
		// The replica counts its term from the arrival of a heartbeat, so a steady delay revokes no write lease.
		expiryTick = max(expiryTick, route.stream.heartbeatTick+resetTickCount)
	}
	if route.lease.Load().hasWriteLeases() {
		return expiryTick - min(expiryTick, commitTickCount)
	}
	return expiryTick + session.graceTickCount
}

func (session *Session) isFailbackDueLocked(route *route, local *stream) bool {
	return local.isHealthy(route.shard) &&
		session.mu.tick >= max(route.moveTick, local.replicas[route.shard].healthyTick, local.lateTick)+session.failbackTickCount
}

// isSpilloverDueLocked reports whether the route should try the other surviving region, because its remote node is overloaded.
// The farther region adds to the latency of every request, so nothing goes there otherwise. Only
// every second session does, and none twice in a row, so the overload cannot follow them.
func (session *Session) isSpilloverDueLocked(route *route) bool {
	return session.ID()%2 == 1 && !route.isSpillover && route.stream.isRemote() && route.stream.lateResponses.isOverload(session.mu.tick)
}

// isNearerRegionDueLocked reports whether a route that has spilled over is in the last second of an interval, in which it tries to go back.
func (session *Session) isNearerRegionDueLocked(route *route) bool {
	interval := session.spilloverTickCount
	return route.isSpillover && (session.mu.tick-route.moveTick)%interval >= interval-maxHeartbeatTickCount
}

// isBetterThan reports whether a healthy stream should replace current, which may be nil, and whose lease on shard ends.
func (stream *stream) isBetterThan(current *stream, shard volume.ShardID) bool {
	switch {
	case current == nil || !current.hasReplied:
		return true
	case !current.isLate():
		// A stall counts only if it was reported after the other replica was seen healthy.
		return !current.replicas[shard].isHealthy && current.reportTick > stream.replicas[shard].healthyTick
	default:
		// A delay that all nodes share is this client's own.
		return !current.replicas[shard].isHealthy || 2*stream.getDelayTickCount() < current.getDelayTickCount()
	}
}

// probeReplicasLocked keeps frequent heartbeats on the streams to nodeIDs,
// and returns the nearest healthy one other than the route's, or nil.
func (session *Session) probeReplicasLocked(route *route, nodeIDs []uint32) (best *stream) {
	for _, nodeID := range nodeIDs {
		candidate := session.useStreamLocked(volume.NodeID(nodeID))
		if candidate == nil {
			continue
		}
		candidate.healthCheckTick = session.mu.tick
		if candidate != route.stream && candidate.isHealthy(route.shard) && (best == nil || candidate.roundTrip < best.roundTrip) {
			best = candidate
		}
	}
	return best
}
