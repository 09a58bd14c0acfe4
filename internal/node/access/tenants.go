package access

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

// The states of a tenant.
const (
	Assigning = controlpb.TenantState_TENANT_STATE_ASSIGNING
	Active    = controlpb.TenantState_TENANT_STATE_ACTIVE
	Deleting  = controlpb.TenantState_TENANT_STATE_DELETING
	Failed    = controlpb.TenantState_TENANT_STATE_FAILED
	Removed   = controlpb.TenantState_TENANT_STATE_REMOVED
)

func checkQuota(quota *controlpb.Quota) error {
	if limit := max(quota.GetByteLimit(), quota.GetInodeLimit()); limit > volume.MaxQuota {
		return fmt.Errorf("the limit %d exceeds %d", limit, uint64(volume.MaxQuota))
	}
	return nil
}

// addTenant does nothing if the tenant exists with the same name and root. It replaces one whose assignment has failed.
func addTenant(registry *controlpb.AccessRegistry, requested *controlpb.TenantRecord) error {
	if err := errors.Join(volume.CheckTenantName(requested.Name), checkQuota(requested.Quota)); err != nil {
		return err
	}
	switch {
	case requested.Id == 0 || requested.Root == 0:
		return errors.New("the tenant has no ID or no root")
	case volume.InodeID(requested.Root) == volume.RootInode:
		return errors.New("the root of the volume cannot be a tenant")
	case FindTenant(registry, requested.Id) != nil:
		return nil
	}
	registry.Tenants = slices.DeleteFunc(registry.Tenants, func(record *controlpb.TenantRecord) bool {
		return record.State == Failed && (record.Name == requested.Name || record.Root == requested.Root)
	})
	for _, record := range registry.Tenants {
		switch isSameName, isSameRoot := record.Name == requested.Name, record.Root == requested.Root; {
		case !isSameName && !isSameRoot:
		case record.State == Deleting:
			return fmt.Errorf("tenant %q is still being deleted", record.Name)
		case !isSameRoot:
			return fmt.Errorf("tenant %q exists, with another directory", record.Name)
		case !isSameName:
			return fmt.Errorf("the directory is already the root of tenant %q", record.Name)
		default:
			return nil
		}
	}
	if len(registry.Tenants) >= volume.MaxTenantCount {
		return fmt.Errorf("the volume has %d tenants, which is the limit", volume.MaxTenantCount)
	}
	added := &controlpb.TenantRecord{Id: requested.Id, Name: requested.Name, Root: requested.Root, Quota: requested.Quota}
	registry.Tenants = append(registry.Tenants, added)
	slices.SortFunc(registry.Tenants, func(left, right *controlpb.TenantRecord) int { return cmp.Compare(left.Name, right.Name) })
	return nil
}

func deleteTenant(registry *controlpb.AccessRegistry, id uint64) {
	if record := FindTenant(registry, id); record != nil {
		record.State, record.Failure = Deleting, ""
	}
}

func setQuota(registry *controlpb.AccessRegistry, change *controlpb.AccessChange, version volume.ClusterVersion) error {
	record := FindTenant(registry, change.GetSetQuota().GetId())
	if record == nil || record.State > Active {
		return errors.New("the tenant does not exist")
	}
	quota := change.GetSetQuota().GetQuota().CloneVT()
	if quota != nil && version.HasPartialQuotaChanges() {
		if change.KeepsByteLimit {
			quota.ByteLimit = record.Quota.GetByteLimit()
		}
		if change.KeepsInodeLimit {
			quota.InodeLimit = record.Quota.GetInodeLimit()
		}
	}
	record.Quota = quota
	return checkQuota(quota)
}

// applyTransition never returns a tenant to an earlier state.
func applyTransition(registry *controlpb.AccessRegistry, transition *controlpb.TenantTransition, lastSnapshot uint64) {
	record := FindTenant(registry, transition.GetId())
	if record == nil || record.State != transition.ExpectedState || transition.State <= record.State {
		return
	}
	record.State, record.Failure = transition.State, cmp.Or(transition.Failure, record.Failure)
	switch {
	case record.State == Active:
		record.LastHiddenSnapshot = lastSnapshot
	case record.State == Removed && record.Failure != "":
		record.State = Failed // The operator has yet to learn the cause.
	case record.State == Removed:
		registry.Tenants = slices.DeleteFunc(registry.Tenants, func(other *controlpb.TenantRecord) bool { return other == record })
	}
}
