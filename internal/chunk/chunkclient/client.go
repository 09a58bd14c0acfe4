package chunkclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// BlockSize is the unit of verification. A read transfers whole blocks.
const BlockSize = chunk.BlockSize

// Every error of this package wraps one of these, or the cause of the caller's context.
var (
	ErrNoSpace      = chunk.ErrNoSpace
	ErrNotFound     = chunk.ErrNotFound
	ErrRefused      = chunk.ErrRefused
	ErrUnauthorized = chunk.ErrUnauthorized
	ErrCorrupt      = chunk.ErrCorrupt
	ErrInvalid      = chunk.ErrInvalid
	ErrUnavailable  = chunk.ErrUnavailable
)

var errClosed = fmt.Errorf("%w: chunk client is closed", ErrUnavailable)

// Config configures a Client.
type Config struct {
	Region     volume.Region
	ClusterMap func() *clusterpb.ClusterMap
	Pool       chunk.Connections
	Logger     *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Client is safe for concurrent use.
type Client struct {
	config      Config
	metrics     metrics
	lastCounter atomic.Uint64
	// readSize and uploadedSize count the bytes of finished transfers.
	readSize, uploadedSize atomic.Uint64
	// waitingSince is when uploads began to meet chunk.ErrAwaitingCollection, or nil.
	waitingSince  atomic.Pointer[time.Time]
	refusalPeriod atomic.Pointer[refusalPeriod]
	spaceWarnings rate.Sometimes
	// isNearlyFull is derived from the health view.
	isNearlyFull atomic.Bool
	// lastDelayTimes holds, by size class, when an upload last ended after more than delayThreshold.
	lastDelayTimes [chunk.SizeClassCount]atomic.Pointer[time.Time]

	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	mu struct {
		sync.Mutex
		links  map[volume.NodeID]*link
		health healthView
	}
}

type metrics struct {
	smallUploadSeconds           prometheus.Histogram
	uploadRetries, readFallbacks prometheus.Counter
	spaceWaits                   prometheus.Counter
}

// New returns a client. It does not wait for the network.
func New(config Config) *Client {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	client := &Client{config: config, metrics: metrics{
		smallUploadSeconds: promauto.With(config.Registerer).NewHistogram(prometheus.HistogramOpts{
			Name: "kivo_chunk_client_small_upload_seconds", Help: "Time until two regions have synced a chunk of up to 256 KiB.",
			Buckets: prometheus.ExponentialBuckets(0.008, math.Sqrt2, 20),
		}),
		uploadRetries: newCounter("kivo_chunk_client_upload_retries_total", "Upload attempts that failed and were retried."),
		spaceWaits:    newCounter("kivo_chunk_client_space_waits_total", "Upload attempts that met a full store while collection was pending."),
		readFallbacks: newCounter("kivo_chunk_client_read_fallbacks_total", "Reads that another region answered."),
	}}
	exportSize := func(name, help string, size *atomic.Uint64) {
		promauto.With(config.Registerer).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(size.Load()) })
	}
	exportSize("kivo_chunk_client_uploaded_bytes_total", "Bytes of acknowledged uploads.", &client.uploadedSize)
	exportSize("kivo_chunk_client_read_bytes_total", "Bytes of verified reads.", &client.readSize)
	client.ctx, client.cancel = context.WithCancelCause(context.Background())
	client.spaceWarnings.Interval = collectionTimeout
	client.mu.links = map[volume.NodeID]*link{}
	client.workers.Go(client.runHealthRefreshes)
	return client
}

// GetTransferredSizes returns the bytes of the reads and uploads that have succeeded.
func (client *Client) GetTransferredSizes() (readSize, uploadedSize uint64) {
	return client.readSize.Load(), client.uploadedSize.Load()
}

// Close fails all uploads and reads, and waits for the client's goroutines.
func (client *Client) Close() {
	client.mu.Lock()
	client.cancel(errClosed)
	client.mu.Unlock()
	client.workers.Wait()
}

// startWorkerLocked runs work in a goroutine, and reports false if the client is closed.
func (client *Client) startWorkerLocked(work func()) bool {
	if client.ctx.Err() != nil {
		return false
	}
	client.workers.Go(work)
	return true
}

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 400 * time.Millisecond
)

// retry calls attempt, with growing delays, until it returns anything but ErrUnavailable, or until timeout.
func (client *Client) retry(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	timeoutCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	backoff := wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for {
		err, delay := attempt(timeoutCtx), backoff.Next()
		switch {
		case !errors.Is(err, ErrUnavailable):
			return err
		case client.ctx.Err() != nil:
			return errClosed
		case wait.Sleep(timeoutCtx, delay/2+rand.N(delay/2)) == nil:
		case ctx.Err() != nil:
			return context.Cause(ctx)
		default:
			return fmt.Errorf("no success within %v: %w", timeout, err)
		}
	}
}
