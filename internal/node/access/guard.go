package access

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/volume"
)

// Guard is one node's copy of the registry. It is safe for concurrent use.
type Guard struct {
	// isReady is closed by the first Update.
	isReady chan struct{}

	mu struct {
		sync.RWMutex
		changeID uint64
		// revokedIDs and revokedNames never shrink, because a later Update may come from a replica that lags.
		revokedIDs, revokedNames map[string]bool
		// confirmationTime precedes every revocation that the guard lacks.
		confirmationTime time.Time
		// activeTenants is nil before the first Update.
		activeTenants map[volume.TenantID]*controlpb.TenantRecord
	}
}

// NewGuard returns a guard that has no registry yet.
func NewGuard() *Guard {
	guard := &Guard{isReady: make(chan struct{})}
	guard.mu.revokedIDs, guard.mu.revokedNames = map[string]bool{}, map[string]bool{}
	return guard
}

// Update adopts registry, which is nil if the control log has none, and must not be modified afterwards.
func (guard *Guard) Update(registry *controlpb.AccessRegistry) {
	guard.mu.Lock()
	defer guard.mu.Unlock()
	guard.updateLocked(registry)
}

// Confirm adopts the answer to a request that was sent at sendTime with knownChangeID, which omits the content if that is its ID.
// It reports false, and changes nothing, if an Update has intervened, since that may have been newer than the answer.
func (guard *Guard) Confirm(answer *controlpb.AccessRegistry, knownChangeID uint64, sendTime time.Time) bool {
	guard.mu.Lock()
	defer guard.mu.Unlock()
	if guard.mu.changeID != knownChangeID && guard.mu.changeID != answer.GetChangeId() {
		return false
	}
	guard.updateLocked(answer)
	guard.mu.confirmationTime = sendTime
	return true
}

func (guard *Guard) updateLocked(registry *controlpb.AccessRegistry) {
	if guard.mu.activeTenants == nil {
		close(guard.isReady)
	} else if guard.mu.changeID == registry.GetChangeId() {
		return
	}
	guard.mu.changeID, guard.mu.activeTenants = registry.GetChangeId(), map[volume.TenantID]*controlpb.TenantRecord{}
	for _, revocation := range registry.GetRevocations() {
		guard.mu.revokedIDs[revocation.CertificateId] = true
		if revocation.CoversName {
			guard.mu.revokedNames[revocation.Name] = true
		}
	}
	for _, record := range registry.GetTenants() {
		if record.State == Active {
			guard.mu.activeTenants[volume.TenantID(record.Id)] = record
		}
	}
}

// GetChangeID returns that of the last registry.
func (guard *Guard) GetChangeID() uint64 {
	guard.mu.RLock()
	defer guard.mu.RUnlock()
	return guard.mu.changeID
}

// GetActiveTenant returns nil unless the tenant is active.
func (guard *Guard) GetActiveTenant(id volume.TenantID) *controlpb.TenantRecord {
	guard.mu.RLock()
	defer guard.mu.RUnlock()
	return guard.mu.activeTenants[id]
}

func (guard *Guard) isRevoked(identity pki.Identity) bool {
	guard.mu.RLock()
	defer guard.mu.RUnlock()
	return identity.Role != pki.RoleNode && (guard.mu.revokedIDs[identity.CertificateID] || identity.HasImplicitID && guard.mu.revokedNames[identity.Name])
}

func (guard *Guard) isConfirmed() bool {
	guard.mu.RLock()
	defer guard.mu.RUnlock()
	now, deadline := time.Now(), guard.mu.confirmationTime.Add(volume.RegistryTerm)
	return now.Before(suspend.AdjustDeadline(deadline, volume.RegistryTerm, now))
}

// MayRead reports whether identity may read files without a session: whether it was not revoked a RegistryTerm ago.
func (guard *Guard) MayRead(identity pki.Identity) bool {
	return identity.Role == pki.RoleNode || guard.isConfirmed() && !guard.isRevoked(identity)
}

func (guard *Guard) lacksTenant(identity pki.Identity) bool {
	return identity.Tenant != 0 && guard.GetActiveTenant(identity.Tenant) == nil
}

// IsRefused reports whether the connections of identity must close.
func (guard *Guard) IsRefused(identity pki.Identity) bool {
	return guard.isRevoked(identity) || guard.lacksTenant(identity)
}

// Authorize returns a gRPC status unless identity may call method, which is a full method name. It does not check the role.
// The call of a client waits for the first Update. That of an administrator does not, since it may be the repair of the control log.
func (guard *Guard) Authorize(ctx context.Context, identity pki.Identity, method string) error {
	if identity.Role == pki.RoleNode {
		return nil
	}
	rule, scope := methodRules[method], identity.GetScope()
	if !scope.CanRead || !scope.CanWrite && !rule.allowsReadOnly || scope.Tenant != 0 && !rule.allowsTenants {
		return status.Errorf(codes.PermissionDenied, "the certificate of %s does not permit %s", identity, method)
	}
	if identity.Role == pki.RoleClient && !rule.skipsRegistryWait {
		select {
		case <-guard.isReady:
		case <-ctx.Done():
			return status.Error(codes.Unavailable, "the node has not reached the control log yet")
		}
	}
	if guard.isRevoked(identity) {
		return status.Error(codes.PermissionDenied, newRevokedError(identity.Name, identity.CertificateID).Error())
	}
	if rule.readsWithoutSession && !guard.MayRead(identity) {
		return status.Errorf(codes.Unavailable, "the node has not reached the control log for %v, so it may lack a revocation", volume.RegistryTerm)
	}
	if !rule.skipsRegistryWait && guard.lacksTenant(identity) {
		// The tenant may be newer than this copy.
		return status.Error(codes.Unavailable, newInactiveTenantError(identity.Name).Error())
	}
	return nil
}
