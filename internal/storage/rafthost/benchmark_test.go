package rafthost

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const (
	benchmarkShardCount = 16
	benchmarkEntrySize  = 300
)

// benchmarkRun is the state that the machines of one benchmark share.
type benchmarkRun struct {
	start  time.Time
	groups [europe + 1][benchmarkShardCount]atomic.Pointer[raftgroup.Group]
	// appliedCount counts the entries that have been applied at their proposer.
	appliedCount atomic.Int64

	mu        sync.Mutex
	latencies [europe + 1]*hdrhistogram.Histogram
}

// benchmarkMachine stores each entry under a random key. An entry starts with its proposer and due time.
type benchmarkMachine struct {
	run  *benchmarkRun
	node volume.NodeID
}

func (benchmarkMachine) Restore(kv.Reader, uint64)   {}
func (benchmarkMachine) Suspend()                    {}
func (benchmarkMachine) OnRoleChange(raftgroup.Role) {}
func (benchmarkMachine) Close()                      {}

func (machine benchmarkMachine) Apply(entries []raftgroup.Entry, batch raftgroup.Batch) {
	for _, entry := range entries {
		if len(entry.Data) > 0 {
			batch.Set(entry.Data[9:25], entry.Data[25:125])
		}
	}
	batch.Commit()
	for _, entry := range entries {
		if run := machine.run; len(entry.Data) > 0 && volume.NodeID(entry.Data[0]) == machine.node {
			latency := time.Since(run.start) - time.Duration(binary.BigEndian.Uint64(entry.Data[1:]))
			run.mu.Lock()
			_ = run.latencies[machine.node].RecordValue(min(latency, time.Minute).Microseconds())
			run.mu.Unlock()
			run.appliedCount.Add(1)
		}
	}
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkReplication offers entries from all regions at a fixed rate for
// -benchtime entries, and times each from when it was due until its proposer
// applies it. It uses real disks and real time, but no sockets or TLS.
func BenchmarkReplication(b *testing.B) {
	for _, rate := range []int{300, 30000} {
		for _, isEarlyCommit := range []bool{true, false} {
			b.Run(fmt.Sprintf("rate=%d/early_commit=%t", rate, isEarlyCommit), func(b *testing.B) {
				runReplicationBenchmark(b, rate, isEarlyCommit, false)
			})
		}
	}
}

// BenchmarkCatchUp cuts europe off for the first half of the run, and times east and west while it catches up.
func BenchmarkCatchUp(b *testing.B) { runReplicationBenchmark(b, 30000, true, true) }

func runReplicationBenchmark(b *testing.B, rate int, isEarlyCommit, hasOutage bool) {
	run, directory := &benchmarkRun{}, b.TempDir()
	cluster := newTestCluster(b, clusterOptions{
		shardCount: benchmarkShardCount,
		configure: func(config *Config) {
			config.FileSystem, config.Directory = vfs.Default, filepath.Join(directory, fmt.Sprint(config.Node))
			config.Limits, config.isEarlyCommitDisabled = Limits{}, !isEarlyCommit
			run.latencies[config.Node] = hdrhistogram.New(1, time.Minute.Microseconds(), 3)
		},
		newMachine: func(boot *testBoot, group raftgroup.Group) raftgroup.StateMachine {
			if group.ID() != raftgroup.ControlGroup {
				run.groups[boot.node][group.ID()].Store(&group)
			}
			return benchmarkMachine{run, boot.node}
		},
	})
	cluster.startAll()
	cluster.waitUntilHealthy()

	source, data := rand.NewChaCha8([32]byte{}), make([]byte, benchmarkEntrySize)
	random := rand.New(source)
	startCPUTime, dueTime := getProcessCPUTime(b), time.Duration(0)
	run.start = time.Now()
	b.ResetTimer()
	proposerCount := volume.RegionCount
	if hasOutage {
		cluster.isolate(europe)
		proposerCount--
	}
	for count := range b.N {
		if count == b.N/2 {
			cluster.heal()
		}
		dueTime += time.Duration(random.ExpFloat64() * float64(time.Second) / float64(rate))
		time.Sleep(dueTime - time.Since(run.start))
		_, _ = source.Read(data)
		data[0] = byte(1 + random.IntN(proposerCount))
		binary.BigEndian.PutUint64(data[1:], uint64(dueTime))
		require.NoError(b, (*run.groups[data[0]][random.IntN(benchmarkShardCount)].Load()).Propose(data))
	}
	cluster.waitUntil("every entry is applied", func() bool { return run.appliedCount.Load() == int64(b.N) })
	b.StopTimer()
	b.ReportMetric(float64(cluster.getStatus(east, 0).Followers[1].Lag), "europe-lag-entries")

	b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/entry")
	envelopeCount := 0.0
	for node, region := range map[volume.NodeID]string{east: "east", west: "west", europe: "europe"} {
		envelopeCount += testutil.ToFloat64(cluster.getHost(node).metrics.sentEnvelopes)
		if run.latencies[node].TotalCount() == 0 {
			continue
		}
		b.ReportMetric(float64(run.latencies[node].ValueAtQuantile(50))/1000, region+"-p50-ms")
		b.ReportMetric(float64(run.latencies[node].ValueAtQuantile(99))/1000, region+"-p99-ms")
		b.ReportMetric(float64(run.latencies[node].Max())/1000, region+"-max-ms")
	}
	b.ReportMetric(envelopeCount/float64(b.N), "envelopes/entry")
}
