package shardserver

import (
	"context"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/driver"
	"github.com/kivane/kivo/internal/shard/scope"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// maxVerificationCount bounds the requests of one stream that wait for the labels of remote inodes.
const maxVerificationCount = 1024

// streamScope is what the certificate of a stream permits.
type streamScope struct {
	volume.Scope
	// The remaining fields are set for the certificate of a tenant. ctx ends with the stream.
	tenant *scope.TenantStream
	ctx    context.Context
	// verifications has one element for each request that waits in verifyRemoteInodes.
	verifications chan struct{}
}

func (host *Host) newStreamScope(ctx context.Context, session volume.SessionID) streamScope {
	created := streamScope{Scope: transport.PeerIdentity(ctx).GetScope()}
	if created.Tenant != 0 {
		created.tenant, created.ctx = scope.NewTenantStream(host.GetSigner(ctx), session), ctx
		created.verifications = make(chan struct{}, maxVerificationCount)
	}
	return created
}

// admitRequest applies the scope of the stream's certificate. If it reports false, it answers or enqueues request by itself.
func (stream *clientStream) admitRequest(attachment *driver.Attachment, request *metapb.Request) bool {
	var refusal *metapb.Response
	var remoteLinks []*metapb.EntryStep
	switch {
	case !stream.scope.CanRead:
		refusal = scope.NewInvalidResponse(request, "the certificate permits no request")
	case !stream.scope.CanWrite:
		refusal = scope.RefuseChange(request)
	case stream.scope.tenant != nil:
		refusal, remoteLinks = stream.scope.tenant.CheckRequest(request)
	}
	if len(remoteLinks) > 0 {
		select {
		case stream.scope.verifications <- struct{}{}:
			go stream.verifyRemoteInodes(attachment, request, remoteLinks)
			return false
		default:
			refusal = &metapb.Response{Id: request.Id, Status: metapb.Status_STATUS_UNAVAILABLE}
		}
	}
	if refusal != nil {
		stream.sendResponse(refusal)
	}
	return refusal == nil
}

// verifyRemoteInodes enqueues request once it knows whether the inodes of links exist, are the tenant's and have those types.
// A label and a type never change, so a replica that lags can prove them.
// Later operations may pass this one, as they may pass any that is blocked.
func (stream *clientStream) verifyRemoteInodes(attachment *driver.Attachment, request *metapb.Request, links []*metapb.EntryStep) {
	defer func() { <-stream.scope.verifications }()
	host, tenant := stream.host, uint64(stream.scope.Tenant)
	for _, link := range links {
		inode := link.Inode
		var location *metapb.Location
		var err error
		for _, isCurrent := range []bool{false, true} {
			if location.GetTenant() != tenant && err == nil && int(volume.InodeID(inode).Shard()) < len(host.ClusterMap.Get().Shards) {
				location, err = host.locate(stream.scope.ctx, host.Region, &metapb.LocateRequest{Inode: inode, IsCurrent: isCurrent})
			}
		}
		if err != nil {
			return // locate retries until the stream ends.
		}
		if location.GetTenant() != tenant || location.Type != link.Type {
			scope.SubstituteRefusal(request)
			break
		}
	}
	attachment.Enqueue(request)
}

func (stream *clientStream) sendResponse(response *metapb.Response) {
	stream.send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_Response{Response: response}})
}

func (connection shardConnection) GetTenant() volume.TenantID { return connection.stream.scope.Tenant }

func (service *shardsService) ListTenantRows(ctx context.Context, request *metapb.TenantRowsRequest) (*metapb.TenantRows, error) {
	replica, err := service.host.requireReplica(ctx, volume.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	return replica.ListTenantRows(request.AfterIndex)
}

// ListTenantRows returns the rows of any shard that have changed after the log index afterIndex. The replica that answers may lag by a lease term.
func (host *Host) ListTenantRows(ctx context.Context, id volume.ShardID, afterIndex uint64) ([]*metapb.TenantRow, error) {
	request := &metapb.TenantRowsRequest{Shard: uint32(id), AfterIndex: afterIndex}
	listing, err := callShard(ctx, host, id, host.getLocalRoute(), request, (*shardsService).ListTenantRows, metapb.ShardsClient.ListTenantRows)
	return listing.GetRows(), err
}
