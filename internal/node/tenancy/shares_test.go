package tenancy

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// quotaModel is the shards of one limit. They admit growth up to their ceilings at any moment.
type quotaModel struct {
	t      *testing.T
	random *rand.Rand
	limit  uint64
	shards []shardQuota
}

// changeUsage grows or shrinks random shards, and checks the invariant.
func (model *quotaModel) changeUsage() {
	var claimSum uint64
	for index := range model.shards {
		shard := &model.shards[index]
		switch amount := 1 + model.random.Uint64N(1+model.limit>>model.random.IntN(12)); {
		case model.random.IntN(3) > 0:
		case model.random.IntN(3) == 0:
			shard.usage = subtractSaturating(shard.usage, amount)
		case shard.usage+amount <= shard.share.GetCeiling():
			shard.usage, shard.isGrowing = shard.usage+amount, true
		default:
			shard.demand = amount
		}
		claimSum += shard.getClaim()
	}
	require.LessOrEqual(model.t, claimSum, model.limit)
}

// divide runs both steps from the report observed. It calls interleave after the command of each shard.
func (model *quotaModel) divide(observed []shardQuota, interleave func()) {
	targets := divideLimit(model.limit, observed)
	for _, plan := range []func([]shardQuota, []*metapb.QuotaShare) []*metapb.QuotaShare{planDecreases, planIncreases} {
		for index, share := range plan(observed, targets) {
			model.shards[index].share, model.shards[index].demand = share, 0
			observed[index] = model.shards[index]
			interleave()
		}
	}
}

func (model *quotaModel) observe() []shardQuota { return append([]shardQuota(nil), model.shards...) }

func TestCeilingsNeverExceedLimitAndMeetDemand(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := &quotaModel{t: t, random: random, limit: 1 + random.Uint64N(1<<(1+random.IntN(59))), shards: make([]shardQuota, 1+random.IntN(16))}
		model.divide(model.observe(), func() {})
		for range 20 {
			observed := model.observe()
			model.changeUsage()
			model.divide(observed, model.changeUsage)
		}

		for index := range model.shards {
			model.shards[index].demand = 0
		}
		last := &model.shards[random.IntN(len(model.shards))]
		unused := getUnused(model.limit, model.shards)
		last.demand = unused
		model.divide(model.observe(), func() {})
		require.Equal(t, last.usage+unused, last.getClaim(), "seed %d: one shard can get all that is left", seed)
		model.divide(model.observe(), func() {})
		require.False(t, isDivisionDue(model.limit, model.shards), "seed %d: an idle tenant needs no command", seed)
	}
}
