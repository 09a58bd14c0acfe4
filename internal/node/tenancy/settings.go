package tenancy

import (
	"context"
	"slices"

	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// settingsChange moves the rows of one tenant to new settings.
type settingsChange struct {
	record *controlpb.TenantRecord
	view   *tenantView
	// byteTargets and inodeTargets are indexed by shard.
	byteTargets, inodeTargets []*metapb.QuotaShare
	// observedRows is view.rows when the targets were computed.
	observedRows []*metapb.TenantRow
}

func (view *tenantView) listQuotas() (bytes, inodes []shardQuota) {
	bytes, inodes = make([]shardQuota, 0, len(view.rows)), make([]shardQuota, 0, len(view.rows))
	for shard, row := range view.rows {
		settings, divided := row.GetSettings(), view.dividedRows[shard]
		bytes = append(bytes, shardQuota{settings.GetBytes(), row.GetByteCount(), row.GetByteDemand(), row.GetByteCount() > divided.GetByteCount()})
		inodes = append(inodes,
			shardQuota{settings.GetInodes(), row.GetInodeCount(), row.GetInodeDemand(), row.GetInodeCount() > divided.GetInodeCount()})
	}
	return bytes, inodes
}

// planSettings returns nil if the rows suit record. A quota applies only while the tenant is active, since its usage is complete then.
func planSettings(record *controlpb.TenantRecord, view *tenantView) *settingsChange {
	isActive, quota := record.State == access.Active, record.Quota
	if !isActive {
		quota = nil
	}
	isOutdated := slices.ContainsFunc(view.rows, func(row *metapb.TenantRow) bool {
		return row == nil && record.State != access.Deleting || row.GetSettings().GetIsActive() != isActive
	})
	bytes, inodes := view.listQuotas()
	if !isOutdated && !isDivisionDue(quota.GetByteLimit(), bytes) && !isDivisionDue(quota.GetInodeLimit(), inodes) {
		return nil
	}
	return &settingsChange{record, view, divideLimit(quota.GetByteLimit(), bytes), divideLimit(quota.GetInodeLimit(), inodes), slices.Clone(view.rows)}
}

// updateSettings gives the shards the state and the quota of each tenant. It lowers ceilings in one step and raises others in the next.
// hasMore is set if it has left tenants for another round.
func (c *Coordinator) updateSettings(ctx context.Context, registry *controlpb.AccessRegistry) (hasMore bool, _ error) {
	var changes []*settingsChange
	for _, record := range registry.GetTenants() {
		if record.State == access.Failed {
			continue
		}
		view := c.getView(record.Id)
		if view.isChanged = view.isChanged || registry != c.lastRegistry; !view.isChanged {
			continue
		}
		if len(changes) == maxBatchSize {
			hasMore = true
		} else if change := planSettings(record, view); change != nil {
			changes = append(changes, change)
		} else {
			view.isChanged = false
		}
	}
	c.lastRegistry = registry
	for step, plan := range []func([]shardQuota, []*metapb.QuotaShare) []*metapb.QuotaShare{planDecreases, planIncreases} {
		commands := c.newCommands()
		for _, change := range changes {
			change.addSettings(commands, plan, step == 0)
		}
		if _, err := c.executeCommands(ctx, commands); err != nil {
			return false, err
		}
	}
	for _, change := range changes {
		copy(change.view.dividedRows, change.view.rows)
	}
	return hasMore, nil
}

// addSettings adds the tenant to the command of each shard that the step changes. The first step leaves out a shard that it need
// not restrict, and the second one that it would not change.
func (change *settingsChange) addSettings(
	commands []*metapb.TenantCommand, plan func([]shardQuota, []*metapb.QuotaShare) []*metapb.QuotaShare, isFirstStep bool,
) {
	bytes, inodes := change.view.listQuotas()
	byteShares, inodeShares := plan(bytes, change.byteTargets), plan(inodes, change.inodeTargets)
	for shard, row := range change.view.rows {
		record, current := change.record, row.GetSettings()
		next := &metapb.TenantSettings{
			Id: record.Id, Root: record.Root, IsActive: record.State == access.Active, Bytes: byteShares[shard], Inodes: inodeShares[shard],
			ObservedIndex: change.observedRows[shard].GetIndex(),
		}
		isNeeded := isRestricting(next.Bytes, current.GetBytes()) || isRestricting(next.Inodes, current.GetInodes())
		if !isFirstStep {
			isNeeded = row == nil && record.State != access.Deleting || current.GetIsActive() != next.IsActive ||
				row.GetByteDemand()+row.GetInodeDemand() > 0 || !isSameShare(next.Bytes, current.GetBytes()) || !isSameShare(next.Inodes, current.GetInodes())
		}
		if isNeeded {
			commands[shard].Settings = append(commands[shard].Settings, next)
		}
	}
}

func isRestricting(next, current *metapb.QuotaShare) bool {
	return next != nil && (current == nil || next.Ceiling < current.Ceiling)
}

func isSameShare(left, right *metapb.QuotaShare) bool {
	return left.GetLimit() == right.GetLimit() && left.GetCeiling() == right.GetCeiling() && left.GetMaximum() == right.GetMaximum() &&
		left.GetExcess() == right.GetExcess()
}
