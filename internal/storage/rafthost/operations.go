package rafthost

import (
	"context"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// GetStatus returns the latest status without blocking.
func (host *Host) GetStatus() *raftgroup.Status { return host.status.Load() }

// AllowBootstrap is raftgroup.Node.AllowBootstrap.
func (host *Host) AllowBootstrap() { host.events.push(host.node.AllowBootstrap) }

// IsInitialized reports whether the disk belongs to a cluster that has been bootstrapped.
func (host *Host) IsInitialized(ctx context.Context) (bool, error) {
	return callNode(ctx, host, func(_ time.Time, finish func(bool)) error {
		finish(host.node.IsInitialized())
		return nil
	})
}

// TrustDisk is raftgroup.Node.TrustDisk. It returns once the decision is stored.
func (host *Host) TrustDisk(ctx context.Context, awaitedNodes []volume.NodeID) error {
	_, err := callNode(ctx, host, func(now time.Time, finish func(struct{})) error {
		return host.node.TrustDisk(now, awaitedNodes, func() { finish(struct{}{}) })
	})
	return err
}

// CompareReplicas compares the voters of group now. It needs a local replica,
// and waits until every voter has scanned its state or ctx ends.
func (host *Host) CompareReplicas(ctx context.Context, group raftgroup.GroupID) (raftgroup.Comparison, error) {
	outcome, err := callNode(ctx, host, func(_ time.Time, finish func(raftgroup.Comparison)) error {
		return host.node.StartComparison(group, finish)
	})
	if err == nil && outcome.Index == 0 {
		err = fmt.Errorf("a replica of %s was replaced, or another comparison began, before all had reported", group)
	}
	return outcome, err
}

// HandOver moves this node's leaderships to other nodes and stops it from
// taking new ones. It returns when it leads no group, or when ctx ends.
func (host *Host) HandOver(ctx context.Context) {
	done := make(chan struct{})
	host.events.push(func(time.Time) { host.node.HandOver(func() { close(done) }) })
	select {
	case <-done:
	case <-ctx.Done():
	case <-host.store.failed:
	}
}

// callNode runs start on the event loop, and waits until it fails, finish is called or ctx ends.
func callNode[Result any](ctx context.Context, host *Host, start func(now time.Time, finish func(Result)) error) (result Result, err error) {
	results, refusals := make(chan Result, 1), make(chan error, 1)
	host.events.push(func(now time.Time) {
		if err := start(now, func(result Result) { results <- result }); err != nil {
			refusals <- err
		}
	})
	select {
	case result = <-results:
	case err = <-refusals:
	case <-ctx.Done():
		err = ctx.Err()
	}
	return result, err
}
