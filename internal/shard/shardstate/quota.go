package shardstate

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// PredictQuota is forecast.Predict for an entry with operation and firstBlockedIndex.
func (state *State) PredictQuota(store kv.Writer, operation *metapb.Operation, firstBlockedIndex uint64, forecast namespace.QuotaForecast) namespace.QuotaPrediction {
	session := volume.SessionID(operation.Session)
	context := &namespace.Context{
		Shard: state.shard, Version: state.Version, Presence: state.presence, IsFenced: state.IsFenced,
		Session: session, Sequence: operation.Sequence, Predecessor: state.GetResult(session, operation.Predecessor).GetNamespace(),
		AcceptanceIndex: operation.AcceptanceIndex, FirstBlockedIndex: firstBlockedIndex,
		Tenants: state.Tenants, Tenant: volume.TenantID(operation.Tenant),
	}
	return forecast.Predict(context, store, operation.GetNamespace())
}
