package shardserver

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/scope"
)

// admitRequest applies the scope of the stream's certificate. If it reports false, it answers request by itself.
func (stream *clientStream) admitRequest(request *metapb.Request) bool {
	if stream.scope.IsUnrestricted() {
		return true
	}
	refusal := scope.NewInvalidResponse(request, "the certificate permits no request")
	if stream.scope.CanRead && stream.scope.Tenant == 0 {
		refusal = scope.RefuseChange(request)
	}
	if refusal != nil {
		stream.sendResponse(refusal)
	}
	return refusal == nil
}

func (stream *clientStream) sendResponse(response *metapb.Response) {
	stream.send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_Response{Response: response}})
}
