package router

import (
	"fmt"
	"math"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// The position in the control log is as old as the last renewal, and a shard can be rolled back without that log.
// So a replica serves a route only once it has applied the latest entry that any response of the shard has reflected.

var errHistoryDiscarded = fmt.Errorf("%w: a shard has been restored to a state older than what this client has seen", ErrSessionEnded)

// isPositionRefusal reports whether err of OpenSession says that the control log lacks the client's position.
func isPositionRefusal(err error) bool {
	return status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), controlpb.HistoryDiscardedMessage)
}

// attachPositionLocked returns the message to transmit for request.
func (session *Session) attachPositionLocked(request *request) *metapb.Request {
	position := session.router.shardPositions[request.route.shard]
	if request.route.isVerified || position == nil {
		return request.message
	}
	message := request.message.CloneVT()
	message.Position = position
	return message
}

// recordPositionLocked takes the position of a response with STATUS_OK or STATUS_OUTDATED from the current stream of route.
func (session *Session) recordPositionLocked(route *route, position *metapb.ShardPosition) {
	route.isVerified = true
	if latest := &session.router.shardPositions[route.shard]; position.GetIndex() > (*latest).GetIndex() {
		*latest = position
	}
}

// invalidatePosition installs a position that no history has, so that the control log refuses this client and its successors.
func (router *Router) invalidatePosition() {
	router.installPosition(&metapb.HistoryPosition{Epoch: router.position.GetEpoch(), Index: math.MaxUint64})
}
