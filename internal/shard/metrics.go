package shard

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Metrics are shared by the replicas of one node.
type Metrics struct {
	requestDurations  map[string]prometheus.Observer
	mutexBusyTimes    *prometheus.CounterVec
	inboxDelays       *prometheus.HistogramVec
	shedRequests      prometheus.Counter
	delayedRequests   prometheus.Counter
	orderedReads      prometheus.Counter
	prefetchedLeases  prometheus.Counter
	preloads          prometheus.Counter
	earlyRecalls      prometheus.Counter
	recallTimeouts    prometheus.Counter
	takeovers         prometheus.Counter
	handoffs          prometheus.Counter
	fileDelegations   prometheus.Counter
	overlappedCreates prometheus.Counter
	acceptedCreates   prometheus.Counter

	writeRecalls, rightAcquisitions    prometheus.Counter
	retainedSubtrees, returnedSubtrees prometheus.Counter
}

// NewMetrics registers the metrics on registerer.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "kivo_shard_request_duration_seconds",
		Help:    "Time from the arrival of a client request to its response.",
		Buckets: []float64{.0005, .002, .01, .025, .035, .04, .05, .075, .08, .1, .15, .25, .5, 1, 2.5, 5},
	}, []string{"kind"})
	metrics := &Metrics{
		requestDurations: map[string]prometheus.Observer{},
		mutexBusyTimes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kivo_shard_mutex_busy_seconds_total",
			Help: "Time for which the replica's mutex was held, to apply entries or for other work.",
		}, []string{"shard", "work"}),
		inboxDelays: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "kivo_shard_inbox_delay_seconds",
			Help:    "Time from the arrival of a client request until the replica starts it.",
			Buckets: []float64{.0005, .002, .01, .05, .25, 1, 5},
		}, []string{"shard"}),
		shedRequests:      newCounter("kivo_shard_shed_requests_total", "Client requests refused because the replica was overloaded or not serving."),
		delayedRequests:   newCounter("kivo_shard_delayed_requests_total", "Client requests that waited for admission to the log."),
		orderedReads:      newCounter("kivo_shard_ordered_reads_total", "Reads that went through the log because the region did not hold their keys."),
		prefetchedLeases:  newCounter("kivo_shard_prefetched_leases_total", "Leases requested ahead of the reads of a new tree."),
		preloads:          newCounter("kivo_shard_preloads_total", "Batches of records that were read from a slow store without delaying other requests."),
		earlyRecalls:      newCounter("kivo_shard_early_recalls_total", "Creates, and changes of a shared queue, that waited for recalls before their proposal."),
		recallTimeouts:    newCounter("kivo_shard_recall_timeouts_total", "Recalls that ended because the client's lease ran out."),
		handoffs:          newCounter("kivo_shard_handoffs_total", "Changes of a subtree's owner that this node proposed."),
		fileDelegations:   newCounter("kivo_shard_file_delegations_total", "Single files whose locks were delegated to this region."),
		overlappedCreates: newCounter("kivo_shard_overlapped_creates_total", "Committed creates whose open returned before other regions confirmed."),
		acceptedCreates:   newCounter("kivo_shard_accepted_creates_total", "Creates that this node answered before their commit."),
		takeovers:         newCounter("kivo_shard_takeovers_total", "Region leases that this node expired."),

		writeRecalls:      newCounter("kivo_shard_write_recalls_total", "Write leases recalled from clients."),
		rightAcquisitions: newCounter("kivo_shard_write_right_acquisitions_total", "Log entries by which this region took the right to grant write leases on an inode."),

		retainedSubtrees: newCounter("kivo_shard_retained_subtrees_total", "Subtree leases that this region began to retain through other regions' writes."),
		returnedSubtrees: newCounter("kivo_shard_returned_subtrees_total", "Retained subtree leases that this region returned."),
	}
	for _, kind := range []string{"write", "namespace", "confirm", "lock", "write_lease", "lookup", "listing", "revalidate", "read"} {
		metrics.requestDurations[kind] = durations.WithLabelValues(kind)
	}
	return metrics
}

// GetMutexBusyTimes returns the counters of the seconds for which the mutex of shard id is held.
func (metrics *Metrics) GetMutexBusyTimes(id volume.ShardID) (applyTime, otherTime prometheus.Counter) {
	label := strconv.Itoa(int(id))
	return metrics.mutexBusyTimes.WithLabelValues(label, "apply"), metrics.mutexBusyTimes.WithLabelValues(label, "other")
}

func (metrics *Metrics) getInboxDelay(id volume.ShardID) prometheus.Observer {
	return metrics.inboxDelays.WithLabelValues(strconv.Itoa(int(id)))
}

// CountShedRequest counts a request that was refused before it reached a replica.
func (metrics *Metrics) CountShedRequest() { metrics.shedRequests.Inc() }

// CountPreload counts one batch of reads outside a replica's mutex.
func (metrics *Metrics) CountPreload() { metrics.preloads.Inc() }

// describeRequest returns the metric label of request, and an inode that it concerns.
func describeRequest(request *metapb.Request) (kind string, inode uint64) {
	change := request.GetOperation().GetNamespace()
	switch {
	case change.GetWrite() != nil:
		return "write", change.GetWrite().Inode
	case change.GetConfirmUpload() != nil:
		return "confirm", change.GetConfirmUpload().Inode
	case len(change.GetTransaction().GetEntries()) > 0:
		return "namespace", change.GetTransaction().Entries[0].GetDirectory()
	case change != nil:
		return "namespace", change.GetSetXattr().GetInode()
	case request.GetOperation() != nil:
		return "lock", request.GetOperation().GetLock().GetInode()
	case request.GetAcquireWriteLease() != nil:
		return "write_lease", request.GetAcquireWriteLease().Inode
	case request.GetLookup() != nil:
		return "lookup", request.GetLookup().Directory
	case request.GetReadDirectory() != nil:
		return "listing", request.GetReadDirectory().Directory
	case request.GetRevalidate() != nil:
		return "revalidate", 0
	default:
		return "read", request.GetGetInode().GetInode() | request.GetGetExtents().GetInode() | request.GetGetXattrs().GetInode()
	}
}
