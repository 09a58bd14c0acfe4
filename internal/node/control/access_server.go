package control

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// registryPollInterval is the period at which a node updates its guard, and closes the connections that the guard refuses.
const registryPollInterval = time.Second

// GetGuard returns the node's copy of the registry.
func (service *Service) GetGuard() *access.Guard { return service.guard }

// FollowRegistry keeps the guard current until ctx ends. It calls closeRefused periodically once the registry has had a change.
func (service *Service) FollowRegistry(ctx context.Context, closeRefused func()) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		startTime := time.Now()
		if delay = retryInterval; service.confirmRegistry(ctx) {
			delay = registryPollInterval - time.Since(startTime)
		}
		if service.guard.GetChangeID() != 0 {
			closeRefused()
		}
	}
}

// confirmRegistry asks any replica, because the local one, which updates the guard at each apply, may have stopped applying.
func (service *Service) confirmRegistry(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peerAttemptTimeout)
	defer cancel()
	request, sendTime := &controlpb.RegistryRequest{KnownChangeId: service.guard.GetChangeID()}, suspend.Now()
	registry, err := callReplica(ctx, service, &service.registryReplica, peerHedgeDelay, controlpb.ControlPeerClient.GetAccessRegistry, request)
	return err == nil && service.guard.Confirm(registry, request.KnownChangeId, sendTime)
}

// getConnectedReplica returns nil unless this node has a replica that knows a leader and can apply.
func (service *Service) getConnectedReplica() *replica {
	if replica := service.replica.Load(); replica != nil && replica.group.GetRole().Leader != 0 && !service.config.IsDiskHung() {
		return replica
	}
	return nil
}

func (replica *replica) getRegistry() *controlpb.AccessRegistry {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	return replica.mu.state.registry
}

func (server *peerServer) GetAccessRegistry(ctx context.Context, request *controlpb.RegistryRequest) (*controlpb.AccessRegistry, error) {
	replica := server.service.getConnectedReplica()
	if replica == nil {
		return nil, errNoConnectedReplica
	}
	if _, err := replica.group.ReadIndex(ctx); err != nil {
		return nil, convertError(err)
	}
	if registry := replica.getRegistry(); registry.GetChangeId() != request.KnownChangeId {
		return cmp.Or(registry, &controlpb.AccessRegistry{}), nil
	}
	return &controlpb.AccessRegistry{ChangeId: request.KnownChangeId}, nil
}

// describeCaller returns the origin of the call that ctx belongs to.
func describeCaller(ctx context.Context, build *controlpb.ClientBuild) *controlpb.Caller {
	identity := transport.PeerIdentity(ctx)
	caller := &controlpb.Caller{
		CertificateId: identity.CertificateID, CertificateName: []byte(identity.Name), Tenant: uint64(identity.Tenant), IsReadOnly: identity.IsReadOnly,
		HasRevocationTerm: volume.ClusterVersion(build.GetSupportedVersion()).HasAccessControl(),
	}
	if origin, isCall := peer.FromContext(ctx); isCall {
		caller.Address = origin.Addr.String()
	}
	return caller
}

// attachCaller adds the caller of an opening to it, if the log's version has that field.
func (replica *replica) attachCaller(command *controlpb.Command) *controlpb.Command {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	if command.GetOpen() == nil || !replica.mu.state.getVersion().HasAccessControl() && command.GetCaller().GetTenant() == 0 {
		return command
	}
	attached := command.CloneVT()
	attached.GetOpen().Caller = attached.Caller
	return attached
}

// getLoggedCaller returns the administrator of command, if the log's version checks that.
func (replica *replica) getLoggedCaller(command *controlpb.Command) *controlpb.Caller {
	if command.GetCaller() == nil || command.GetOpen() != nil {
		return nil
	}
	replica.mu.Lock()
	defer replica.mu.Unlock()
	if !replica.mu.state.getVersion().ChecksAdministrators() {
		return nil
	}
	return command.Caller
}

type accessServer struct {
	controlpb.UnimplementedAccessAdminServer
	service *Service
}

// NewAccessServer returns a server that only operators may call.
func (service *Service) NewAccessServer() controlpb.AccessAdminServer {
	return &accessServer{service: service}
}

func newAccessCommand(change *controlpb.AccessChange) *controlpb.Command {
	return &controlpb.Command{Kind: &controlpb.Command_Access{Access: change}}
}

// executeAccessChange returns a gRPC status as its error.
func (service *Service) executeAccessChange(ctx context.Context, change *controlpb.AccessChange) (*controlpb.AccessRegistry, error) {
	if err := service.requireVersion4(ctx, "revocations, tenants and quotas"); err != nil {
		return nil, err
	}
	result, err := service.executeCommand(ctx, newAccessCommand(change))
	if err != nil {
		return nil, convertError(fmt.Errorf("reach the control log: %w", err))
	}
	if result.Outcome == outcomeRefused {
		return nil, status.Error(codes.FailedPrecondition, result.Refusal)
	}
	return cmp.Or(result.Registry, &controlpb.AccessRegistry{}), nil
}

func (server *accessServer) ChangeAccess(ctx context.Context, change *controlpb.AccessChange) (*controlpb.AccessRegistry, error) {
	operator := transport.PeerIdentity(ctx)
	switch {
	case change.GetKind() == nil || change.GetTransition() != nil:
		return nil, status.Error(codes.InvalidArgument, "the change has no kind that an operator can request")
	case change.GetRevoke() != nil && change.GetRevoke().CertificateId == operator.CertificateID,
		change.GetRevoke().GetCoversName() && change.GetRevoke().Name == operator.Name && operator.HasImplicitID:
		return nil, status.Errorf(codes.FailedPrecondition, "certificate %q cannot revoke itself: use another administrator's", operator.Name)
	}
	if record := change.GetCreateTenant(); record != nil {
		if err := server.service.checkNewTenant(ctx, record); err != nil {
			return nil, err
		}
	}
	registry, err := server.service.executeAccessChange(ctx, change)
	if err == nil {
		server.service.config.Logger.Info("access changed", "change", change, "caller", operator)
	}
	return registry, err
}

func (server *accessServer) ListAccess(ctx context.Context, request *controlpb.ListAccessRequest) (*controlpb.AccessRegistry, error) {
	registry, err := server.service.executeAccessChange(ctx, &controlpb.AccessChange{})
	if err != nil || !request.IncludesDetails || len(registry.Tenants) == 0 {
		return registry, err
	}
	return server.service.addTenantDetails(ctx, registry, request.Tenant)
}
