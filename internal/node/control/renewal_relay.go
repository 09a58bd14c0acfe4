package control

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// renewalBatchInterval limits the log entries that one node's renewals cause.
	renewalBatchInterval = 100 * time.Millisecond
	// maxRenewalBatchSize is the encoded size, in bytes, at which a batch is closed.
	maxRenewalBatchSize = 1 << 20
)

var errRenewalQueueFull = errors.New("the renewal queue is full")

type queuedRenewal struct {
	renewal *controlpb.Renewal
	// result or err is set before done is closed.
	result *controlpb.RenewalResult
	err    error
	done   chan struct{}
}

func (service *Service) queueRenewal(renewal *controlpb.Renewal) (*queuedRenewal, error) {
	queued := &queuedRenewal{renewal: renewal, done: make(chan struct{})}
	select {
	case service.renewals <- queued:
		return queued, nil
	default:
		return nil, errRenewalQueueFull
	}
}

func (service *Service) renewSession(ctx context.Context, renewal *controlpb.Renewal) (*controlpb.RenewalResult, error) {
	queued, err := service.queueRenewal(renewal)
	if err != nil {
		return nil, err
	}
	select {
	case <-queued.done:
		return queued.result, queued.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// relayRenewals sends the queued renewals to the leader. Batches overlap, so that a renewal waits for one commit only.
func (service *Service) relayRenewals(ctx context.Context) {
	var batches sync.WaitGroup
	defer batches.Wait()
	for {
		var waiting []*queuedRenewal
		select {
		case first := <-service.renewals:
			waiting = append(waiting, first)
		case <-ctx.Done():
			return
		}
		for size := waiting[0].renewal.SizeVT(); size < maxRenewalBatchSize && len(service.renewals) > 0; {
			next := <-service.renewals
			waiting, size = append(waiting, next), size+next.renewal.SizeVT()
		}
		batches.Go(func() { service.relayBatch(ctx, waiting) })
		_ = wait.Sleep(ctx, renewalBatchInterval)
	}
}

func (service *Service) relayBatch(ctx context.Context, waiting []*queuedRenewal) {
	batch := &controlpb.RenewalBatch{}
	for _, queued := range waiting {
		batch.Renewals = append(batch.Renewals, queued.renewal)
	}
	ctx, cancel := context.WithTimeout(ctx, peerAttemptTimeout)
	defer cancel()
	response, err := callLeader(ctx, service, peerHedgeDelay, controlpb.ControlPeerClient.RenewSessions, batch)
	for index, queued := range waiting {
		if queued.err = err; err == nil {
			queued.result = response.GetResults()[index]
		}
		close(queued.done)
	}
	service.metrics.renewals.Add(float64(len(waiting)))
}
