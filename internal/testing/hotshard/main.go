// Command hotshard offers the requests of the peak's busiest shard to a dev cluster with one shard, through the Go API.
// It injects one disturbance, prints a time series, and exits with status 1 unless latency recovers in time. scripts/hot-shard.sh runs it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime/debug"
	"time"
)

const (
	exitNotRecovered = 1
	// exitInvalidRun means that the run says nothing about recovery: the setup failed, or the load was not held before the disturbance.
	exitInvalidRun = 2
)

var regions = [...]string{"east", "west", "europe"}

type options struct {
	kivoPath, layoutPath                           string
	clientCount, concurrency, prefillCount         int
	load, sessionRate, uploadRate, spoolShare      float64
	disturbance, target                            string
	surgeFactor                                    float64
	warmup, baseline, disturbanceSeconds, recovery int
	interval                                       int
	latencyLimit                                   time.Duration
	serializesLikeKernel, sharesListings           bool
}

// layout is the output of "kivo dev up --json".
type layout struct {
	Directory     string            `json:"directory"`
	ClientConfigs map[string]string `json:"client_configs"`
	Nodes         []struct {
		Region      string `json:"region"`
		HTTPAddress string `json:"http_address"`
	} `json:"nodes"`
}

// faultActions maps a disturbance to the actions of "kivo dev fault" that start and end it.
var faultActions = map[string][2]string{"pause": {"pause", "resume"}, "restart": {"kill", "start"}, "partition": {"partition", "heal"}}

func parseOptions() *options {
	o := &options{}
	flag.StringVar(&o.kivoPath, "kivo", "bin/kivo", "binary that injects faults")
	flag.StringVar(&o.layoutPath, "layout", "", "file with the output of kivo dev up --json")
	flag.IntVar(&o.clientCount, "clients", 336, "clients per region")
	flag.IntVar(&o.concurrency, "concurrency", 64, "requests in progress per client; further arrivals are rejected")
	flag.IntVar(&o.prefillCount, "prefill", 0, "files in the upload directory before the load")
	flag.Float64Var(&o.load, "load", 1, "multiple of all rates")
	flag.Float64Var(&o.sessionRate, "session-rate", 660, "locked updates per second and region")
	flag.Float64Var(&o.uploadRate, "upload-rate", 440, "uploads per second and region; each is read once from another region")
	flag.Float64Var(&o.spoolShare, "spool-share", 1.0/3, "share of the clients that announce their uploads in the spool and consume it")
	flag.StringVar(&o.disturbance, "disturbance", "surge", "surge, pause, restart, partition or none")
	flag.StringVar(&o.target, "target", "west", "region of a pause, restart or partition")
	flag.Float64Var(&o.surgeFactor, "surge-factor", 2, "multiple of the rates during a surge")
	flag.IntVar(&o.warmup, "warmup", 8, "seconds in which the rates rise from 0")
	flag.IntVar(&o.baseline, "baseline", 7, "seconds at the full rates before the disturbance")
	flag.IntVar(&o.disturbanceSeconds, "disturbance-seconds", 10, "duration of the disturbance")
	flag.IntVar(&o.recovery, "recovery", 30, "seconds of load after the disturbance")
	flag.IntVar(&o.interval, "interval", 5, "seconds per row")
	flag.DurationVar(&o.latencyLimit, "latency-limit", time.Second, "p90 of each request kind and region in a second that counts as healthy")
	flag.BoolVar(&o.serializesLikeKernel, "serialize", true, "run one rename per client and one create per directory and client at a time, as Linux does on a mount")
	flag.BoolVar(&o.sharesListings, "share-listings", true, "let the consumers share a long listing of the spool, instead of listing it for each job")
	flag.Parse()
	return o
}

func (o *options) getDisturbanceStart() int { return o.warmup + o.baseline }
func (o *options) getDisturbanceEnd() int   { return o.getDisturbanceStart() + o.disturbanceSeconds }
func (o *options) getLoadEnd() int          { return o.getDisturbanceEnd() + o.recovery }

// getRateFactor returns the multiple of the peak's rates at elapsed seconds.
func (o *options) getRateFactor(elapsed float64) float64 {
	switch {
	case elapsed < float64(o.warmup):
		return o.load * max(0.1, elapsed/float64(o.warmup))
	case o.disturbance == "surge" && elapsed >= float64(o.getDisturbanceStart()) && elapsed < float64(o.getDisturbanceEnd()):
		return o.load * o.surgeFactor
	}
	return o.load
}

func exitOnError(err error, action string) {
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", action, err)
		os.Exit(exitInvalidRun)
	}
}

func injectFault(o *options, cluster *layout, start time.Time) {
	actions, isFault := faultActions[o.disturbance]
	if !isFault {
		return
	}
	for index, second := range []int{o.getDisturbanceStart(), o.getDisturbanceEnd()} {
		time.Sleep(time.Until(start.Add(time.Duration(second) * time.Second)))
		if output, err := exec.Command(o.kivoPath, "dev", "fault", actions[index], o.target, "--dir", cluster.Directory).CombinedOutput(); err != nil {
			exitOnError(fmt.Errorf("%w: %s", err, output), "kivo dev fault "+actions[index])
		}
	}
}

func main() {
	o := parseOptions()
	if _, isFault := faultActions[o.disturbance]; !isFault && o.disturbance != "surge" && o.disturbance != "none" {
		exitOnError(fmt.Errorf("unknown value %q", o.disturbance), "-disturbance")
	}
	if min(o.clientCount, o.concurrency, o.warmup, o.disturbanceSeconds, o.interval) < 1 || min(o.baseline-1, o.recovery) < minHealthySeconds || o.load <= 0 {
		exitOnError(fmt.Errorf("counts, durations and -load must be positive, and -baseline and -recovery above %d", minHealthySeconds), "check the options")
	}
	// The clients share one heap, whose collection must not delay their lease renewals.
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(8 << 30)
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
	encoded, err := os.ReadFile(o.layoutPath)
	exitOnError(err, "read -layout")
	cluster := &layout{}
	exitOnError(json.Unmarshal(encoded, cluster), "decode -layout")

	generator, err := newGenerator(context.Background(), o, cluster)
	exitOnError(err, "prepare the volume")
	generator.startLoad()
	go injectFault(o, cluster, generator.start)
	os.Exit(reportRun(o, cluster, generator))
}
