package router

import "github.com/kivane/kivo/internal/pb/metapb"

// maxOutdatedCount is the number of attempts of an operation that have an observed index. The first one can be outdated without
// contention. The attempt after the last has none, because a file that others keep changing would starve it.
const maxOutdatedCount = 2

// getObservedIndexLocked returns the value for Operation.observed_index.
func (session *Session) getObservedIndexLocked(request *request) uint64 {
	operation := request.message.GetOperation().GetNamespace()
	// The fence of a buffered Write orders it.
	write := operation.GetWrite()
	canDestroy := operation.GetTransaction() != nil || write != nil && write.Create == nil && !write.Fence.GetIsBuffered()
	if !canDestroy || request.outdatedCount >= maxOutdatedCount || !session.router.GetClusterVersion().HasObservedIndexes() {
		return 0
	}
	return max(1, session.router.shardPositions[request.route.shard].GetIndex())
}

// resendOutdatedLocked handles a response with STATUS_OUTDATED.
func (session *Session) resendOutdatedLocked(request *request, position *metapb.ShardPosition) {
	session.recordPositionLocked(request.route, position)
	request.outdatedCount++
	request.message = request.message.CloneVT()
	request.message.GetOperation().ObservedIndex = session.getObservedIndexLocked(request)
	if request.isInFlight = false; !session.mu.isStopping {
		session.transmitLocked(request)
	}
}
