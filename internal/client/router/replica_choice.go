package router

import "github.com/kivane/kivo/internal/volume"

// updateRouteLocked prefers the replica in the client's region. It leaves a connected replica only when the lease
// from it ends, and only for one that is known to be healthy. So slow or refused requests move nothing,
// and neither does an election, which stalls all replicas alike.
func (session *Session) updateRouteLocked(route *route) {
	if !route.isActive || session.mu.isStopping {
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
		// After a region's loss both survivors may be late, and moves between them would add to their load.
		// The replica counts its term from the arrival of a heartbeat, so one that waited there has not shortened it.
		expiryTick += route.stream.roundTripTickCount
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
