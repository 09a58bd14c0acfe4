package router

import (
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// fencePredecessors holds back each shard's requests until that shard has fenced the client's earlier sessions, so that
// none of their operations applies there after one of this session. A shard without a quorum delays no other.
// It must run before the session is shared.
func (session *Session) fencePredecessors(predecessors []*metapb.SessionToken) {
	if len(predecessors) == 0 {
		return
	}
	// The failures of a stopped shard must not move the renewals to another node.
	client := newControlClient(session.router)
	for _, route := range session.routes {
		route.awaitsFence = true
		session.goroutines.Go(func() {
			request := &controlpb.FenceSessionsRequest{Tokens: predecessors, Shard: uint32(route.shard)}
			if _, _, err := callControl(session.ctx, client, controlpb.ControlClient.FenceSessions, request); err != nil {
				session.endWithError(err)
				return
			}
			session.mu.Lock()
			defer session.unlockAndNotify()
			route.awaitsFence = false
			session.updateRouteLocked(route)
		})
	}
}
