// Package diagnostics serves the metrics, health and profiling endpoints of nodes and mounts.
package diagnostics

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kivane/kivo/internal/process/version"
)

const (
	readTimeout      = 10 * time.Second
	idleTimeout      = 2 * time.Minute
	readinessTimeout = 3 * time.Second
	maxHeaderSize    = 16 << 10
	maxScrapeCount   = 8
)

// NewRegistry returns a registry with the Go runtime, process and build metrics.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "kivo_build_info", Help: "Always 1; the label is the version.", ConstLabels: prometheus.Labels{"version": version.Get()},
	}).Set(1)
	return registry
}

// NewHandler serves /metrics, /healthz, /readyz and /debug/pprof/. /readyz fails while checkReady returns an error.
func NewHandler(gatherer prometheus.Gatherer, checkReady func(context.Context) error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}))
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), readinessTimeout)
		defer cancel()
		if err := checkReady(ctx); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	mux.Handle("/debug/pprof/", requireLoopback(pprof.Index))
	mux.Handle("/debug/pprof/profile", requireLoopback(pprof.Profile))
	mux.Handle("/debug/pprof/symbol", requireLoopback(pprof.Symbol))
	mux.Handle("/debug/pprof/trace", requireLoopback(pprof.Trace))
	return mux
}

// requireLoopback refuses other hosts, because a profile shows the internals of the process and slows it down.
func requireLoopback(handle http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if peer, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !peer.Addr().IsLoopback() {
			http.Error(response, "profiles are served only to loopback addresses", http.StatusForbidden)
			return
		}
		handle(response, request)
	}
}

// Serve serves NewHandler on address in the background, until stop is called. An empty address serves nothing.
func Serve(address string, gatherer prometheus.Gatherer, checkReady func(context.Context) error) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("serve metrics: %w", err)
	}
	server := &http.Server{
		Handler: NewHandler(gatherer, checkReady), ReadHeaderTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("metrics server failed", "address", address, "error", err)
		}
	}()
	return func() { server.Close() }, nil
}
