"""While the hub's administrator changes quotas, an administrator in europe cannot create or delete a tenant.

Trigger: WORKER_COUNT goroutines of one Go client in east set the quotas of their own tenants, one call after another, as a bulk update does.
A client in europe creates and deletes another tenant. The control has no workers.
Expected: europe's calls succeed.
"""

import os

from devcluster import DevCluster, PromiseBroken, build_go_program, run_script

WORKER_COUNT = os.environ.get("WORKER_COUNT", "32")

SOURCE = """package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/client"
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	east, err := client.Connect(ctx, client.Options{ConfigPath: os.Args[1], Region: "east"})
	requireNoError(err)
	europe, err := client.Connect(ctx, client.Options{ConfigPath: os.Args[3], Region: "europe"})
	requireNoError(err)
	workerCount, _ := strconv.Atoi(os.Args[2])
	var changeCount atomic.Uint64
	var creations sync.WaitGroup
	for worker := range workerCount {
		creations.Add(1)
		go func() {
			name := fmt.Sprintf("site-%d", worker)
			requireNoError(east.Mkdir(ctx, name, 0o755))
			tenant, err := east.CreateTenant(ctx, name, name, client.Quota{Size: 1 << 30})
			requireNoError(err)
			creations.Done()
			for {
				_, _ = east.SetQuota(ctx, tenant, client.Quota{Size: 1<<30 + changeCount.Add(1)<<20})
			}
		}()
	}
	creations.Wait()
	requireNoError(europe.Mkdir(ctx, "remote", 0o755))
	startTime, startCount := time.Now(), changeCount.Load()
	tenant, err := europe.CreateTenant(ctx, "remote", "remote", client.Quota{})
	if err == nil {
		err = europe.DeleteTenant(ctx, tenant)
	}
	seconds := time.Since(startTime).Seconds()
	fmt.Printf("%.1f s beside %.0f changes/s, error: %v\\n", seconds, float64(changeCount.Load()-startCount)/seconds, err)
}
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        program = build_go_program(cluster, SOURCE)
        # admin.yaml has no proxy, and so reaches every region without delay.
        east_path, europe_path = cluster.directory / "admin.yaml", cluster.directory / "admin-europe.yaml"
        lines = (cluster.directory / "clients/europe/client.yaml").read_text().splitlines()
        europe_path.write_text(east_path.read_text() + next(line for line in lines if line.startswith("proxy:")) + "\n")
        summary = cluster.run_command(program, east_path, "0" if is_control else WORKER_COUNT, europe_path).stdout.strip()
        print(summary)
        if not summary.endswith("<nil>"):
            raise PromiseBroken("a created and deleted tenant", summary)


run_script(check)
