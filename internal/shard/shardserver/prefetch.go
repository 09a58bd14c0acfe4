package shardserver

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// A prefetch is a hint, so one that meets a full queue or a slow node is dropped.
const (
	prefetchQueueLength = 1024
	prefetchTimeout     = 100 * time.Millisecond
)

func (host *Host) queuePrefetch(request *metapb.PrefetchRequest) {
	select {
	case host.prefetches <- request:
	default:
	}
}

// RunPrefetches delivers the local replicas' prefetch requests until ctx ends.
func (host *Host) RunPrefetches(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-host.prefetches:
			callCtx, cancel := context.WithTimeout(ctx, prefetchTimeout)
			_, _ = callShard(callCtx, host, volume.ShardID(request.Shard), host.getLocalRoute(), request, (*shardsService).Prefetch, metapb.ShardsClient.Prefetch)
			cancel()
		}
	}
}

func (service *shardsService) Prefetch(ctx context.Context, request *metapb.PrefetchRequest) (*metapb.PrefetchResponse, error) {
	replica, err := service.host.requireReplica(ctx, volume.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	return &metapb.PrefetchResponse{}, replica.Prefetch(request)
}
