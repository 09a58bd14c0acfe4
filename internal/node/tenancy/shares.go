package tenancy

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// shardQuota is what one shard has reported of one limit of a tenant.
type shardQuota struct {
	// share is nil if the shard enforces no limit.
	share         *metapb.QuotaShare
	usage, demand uint64
	// isGrowing is set if usage has risen since the last division.
	isGrowing bool
}

// getClaim returns the usage that the shard can reach without another command, apart from buffered writes.
func (quota shardQuota) getClaim() uint64 { return max(quota.usage, quota.share.GetCeiling()) }

func subtractSaturating(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }

func getUnused(limit uint64, shards []shardQuota) uint64 {
	for _, shard := range shards {
		limit = subtractSaturating(limit, shard.usage)
	}
	return limit
}

// getExcess returns by how much the usage exceeds limit.
func getExcess(limit uint64, shards []shardQuota) uint64 {
	var usage uint64
	for _, shard := range shards {
		usage += shard.usage
	}
	return subtractSaturating(usage, limit)
}

// isDivisionDue reports whether the shares no longer suit limit, which is 0 for none. A tenant that is far from its limit is divided
// again only when a shard has used half of its share, so most saves cause no command.
func isDivisionDue(limit uint64, shards []shardQuota) bool {
	unused, excess, shardCount := getUnused(limit, shards), getExcess(limit, shards), uint64(len(shards))
	var headroomSum uint64
	for _, shard := range shards {
		if shard.share.GetLimit() != limit || limit != 0 && shard.share.GetExcess() != min(shard.usage, excess) {
			return true
		}
		headroom := shard.getClaim() - shard.usage
		headroomSum += headroom
		isMaximumLow := shard.share.GetMaximum()+unused/32 < shard.usage+unused
		if limit != 0 && (shard.demand > 0 || headroom < unused/(4*shardCount) || unused > 0 && isMaximumLow) {
			return true
		}
	}
	return headroomSum > unused
}

// divideLimit returns the target share of each shard, or nils if limit is 0. Demands that fit come first. Half of the rest goes to
// all shards, and half to those that grow.
func divideLimit(limit uint64, shards []shardQuota) []*metapb.QuotaShare {
	targets := make([]*metapb.QuotaShare, len(shards))
	if limit == 0 {
		return targets
	}
	unused, excess := getUnused(limit, shards), getExcess(limit, shards)
	left := unused
	var growing []*metapb.QuotaShare
	for index, shard := range shards {
		targets[index] = &metapb.QuotaShare{Limit: limit, Ceiling: shard.usage, Maximum: shard.usage + unused, Excess: min(shard.usage, excess)}
		if shard.demand <= left {
			targets[index].Ceiling, left = shard.usage+shard.demand, left-shard.demand
		}
		if shard.isGrowing || shard.demand > 0 {
			growing = append(growing, targets[index])
		}
	}
	distribute := func(amount uint64, recipients []*metapb.QuotaShare) {
		for _, target := range recipients {
			target.Ceiling, left = target.Ceiling+amount/uint64(len(recipients)), left-amount/uint64(len(recipients))
		}
	}
	distribute(left/2, targets)
	if len(growing) == 0 {
		growing = targets
	}
	distribute(left, growing)
	return targets
}

// planDecreases returns the shares of the first step towards targets, which raises no ceiling.
func planDecreases(shards []shardQuota, targets []*metapb.QuotaShare) []*metapb.QuotaShare {
	shares := make([]*metapb.QuotaShare, len(shards))
	for index, shard := range shards {
		if shares[index] = targets[index].CloneVT(); shares[index] != nil && shard.share != nil {
			shares[index].Ceiling = min(shares[index].Ceiling, shard.share.Ceiling)
		}
	}
	return shares
}

// planIncreases returns the shares of the second step. shards reflects the first, so the ceilings never sum to more than the limit.
func planIncreases(shards []shardQuota, targets []*metapb.QuotaShare) []*metapb.QuotaShare {
	if slices.Contains(targets, nil) {
		return targets
	}
	unclaimed := targets[0].Limit
	for _, shard := range shards {
		unclaimed = subtractSaturating(unclaimed, shard.getClaim())
	}
	shares := make([]*metapb.QuotaShare, len(shards))
	for index, shard := range shards {
		increase := min(subtractSaturating(targets[index].Ceiling, shard.getClaim()), unclaimed)
		shares[index], unclaimed = targets[index].CloneVT(), unclaimed-increase
		if shares[index].Ceiling = shard.share.GetCeiling(); increase > 0 {
			shares[index].Ceiling = shard.getClaim() + increase
		}
	}
	return shares
}
