"""`kivo quota list` and `kivo backup create` fail on an idle cluster, because each tenant's path takes a scan of its parent.

Trigger: 1,000 tenants share a directory with 40,000 files. A scan for each reads as many entries as with 9,000 tenants alone.
Promise (docs/operations/tenants.md): a volume holds 10,000 tenants.
Expected: the listing, which a backup also needs, has every tenant with its path.
With --control the files are in another directory.
"""

import json

from devcluster import DevCluster, PromiseBroken, build_go_program, run_script

TENANT_COUNT = 1000
FILE_COUNT = 40_000

SOURCE = """package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"

	"github.com/kivane/kivo/client"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	volume, err := client.Connect(ctx, client.Options{ConfigPath: os.Args[1], Region: "east"})
	check(err)
	defer volume.Close(ctx)
	tenantCount, err := strconv.Atoi(os.Args[2])
	check(err)
	const workerCount = 50
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < tenantCount; index += workerCount {
				name := fmt.Sprintf("site-%d", index)
				check(volume.Mkdir(ctx, "/sites/"+name, 0o755))
				_, err := volume.CreateTenant(ctx, name, "/sites/"+name, client.Quota{})
				check(err)
			}
		})
	}
	workers.Wait()
}
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "sites").mkdir()
        cluster.run_command(build_go_program(cluster, SOURCE), cluster.directory / "admin.yaml", str(TENANT_COUNT), timeout=600)
        source = cluster.scratch / "files"
        source.mkdir()
        for index in range(FILE_COUNT):
            (source / f"file-{index}").touch()
        cluster.run_kivo("sync", source, "kivo:/other" if is_control else "kivo:/sites", timeout=600)
        result = cluster.run_kivo("quota", "list", "--json", check=False)
        if result.returncode:
            raise PromiseBroken("a listing", result.stderr.strip())
        paths = {row["name"]: row["path"] for row in json.loads(result.stdout)}
        if paths != {f"site-{index}": f"/sites/site-{index}" for index in range(TENANT_COUNT)}:
            raise PromiseBroken(f"{TENANT_COUNT} tenants with their paths", str(paths)[:200])


run_script(check)
