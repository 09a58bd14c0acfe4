"""On a nearly full volume, File.Write of the Go API reports 0 bytes and ENOSPC although it has committed the first 4 MiB.

Trigger: append 12 MiB in one call while about 6 MiB are free. Free space, append the unwritten remainder, and close.
Expected: the file holds the data once. Actual: Close succeeds, and the first 4 MiB are in the file twice.
"""

import json
import os

from devcluster import DevCluster, PromiseBroken, build_go_program, run_script

PROGRAM_SOURCE = """
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	maxWriteSize, err := strconv.Atoi(os.Args[2])
	checkError(err)
	volume, err := client.Connect(ctx, client.Options{ConfigPath: os.Args[1]})
	checkError(err)
	time.Sleep(11 * time.Second) // The client's view of the free space is up to 10 s old.
	file, err := volume.OpenFile(ctx, "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	checkError(err)
	const dataSize = 12 << 20
	refusalCount := 0
	for remaining := make([]byte, dataSize); len(remaining) > 0; {
		count, err := file.Write(remaining[:min(len(remaining), maxWriteSize)])
		remaining = remaining[count:]
		if errors.Is(err, syscall.ENOSPC) && refusalCount == 0 {
			refusalCount++
			err = volume.Remove(ctx, "filler")
			time.Sleep(30 * time.Second)
		}
		checkError(err)
	}
	checkError(file.Close())
	checkError(volume.Close(ctx))
	fmt.Printf(`{"written_size": %d, "refusal_count": %d}`, dataSize, refusalCount)
}
"""


def get_free_size(mount):
    usage = os.statvfs(mount)
    return usage.f_bavail * usage.f_frsize


def check(is_control):
    """The control writes at most 4 MiB per call."""
    with DevCluster("--shards", "4", "--capacity", "256MiB") as cluster:
        program = build_go_program(cluster, PROGRAM_SOURCE)
        (cluster.east / "filler").write_bytes(os.urandom(get_free_size(cluster.east) - (6 << 20)))
        max_write_size = 4 << 20 if is_control else 12 << 20
        result = json.loads(cluster.run_command(program, cluster.directory / "clients/east/client.yaml", str(max_write_size)).stdout)
        file_size = (cluster.west / "log").stat().st_size
    print(result)
    if file_size != result["written_size"]:
        raise PromiseBroken(f"the {result['written_size']} bytes that Write reported", f"{file_size} bytes")


run_script(check)
