package driver

import (
	"context"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/volume"
)

// comparisonBatchSize bounds the records that are compared with their parents at one hold of the mutex.
const comparisonBatchSize = 64

// TrafficExchanger sends request to a replica of request.Shard.
type TrafficExchanger func(ctx context.Context, request *metapb.TrafficRequest) (*metapb.TrafficResponse, error)

// MigrateOwnership runs one round of the ownership policy, if the replica leads.
// The caller runs one round per ownership.BucketDuration, and one at a time.
func (driver *Driver) MigrateOwnership(ctx context.Context, hub volume.Region, exchange TrafficExchanger) {
	// A replica that has lost its state meanwhile skips the rest of the round.
	var round *shard.OwnershipRound
	if driver.handleWithState(func(now time.Time) { round = driver.replica.StartOwnershipRound(now) }) != nil || round == nil {
		return
	}
	round.Plan(hub)
	if driver.handleWithState(func(now time.Time) { driver.replica.AdoptOwnershipPlan(round, now) }) != nil {
		return
	}
	for inodes := range slices.Chunk(round.Inodes, comparisonBatchSize) {
		_ = driver.handleWithState(func(now time.Time) { driver.replica.CompareWithParents(round, inodes, now) })
	}
	for _, request := range round.Requests {
		if response, err := exchange(ctx, request); err == nil {
			_ = driver.handleWithState(func(now time.Time) { driver.replica.FollowForeignParents(request, response, now) })
		}
	}
}

// ExchangeTraffic is shard.Replica.ExchangeTraffic.
func (driver *Driver) ExchangeTraffic(request *metapb.TrafficRequest) (response *metapb.TrafficResponse, err error) {
	err = driver.handleWithState(func(now time.Time) { response = driver.replica.ExchangeTraffic(request, now) })
	return response, err
}
