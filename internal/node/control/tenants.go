package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/node/tenancy"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/shard/scope"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// tenantRoundInterval is the period at which the leader reads the usage of tenants with quotas.
	tenantRoundInterval = 250 * time.Millisecond
	// tenantRoundTimeout covers several commands that each wait for a lease to expire.
	tenantRoundTimeout = 5 * shardAttemptTimeout
)

// tenantLog implements tenancy.ControlLog.
type tenantLog struct{ *leader }

func (log tenantLog) ConfirmLeadership(ctx context.Context) error { return log.confirmLeadership(ctx) }

func (log tenantLog) GetRegistry() *controlpb.AccessRegistry { return log.replica.getRegistry() }

func (log tenantLog) CommitTransition(ctx context.Context, transition *controlpb.TenantTransition) error {
	_, err := log.replica.commitCommand(ctx, newAccessCommand(&controlpb.AccessChange{Kind: &controlpb.AccessChange_Transition{Transition: transition}}))
	return err
}

// coordinateTenants runs until leadership ends. It sends nothing while the volume has no tenant.
func (leader *leader) coordinateTenants() {
	config := leader.replica.service.config
	coordinator := tenancy.NewCoordinator(config.Tenants, tenantLog{leader}, len(config.ClusterMap.Get().GetShards()))
	for leader.replica.waitForState(leader.ctx, func(state *state) bool { return tenancy.HasWork(state.registry) }) == nil {
		ctx, cancel := context.WithTimeout(leader.ctx, tenantRoundTimeout)
		hasMore, err := coordinator.RunRound(ctx)
		cancel()
		if err != nil && leader.ctx.Err() == nil && !errors.Is(err, tenancy.ErrFenced) {
			config.Logger.Warn("a round of the tenants' coordinator failed", "error", err)
		}
		if !hasMore && wait.Sleep(leader.ctx, tenantRoundInterval) != nil {
			return
		}
	}
}

// GetSigner returns the signer for the caller of ctx. The guard admits the calls of a tenant only once the node has the key.
func (service *Service) GetSigner(ctx context.Context) scope.Signer {
	tenant := transport.PeerIdentity(ctx).Tenant
	if tenant == 0 {
		return scope.Signer{}
	}
	<-service.tokens.isReady
	return scope.Signer{Key: service.tokens.key, Tenant: tenant}
}

// grantInodeRange returns nil unless the caller, which has a genuine token, is a tenant.
func (service *Service) grantInodeRange(ctx context.Context, session uint64, inodeRange uint32) *metapb.InodeRangeGrant {
	if transport.PeerIdentity(ctx).Tenant == 0 || inodeRange == 0 {
		return nil
	}
	return service.GetSigner(ctx).GrantInodeRange(session, inodeRange)
}

// checkNewTenant refuses a tenant beside a session of version 3, which a node of the previous release may have opened.
// It also checks what only the cluster map can tell.
func (service *Service) checkNewTenant(ctx context.Context, record *controlpb.TenantRecord) error {
	if shard := volume.InodeID(record.Root).Shard(); int(shard) >= len(service.config.ClusterMap.Get().GetShards()) {
		return status.Errorf(codes.InvalidArgument, "the root %d is in shard %d, which does not exist", record.Root, shard)
	}
	for {
		listing, err := service.ListSessions(ctx)
		if err != nil {
			return convertError(err)
		}
		if isComplete, err := checkSessionBuilds(listing.Sessions); isComplete || err != nil {
			return err
		}
		// A new leader learns a session's build from its next renewal. A session that sends none expires.
		if err := wait.Sleep(ctx, tenantRoundInterval); err != nil {
			return convertError(err)
		}
	}
}

// checkSessionBuilds fails if a live session supports no tenants. isComplete is false while the build of a live session is unknown.
func checkSessionBuilds(sessions []*controlpb.SessionStatus) (isComplete bool, err error) {
	isComplete = true
	for _, session := range sessions {
		switch {
		case session.Record.State != stateLive:
		case session.Build == nil:
			isComplete = false
		case !volume.ClusterVersion(session.Build.SupportedVersion).HasAccessControl():
			return false, status.Errorf(codes.FailedPrecondition, "%s has a build of cluster version 3, which supports no tenants: remount it with this build",
				describeSession(session.Record))
		}
	}
	return isComplete, nil
}

// addTenantDetails returns a copy of registry whose tenants have details: all of them, or only that with id if it is not 0.
func (service *Service) addTenantDetails(ctx context.Context, registry *controlpb.AccessRegistry, id uint64) (*controlpb.AccessRegistry, error) {
	registry = registry.CloneVT()
	records := map[uint64]*controlpb.TenantRecord{}
	appliedCounts := map[uint64]int{}
	var mu sync.Mutex
	var listings errgroup.Group
	var roots []volume.InodeID
	var details []*controlpb.TenantDetails
	for _, record := range registry.Tenants {
		if id == 0 || record.Id == id {
			records[record.Id], record.Details = record, &controlpb.TenantDetails{}
			roots, details = append(roots, volume.InodeID(record.Root)), append(details, record.Details)
		}
	}
	shardCount := len(service.config.ClusterMap.Get().GetShards())
	for shard := range volume.ShardID(shardCount) {
		listings.Go(func() error {
			rows, err := service.config.Tenants.ListTenantRows(ctx, shard, 0)
			mu.Lock()
			defer mu.Unlock()
			for _, row := range rows {
				settings := row.Settings
				if record := records[settings.Id]; record != nil {
					record.Details.ByteCount += row.ByteCount
					record.Details.InodeCount += row.InodeCount
					if settings.IsActive && settings.Bytes.GetLimit() == record.Quota.GetByteLimit() && settings.Inodes.GetLimit() == record.Quota.GetInodeLimit() {
						appliedCounts[record.Id]++
						record.Details.IsQuotaApplied = appliedCounts[record.Id] == shardCount
					}
				}
			}
			return err
		})
	}
	for index, path := range service.config.Tenants.GetPaths(ctx, roots) {
		details[index].Path = []byte(path)
	}
	// The paths are incomplete if ctx has ended.
	if err := errors.Join(listings.Wait(), ctx.Err()); err != nil {
		return nil, convertError(fmt.Errorf("read the usage: %w", err))
	}
	return registry, nil
}

// hideEarlierSnapshots leaves the caller of ctx the snapshots in which its whole tree has its label, and no volume-wide counter.
func (service *Service) hideEarlierSnapshots(ctx context.Context, list *controlpb.SnapshotList) *controlpb.SnapshotList {
	tenant := transport.PeerIdentity(ctx).Tenant
	if tenant == 0 {
		return list
	}
	record := service.guard.GetActiveTenant(tenant)
	visible := slices.DeleteFunc(list.CloneVT().GetSnapshots(), func(snapshot *controlpb.SnapshotRecord) bool {
		snapshot.InodeCount, snapshot.ByteCount = 0, 0
		return record.GetState() != access.Active || snapshot.Id.Number <= record.LastHiddenSnapshot
	})
	return &controlpb.SnapshotList{Snapshots: visible}
}

// getSessionTenant returns 0 unless the session has the certificate of a tenant.
func (state *state) getSessionTenant(id uint64) uint64 {
	return state.getSession(id).GetOpening().GetCaller().GetTenant()
}
