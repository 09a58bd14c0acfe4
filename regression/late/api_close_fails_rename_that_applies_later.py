"""Trigger: a Go API client's Rename is delayed by 6 s in the network, and another goroutine calls Client.Close. After both calls
have returned, east saves a newer version.
Expected: the newer version stays.
Actual: Close gives up on the cluster after 1 s and fails the Rename with EIO. The rename then replaces the saved file.
With --control the program cancels the context of the Rename instead, which then waits for its outcome.
"""

import subprocess
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, build_go_program, run_script
from saves import CREATE_FLAGS, save_file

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

func main() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	volume, err := client.Connect(ctx, client.Options{ConfigPath: os.Args[1]})
	if err != nil {
		log.Fatal(err)
	}
	for _, name := range []string{"state", "state.tmp"} {
		if _, err := volume.Resolve(ctx, name); err != nil {
			log.Fatal(err)
		}
	}
	time.Sleep(time.Second)
	fmt.Println("ready")
	var command string
	if _, err := fmt.Scanln(&command); err != nil {
		log.Fatal(err)
	}
	result := make(chan error)
	go func() { result <- volume.Rename(ctx, "state.tmp", "state") }()
	time.Sleep(300 * time.Millisecond)
	if command == "close" {
		_ = volume.Close(ctx)
	} else {
		cancel()
	}
	fmt.Println(<-result)
}
"""


def find_mount_config(cluster: DevCluster, mount_name: str) -> str:
    """Returns the configuration of a mount, whose addresses are those of the proxies that faults of that mount apply to."""
    arguments = Path(f"/proc/{cluster.get_daemon_pid(mount_name)}/cmdline").read_text().replace("=", "\0").split("\0")
    return arguments[arguments.index("--config") + 1]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "state").write_text("original")
        (cluster.east / "state.tmp").write_text("older")
        arguments = [build_go_program(cluster, PROGRAM_SOURCE), find_mount_config(cluster, "west-0")]
        time.sleep(3.5)  # The write leases end.
        program = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert program.stdout
        program.stdout.readline()
        cluster.inject_fault("delay", "west-0>*", "6s")
        start_time = time.monotonic()
        result, _ = program.communicate("cancel\n" if is_control else "close\n", timeout=60)
        print(f"+{time.monotonic() - start_time:.1f} s: {result.strip()}")
        save_file(cluster.east / "state", b"newer", CREATE_FLAGS)
        time.sleep(7)  # The delayed request arrives.
        cluster.inject_fault("heal", "all")
        if (content := (cluster.europe / "state").read_text()) != "newer":
            raise PromiseBroken("'newer', whose fsync and close succeeded", repr(content))


run_script(check)
