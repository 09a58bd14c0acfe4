package control

import (
	"time"

	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// registryKey: an AccessRegistry. It is absent until the first change.
const registryKey = kv.TenantBase

const outcomeRefused = controlpb.Outcome_OUTCOME_REFUSED

// loadRegistry returns nil if the registry is absent.
func loadRegistry(store kv.Reader) *controlpb.AccessRegistry {
	if registry := (&controlpb.AccessRegistry{}); kv.GetMessage(store, []byte{registryKey}, registry) {
		return registry
	}
	return nil
}

func newRefusal(cause error) *controlpb.CommandResult {
	return &controlpb.CommandResult{Outcome: outcomeRefused, Refusal: cause.Error()}
}

// applyAccessChange executes change, and evicts the sessions whose callers the registry no longer accepts. changeID is random.
func (state *state) applyAccessChange(store kv.Writer, change *controlpb.AccessChange, changeID uint64) *controlpb.CommandResult {
	if !state.getVersion().HasAccessControl() || change.GetKind() == nil {
		return &controlpb.CommandResult{Registry: state.registry}
	}
	next, err := access.Apply(state.registry, change, state.snapshots.GetLastNumber(), state.getVersion())
	if err != nil {
		return newRefusal(err)
	}
	next.ChangeId, state.registry = changeID, next
	kv.SetMessage(store, []byte{registryKey}, next)
	revokedID, deletedTenant := change.GetRevoke().GetCertificateId(), change.GetDeleteTenant()
	for id, record := range state.sessions {
		caller := record.GetOpening().GetCaller()
		if revokedID != "" && caller.GetCertificateId() == revokedID || deletedTenant != 0 && caller.GetTenant() == deletedTenant {
			state.advanceSession(store, uint64(id), stateEvicted)
		}
	}
	return &controlpb.CommandResult{Registry: next}
}

// getExpiryDelay returns the time after its last renewal at which the session of record expires.
func (state *state) getExpiryDelay(record *controlpb.SessionRecord) time.Duration {
	caller := record.GetOpening().GetCaller()
	if record.State == stateEvicted && caller.GetHasRevocationTerm() && access.CheckCaller(state.registry, caller) != nil {
		return revokedExpiryDelay
	}
	return expiryDelay
}
