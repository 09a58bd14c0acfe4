package shard

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// A replica serves the client of a tenant only from a state in which the tenant is active, so no label that it reads is outdated.
// dispatchCall refuses a request for a foreign inode before it can recall or queue anything. An inode may appear after that,
// so each attempt of a read or of a write lease, and apply, repeat the check.

func (replica *Replica) isForeign(current *call, inode volume.InodeID) bool {
	return namespace.IsForeign(replica.store, current.attachment.tenant, uint64(inode))
}

func (replica *Replica) hasForeignOperand(current *call) bool {
	return current.attachment.tenant != 0 && current.HasOperand(func(inode uint64) bool {
		return volume.InodeID(inode).Shard() == replica.id && replica.isForeign(current, volume.InodeID(inode))
	})
}

// refuseForeign answers a request that has a foreign operand as if that did not exist.
func (replica *Replica) refuseForeign(current *call) {
	response := &metapb.Response{Errno: uint32(syscall.ESTALE)}
	if current.GetOperation().GetNamespace() != nil {
		response.Result = &metapb.OperationResult{Namespace: &metapb.NamespaceResult{Errno: uint32(syscall.ESTALE)}}
	}
	replica.respond(current, response)
}

// addUsage answers GetUsage. A tenant learns only its own counters.
func (attempt *readAttempt) addUsage(request *metapb.GetUsage) {
	replica, response := attempt.replica, attempt.response
	if tenant := attempt.attachment.tenant; tenant != 0 {
		response.TenantRow = replica.state.Tenants.GetRow(uint64(tenant))
		response.Usage = &metapb.Usage{InodeCount: response.TenantRow.GetInodeCount(), Index: replica.appliedIndex}
		return
	}
	response.Usage, response.TenantRow = namespace.GetUsage(replica.store), replica.state.Tenants.GetRow(request.GetTenant())
}

// getWriteAllowance returns the allowance for the file that current asks a lease for, or writes.
func (replica *Replica) getWriteAllowance(current *call) *metapb.WriteAllowance {
	if replica.state == nil || replica.state.Tenants.IsEmpty() {
		return nil
	}
	inode := current.GetAcquireWriteLease().GetInode()
	if write := current.GetOperation().GetNamespace().GetWrite(); write.GetCreate() != nil {
		inode = write.Create.Directory
	} else if write != nil {
		inode = write.Inode
	}
	if inode == 0 || replica.isForeign(current, volume.InodeID(inode)) {
		return nil
	}
	return replica.state.Tenants.GetWriteAllowance(replica.store, current.attachment.connection.GetSession(), volume.InodeID(inode))
}

// recallOutdatedAllowances recalls the write leases whose allowances stem from a higher limit than that of entry, or from none.
func (replica *Replica) recallOutdatedAllowances(entry *appliedEntry) {
	if len(entry.LoweredLimits) == 0 {
		return
	}
	isOutdated := func(held *lease.WriteLease) bool {
		// The file of an accepted create does not exist yet, so its tenant is unknown.
		attributes, _ := namespace.GetAttributes(replica.store, held.Key.Inode)
		return held.IsGranted && (attributes == nil || slices.Contains(entry.LoweredLimits, attributes.Tenant))
	}
	for _, held := range replica.writeLeases.Select(isOutdated) {
		replica.writeLeases.RecallLease(held, entry.now)
	}
}

// ListTenantRows is namespace.Tenants.ListRows. The replica must have state.
func (replica *Replica) ListTenantRows(afterIndex uint64) []*metapb.TenantRow {
	return replica.state.Tenants.ListRows(afterIndex)
}
