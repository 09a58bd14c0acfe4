// Package access decides which certificates a cluster accepts. The control log stores a registry of revocations and tenants,
// and each node's Guard applies its copy to every call.
package access

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

// MaxRevocationCount bounds the revoked certificates of a volume.
const MaxRevocationCount = 10000

// Apply returns the registry after change, or the reason why change is refused. It is deterministic and idempotent, and never
// modifies registry, which may be nil. lastSnapshot is the highest number of a snapshot so far.
func Apply(
	registry *controlpb.AccessRegistry, change *controlpb.AccessChange, lastSnapshot uint64, version volume.ClusterVersion,
) (*controlpb.AccessRegistry, error) {
	next := cmp.Or(registry.CloneVT(), &controlpb.AccessRegistry{})
	var err error
	switch {
	case change.GetRevoke() != nil:
		err = addRevocation(next, change.GetRevoke(), version)
	case change.GetCreateTenant() != nil:
		err = addTenant(next, change.GetCreateTenant())
	case change.GetDeleteTenant() != 0:
		deleteTenant(next, change.GetDeleteTenant())
	case change.GetSetQuota() != nil:
		err = setQuota(next, change, version)
	default:
		applyTransition(next, change.GetTransition(), lastSnapshot)
	}
	return next, err
}

func addRevocation(registry *controlpb.AccessRegistry, revocation *controlpb.Revocation, version volume.ClusterVersion) error {
	switch err := pki.CheckCertificateID(revocation.CertificateId); {
	case err != nil:
		return err
	case IsRevoked(registry, revocation.CertificateId):
		for _, earlier := range registry.Revocations {
			if earlier.CertificateId == revocation.CertificateId && revocation.CoversName && version.ExtendsRevocations() {
				earlier.Name, earlier.CoversName = revocation.Name, true
			}
		}
	case len(registry.Revocations) >= MaxRevocationCount:
		return fmt.Errorf("the volume has %d revocations, which is the limit: replace the authority instead", MaxRevocationCount)
	default:
		registry.Revocations = append(registry.Revocations, revocation)
	}
	return nil
}

// IsRevoked reports whether registry lists certificateID.
func IsRevoked(registry *controlpb.AccessRegistry, certificateID string) bool {
	return slices.ContainsFunc(registry.GetRevocations(), func(revocation *controlpb.Revocation) bool {
		return revocation.CertificateId == certificateID
	})
}

// CheckCaller returns the reason why caller, which may be nil, can have no session.
func CheckCaller(registry *controlpb.AccessRegistry, caller *controlpb.Caller) error {
	if IsRevoked(registry, caller.GetCertificateId()) {
		return newRevokedError(string(caller.CertificateName), caller.CertificateId)
	}
	if caller.GetTenant() != 0 && FindActiveTenant(registry, caller.Tenant) == nil {
		return newInactiveTenantError(string(caller.CertificateName))
	}
	return nil
}

// FindActiveTenant returns nil unless registry has an active tenant with id.
func FindActiveTenant(registry *controlpb.AccessRegistry, id uint64) *controlpb.TenantRecord {
	if record := FindTenant(registry, id); record.GetState() == Active {
		return record
	}
	return nil
}

// FindTenant returns nil unless registry has a tenant with id.
func FindTenant(registry *controlpb.AccessRegistry, id uint64) *controlpb.TenantRecord {
	for _, record := range registry.GetTenants() {
		if record.Id == id {
			return record
		}
	}
	return nil
}

func newRevokedError(name, id string) error {
	return fmt.Errorf("certificate %q (%s) is revoked", name, id)
}

func newInactiveTenantError(name string) error {
	return fmt.Errorf("the tenant of certificate %q does not exist", name)
}
