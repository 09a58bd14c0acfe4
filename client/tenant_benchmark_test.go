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

// startBenchmarkCluster returns an administrator's client of a new cluster.
func startBenchmarkCluster(b *testing.B) *client.Client {
	b.Setenv("KIVO_TEST_LOG", "error")
	cluster := testcluster.Start(b, testcluster.Options{ShardCount: volume.DefaultShardCount})
	cluster.WaitUntilHealthy()
	options := testclient.GetOptions(cluster, cluster.Admin())
	options.Region = "east"
	admin, err := client.Connect(b.Context(), options)
	require.NoError(b, err)
	return admin
}

// BenchmarkCreateTenant reports the rate at which a tree of b.N files, with 100 in each directory, is labelled. Run it with -benchtime 50000x.
func BenchmarkCreateTenant(b *testing.B) {
	if b.N == 1 {
		return // The trial run would only repeat the setup.
	}
	ctx, admin := b.Context(), startBenchmarkCluster(b)
	directoryCount := max(b.N/100, 1)
	require.NoError(b, admin.Mkdir(ctx, "site", 0o777))
	runConcurrently(b, 32, directoryCount, func(index int) error { return admin.Mkdir(ctx, fmt.Sprint("site/", index), 0o777) })
	runConcurrently(b, 256, b.N, func(index int) error {
		return admin.WriteFile(ctx, fmt.Sprint("site/", index%directoryCount, "/", index), nil, 0o666)
	})
	b.ResetTimer()
	tenant, err := admin.CreateTenant(ctx, "site", "site", client.Quota{})
	b.StopTimer()
	require.NoError(b, err)
	require.EqualValues(b, 1+directoryCount+b.N, tenant.UsedFileCount)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "files/s")
	require.NoError(b, admin.Close(ctx))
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
			ctx, admin := b.Context(), startBenchmarkCluster(b)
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
