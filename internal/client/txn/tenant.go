package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// assignmentRetryDelay is the time between the attempts of an operation in a tree that is becoming a tenant.
const assignmentRetryDelay = 100 * time.Millisecond

// selectTenant returns the label that the participants of transaction compare their inodes with. A wrong one costs a retry.
func (state *contention) selectTenant(transaction *metapb.Transaction) uint64 {
	if state.tenant != nil {
		return *state.tenant
	}
	if len(transaction.Entries) == 0 {
		return 0
	}
	return state.backend.PeekAttributes(volume.InodeID(transaction.Entries[0].Directory)).GetTenant()
}

// isRepeatable reports whether conflict, which may be nil, is no proof that the operation crosses the boundary of a tenant.
func isRepeatable(conflict *metapb.TenantConflict) bool {
	return conflict != nil && (conflict.DirectoryTenant != nil || conflict.IsTransient)
}

// mergeTenantConflicts returns what two votes report together. first may be nil.
func mergeTenantConflicts(first, second *metapb.TenantConflict) *metapb.TenantConflict {
	if first == nil {
		return second
	}
	return &metapb.TenantConflict{
		DirectoryTenant: cmp.Or(second.DirectoryTenant, first.DirectoryTenant),
		IsTransient:     first.IsTransient || second.IsTransient,
		ChangingTenant:  cmp.Or(first.ChangingTenant, second.ChangingTenant),
	}
}

// needsBoundaryConfirmation reports whether err, the result of votes, is a refusal at a tenant's boundary that the previous attempt did not get.
// Shards vote at different times, so one can see an active tenant, and the other the same tree before its creation or after its deletion.
func (state *contention) needsBoundaryConfirmation(votes []vote, err error) bool {
	isRepeated := state.hasCrossedBoundary
	state.hasCrossedBoundary = errors.Is(err, syscall.EXDEV) &&
		slices.ContainsFunc(votes, func(v vote) bool { return v.result.GetTenantConflict() != nil })
	return state.hasCrossedBoundary && !isRepeated
}

// resolveTenantConflict prepares the attempt after a repeatable conflict of failed.
func (state *contention) resolveTenantConflict(ctx context.Context, failed *metapb.Transaction, conflict *metapb.TenantConflict) error {
	state.releaseReservation()
	isFirstReport := conflict.DirectoryTenant != nil && state.tenant == nil
	if conflict.DirectoryTenant != nil {
		state.tenant = conflict.DirectoryTenant
	}
	if isFirstReport {
		return nil
	}
	if conflict.ChangingTenant != 0 {
		if err := state.labelOperands(ctx, failed, conflict.ChangingTenant); err != nil {
			return err
		}
	}
	if wait.Sleep(ctx, assignmentRetryDelay) != nil {
		return ctx.Err()
	}
	return nil
}
