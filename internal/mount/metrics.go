package mount

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kivane/kivo/internal/mount/fusedev"
)

type metrics struct {
	// getDuration is indexed by opcode. A series exists from the first request on.
	getDuration    [len(fusedev.Operations)]func() prometheus.Observer
	ioErrors       *prometheus.CounterVec
	failedCloses   prometheus.Counter
	notifications  *prometheus.CounterVec
	expiredRecalls prometheus.Counter
	lookups        lookupDurations
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "kivo_mount_request_duration_seconds",
		Help:    "Time from reading a FUSE request to writing its reply.",
		Buckets: []float64{25e-6, 1e-4, 1e-3, 0.005, 0.02, 0.035, 0.05, 0.08, 0.1, 0.15, 0.25, 1, 5},
	}, []string{"operation"})
	result := &metrics{
		ioErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kivo_mount_io_errors_total",
			Help: "FUSE requests that failed with EIO, other than for the death of their caller.",
		}, []string{"operation"}),
		failedCloses: factory.NewCounter(prometheus.CounterOpts{
			Name: "kivo_mount_failed_closes_total",
			Help: "Calls of close that returned an error. Data written through the descriptor may be lost.",
		}),
		notifications: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kivo_mount_notifications_total",
			Help: "Invalidations sent to the kernel.",
		}, []string{"kind"}),
		expiredRecalls: factory.NewCounter(prometheus.CounterOpts{
			Name: "kivo_mount_lapsed_recalls_total",
			Help: "Recalled names whose notification was blocked until their kernel timeout expired.",
		}),
	}
	for opcode := range result.getDuration {
		result.getDuration[opcode] = sync.OnceValue(func() prometheus.Observer {
			return durations.WithLabelValues(fusedev.GetOperation(uint32(opcode)).Name)
		})
	}
	return result
}

func (metrics *metrics) observeRequest(opcode uint32, isIOError bool, duration time.Duration) {
	if int(opcode) >= len(metrics.getDuration) {
		opcode = 0
	}
	metrics.getDuration[opcode]().Observe(duration.Seconds())
	if isIOError {
		metrics.ioErrors.WithLabelValues(fusedev.GetOperation(opcode).Name).Inc()
	}
}

func (metrics *metrics) countNotification(kind string) {
	metrics.notifications.WithLabelValues(kind).Inc()
}
