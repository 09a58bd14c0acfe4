package client_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runConcurrently calls run with each index below count, from workerCount goroutines.
func runConcurrently(b *testing.B, workerCount, count int, run func(index int) error) {
	var workers errgroup.Group
	var nextIndex atomic.Int64
	for range workerCount {
		workers.Go(func() (err error) {
			for index := nextIndex.Add(1); index <= int64(count) && err == nil; index = nextIndex.Add(1) {
				err = run(int(index - 1))
			}
			return err
		})
	}
	require.NoError(b, workers.Wait())
}

// BenchmarkSavesInSites reports the CPU time and the allocations of three nodes and a client for a save of 10 KiB in one of 1,000
// directories. Those are plain, or tenants with both limits. Run it with -benchtime 50000x.
func BenchmarkSavesInSites(b *testing.B) {
	const siteCount, workerCount = 1000, 256
	for _, mode := range []string{"plain", "tenants"} {
		b.Run(mode, func(b *testing.B) {
			if b.N == 1 {
				return // The trial run would only repeat the setup.
			}
			b.Setenv("KIVO_TEST_LOG", "error")
			cluster := testcluster.Start(b, testcluster.Options{ShardCount: volume.DefaultShardCount})
			cluster.WaitUntilHealthy()
			options := testclient.GetOptions(cluster, cluster.Admin())
			options.Region = "east"
			ctx := b.Context()
			admin, err := client.Connect(ctx, options)
			require.NoError(b, err)
			runConcurrently(b, 32, siteCount, func(site int) error {
				name := fmt.Sprint("site-", site)
				err := admin.Mkdir(ctx, name, 0o777)
				if err == nil && mode == "tenants" {
					_, err = admin.CreateTenant(ctx, name, name, client.Quota{Size: 10 << 30, FileCount: 1 << 20})
				}
				return err
			})
			content := make([]byte, 10<<10)
			var before, after runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			startCPUTime := getProcessCPUTime(b)
			b.ResetTimer()
			runConcurrently(b, workerCount, b.N, func(index int) error {
				return admin.WriteFile(ctx, fmt.Sprint("site-", rand.N(siteCount), "/", index), content, 0o666)
			})
			b.StopTimer()
			b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/save")
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(b.N), "allocs/save")
			require.NoError(b, admin.Close(ctx))
		})
	}
}
