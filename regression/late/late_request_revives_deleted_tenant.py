"""Trigger: east is 300 ms from the other regions. Its node starts to send 6 s late just as a Go API client in east creates a tenant,
which succeeds through another node. A client in west then deletes that tenant.
Expected: the tenant stays deleted, and its certificates are void for good.
Actual: the hedged copy of the creation arrives. The tenant is active again under its old ID, which is what its certificates name.
With --control there is no delay.
"""

import subprocess
import time

from devcluster import DevCluster, PromiseBroken, build_go_program, run_script

# The delay must start while the node waits for the list of sessions, which takes one round trip.
ATTEMPT_COUNT = 3

PROGRAM_SOURCE = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/kivane/kivo/client"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	east := requireValue(client.Connect(ctx, client.Options{ConfigPath: os.Args[1], Region: "east"}))
	west := requireValue(client.Connect(ctx, client.Options{ConfigPath: os.Args[1], Region: "west"}))
	for range 3 { // This opens the connections, and leases the path.
		requireValue(east.ListTenants(ctx))
		requireValue(east.Resolve(ctx, "/blog"))
	}
	fmt.Println("ready")
	created := requireValue(east.CreateTenant(ctx, "blog", "/blog", client.Quota{}))
	if err := west.DeleteTenant(ctx, created); err != nil {
		log.Fatal(err)
	}
	time.Sleep(9 * time.Second) // The delayed messages arrive.
	for _, tenant := range requireValue(west.ListTenants(ctx)) {
		fmt.Printf("tenant %q in state %s with ID %x; the deleted one had ID %x", tenant.Name, tenant.State, tenant.ID, created.ID)
	}
	_, _ = east.Close(ctx), west.Close(ctx)
}
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=300ms,west-europe=40ms,east-europe=320ms") as cluster:
        arguments = [build_go_program(cluster, PROGRAM_SOURCE), cluster.directory / "admin.yaml"]
        (cluster.west / "blog").mkdir()
        for _ in range(ATTEMPT_COUNT):
            cluster.run_kivo("status", "--wait-healthy", "60s")
            time.sleep(8)  # The hub leads the logs.
            program = subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True)
            assert program.stdout
            program.stdout.readline()
            if not is_control:
                cluster.inject_fault("delay", "east-node-0>*", "6s")
            tenants, _ = program.communicate(timeout=90)
            cluster.inject_fault("heal", "all")
            if program.returncode != 0:
                raise RuntimeError(f"the program exited with status {program.returncode}")
            if tenants:
                raise PromiseBroken("no tenant", tenants)


run_script(check)
