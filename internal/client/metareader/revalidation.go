package metareader

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxFactCount bounds the facts of one Revalidate request. It is the number of keys that a replica leases at once.
	maxFactCount = 8192
	// A shard's lease is settled at a random age from minSettledAge to twice that. The takeover or
	// failback that goes with a change of replica is then over, so the new replica holds the keys.
	minSettledAge = volume.LeaseTerm + time.Second
	// A miss that takes longer than maxMissDuration, which covers three cross-region round trips, shows an overloaded shard.
	maxMissDuration = 250 * time.Millisecond

	// Until then, earlyMissCount misses in a shard cause one request for its earlyFactCount most recent facts.
	earlyMissCount = 3
	earlyFactCount = 1024
	// At most earlyBurstSize shards send it within one change of replicas.
	earlyBurstSize = 3
)

// revalidator renews, in batches, the cached facts whose lease is void. All mounts of a failed node
// lose their leases at once, when the remaining replicas are busiest. So nothing is sent before a
// fast miss, no call waits for a batch, and the large batches are spread over the seconds after the takeover.
type revalidator struct {
	cache           *metacache.Cache
	requests, facts prometheus.Counter
	earlyLimiter    *rate.Limiter

	mu     sync.Mutex
	shards map[volume.ShardID]*shardRevalidation
}

// shardRevalidation is the progress of one shard under one lease.
type shardRevalidation struct {
	lease         *router.Lease
	settledAge    time.Duration
	missCount     int
	hasEarlyBatch bool
	isInFlight    bool
}

func newRevalidator(cache *metacache.Cache, registerer prometheus.Registerer) *revalidator {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &revalidator{
		cache: cache, shards: make(map[volume.ShardID]*shardRevalidation),
		earlyLimiter: rate.NewLimiter(rate.Every(2*minSettledAge/earlyBurstSize), earlyBurstSize),
		requests:     newCounter("kivo_client_revalidations_total", "Requests that renew cached facts after their lease became void."),
		facts:        newCounter("kivo_client_revalidated_facts_total", "Names and inodes in those requests."),
	}
}

// handleMiss follows a read since startTime that met a fact of shard with a void lease. It sends a batch if one is due, without waiting.
func (revalidator *revalidator) handleMiss(session *router.Session, shard volume.ShardID, startTime time.Time) {
	if time.Since(startTime) > maxMissDuration {
		return
	}
	state, isFinal := revalidator.startBatch(session.Lease(shard))
	if state == nil {
		return
	}
	limit := earlyFactCount
	if isFinal {
		limit = maxFactCount
	}
	batch, stamp := revalidator.cache.BuildRevalidation(shard, limit), revalidator.cache.NewStamp()
	batch.IsEarly = !isFinal
	factCount := len(batch.GetNames()) + len(batch.GetInodes())
	handleReply := func(reply router.Reply) {
		if reply.Err == nil {
			revalidator.cache.InstallRevalidation(batch, reply.Response, stamp, getLease(reply))
		}
		revalidator.endBatch(state)
	}
	if factCount == 0 || session.Send(&metapb.Request{Shard: uint32(shard), Kind: &metapb.Request_Revalidate{Revalidate: batch}}, handleReply) != nil {
		revalidator.endBatch(state)
		return
	}
	revalidator.requests.Inc()
	revalidator.facts.Add(float64(factCount))
}

// startBatch returns nil unless a batch is due under lease, which may be nil. endBatch must then follow.
func (revalidator *revalidator) startBatch(lease *router.Lease) (state *shardRevalidation, isFinal bool) {
	if lease == nil {
		return nil, false
	}
	revalidator.mu.Lock()
	defer revalidator.mu.Unlock()
	if state = revalidator.shards[lease.Shard()]; state == nil || state.lease != lease {
		state = &shardRevalidation{lease: lease, settledAge: minSettledAge + rand.N(minSettledAge)}
		revalidator.shards[lease.Shard()] = state
	}
	state.missCount++
	isFinal = lease.Age() >= state.settledAge
	if state.isInFlight || !isFinal && (state.hasEarlyBatch || state.missCount < earlyMissCount || !revalidator.earlyLimiter.Allow()) {
		return nil, false
	}
	state.isInFlight, state.hasEarlyBatch = true, true
	return state, isFinal
}

func (revalidator *revalidator) endBatch(state *shardRevalidation) {
	revalidator.mu.Lock()
	defer revalidator.mu.Unlock()
	state.isInFlight = false
}
