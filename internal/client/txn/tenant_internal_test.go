package txn

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func TestBoundaryOfATenantNeedsTwoConsecutiveRefusals(t *testing.T) {
	state := &contention{}
	needsConfirmation := func(conflict *metapb.TenantConflict) bool {
		votes := []vote{{result: &metapb.NamespaceResult{}}, {shard: 1, result: &metapb.NamespaceResult{Errno: uint32(syscall.EXDEV), TenantConflict: conflict}}}
		_, err := combineVotes(votes)
		return state.needsBoundaryConfirmation(votes, err)
	}
	require.False(t, needsConfirmation(nil), "the sibling limit")
	require.True(t, needsConfirmation(&metapb.TenantConflict{}), "the first refusal")
	require.False(t, needsConfirmation(&metapb.TenantConflict{IsTransient: true}), "a conflict that is repeated anyway")
	require.True(t, needsConfirmation(&metapb.TenantConflict{}), "the first refusal after a change")
	require.False(t, needsConfirmation(&metapb.TenantConflict{}), "the second refusal")
}
