package chunkserver

import (
	"context"
	"fmt"
	"slices"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// A refill needs the refusals and the change logs of both other regions. Without a direct link, a third node
// relays those. Chunks need no relay: the group's third node copies them, and this one copies them from there.

// getExchangeHop returns the node to call for an exchange with peer, or 0 if none is possible or needed.
func (view *clusterView) getExchangeHop(peer *peer) volume.NodeID {
	view.mu.Lock()
	defer view.mu.Unlock()
	if peer.isDirect() {
		return peer.id
	}
	if hop := view.config.Links.GetNextHop(peer.id); hop != peer.id && slices.ContainsFunc(view.groups.byID, func(group *groupState) bool {
		return !group.canDeny && group.placement.IsAssigned(view.config.Node) && group.placement.IsAssigned(peer.id)
	}) {
		return hop
	}
	return 0
}

// listChanges sends request to target through hop, which may be target.
func (view *clusterView) listChanges(ctx context.Context, hop, target volume.NodeID, request *chunkpb.ChangesRequest) (reply *chunkpb.ChangesReply, err error) {
	if request.TargetNode = 0; hop != target {
		request.TargetNode = uint32(target)
	}
	err = view.callNode(ctx, hop, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		reply, err = chunkpb.NewReplicationClient(view.config.Pool.Get(hop, transport.ClassMetadata)).ListChanges(ctx, request)
		if err == nil && len(reply.Groups) != len(request.Groups) {
			err = fmt.Errorf("reply has %d groups, expected %d", len(reply.Groups), len(request.Groups))
		}
		return err
	})
	return reply, err
}

// waitForChunks returns nil once other peers have supplied missing, which peer has listed through a relay.
// It fails after exchangeTimeout, or when the direct link returns.
func (repairer *repairer) waitForChunks(peer *peer, missing []chunk.Reference) error {
	ctx, cancel := context.WithTimeout(peer.ctx, exchangeTimeout)
	defer cancel()
	for len(missing) > 0 {
		state, err := repairer.store.GetState(missing[0].ID)
		if err != nil {
			return err
		}
		if state != chunkstore.StateAbsent {
			missing = missing[1:]
		} else if repairer.view.getExchangeHop(peer) == peer.id || wait.Sleep(ctx, exchangeRetryDelay) != nil {
			return fmt.Errorf("%w: chunk %v of node %d has not arrived from another node", chunk.ErrUnavailable, missing[0].ID, peer.id)
		}
	}
	return nil
}
