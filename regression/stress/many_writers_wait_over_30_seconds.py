"""A long queue for the write lease of one file must not take one turn of commits per writer.

Trigger: 600 clients of the Go API, a third in each region, each write once to one file at offset 0. No fault.
Expected: no write waits 30 s.
The control appends instead, which needs no exclusive lease. With --pinned, each writer pins the lease during its write.
With --truncated it truncates the file first. With --renamed it renames a file of its own directory onto that name instead.
"""

import sys

from devcluster import DevCluster, PromiseBroken, build_go_program, run_script

TIMEOUT = 30
PROGRAM_SOURCE = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	const clientCount, connectorCount = 600, 12
	flags := os.O_WRONLY | os.O_CREATE
	if os.Args[2] == "append" {
		flags |= os.O_APPEND
	}
	files, durations := make([]*client.File, clientCount), make([]time.Duration, clientCount)
	volumes := make([]*client.Client, clientCount)
	var workers sync.WaitGroup
	for firstIndex := range connectorCount {
		workers.Go(func() {
			for index := firstIndex; index < clientCount; index += connectorCount {
				region := []string{"east", "west", "europe"}[index%3]
				volume, err := client.Connect(context.Background(), client.Options{ConfigPath: os.Args[1] + "/" + region + "/client.yaml"})
				requireSuccess(err)
				volumes[index] = volume
				files[index], err = volume.OpenFile(context.Background(), "file", flags, 0o644)
				requireSuccess(err)
				if os.Args[2] == "renamed" {
					requireSuccess(volume.Mkdir(context.Background(), fmt.Sprint(index), 0o755))
					requireSuccess(volume.WriteFile(context.Background(), fmt.Sprint(index, "/file"), []byte("record"), 0o644))
				}
			}
		})
	}
	workers.Wait()
	for index, file := range files {
		workers.Go(func() {
			start := time.Now()
			if os.Args[2] == "renamed" {
				requireSuccess(volumes[index].Rename(context.Background(), fmt.Sprint(index, "/file"), "file"))
				durations[index] = time.Since(start)
				return
			}
			if os.Args[2] == "truncated" {
				requireSuccess(file.Truncate(0))
			}
			releasePin := func() {}
			if os.Args[2] == "pinned" {
				hold, err := volumes[index].Inodes().HoldWriteLease(context.Background(), file.Handle().Inode())
				requireSuccess(err)
				releasePin = hold.Release
			}
			_, err := file.Write([]byte("record"))
			releasePin()
			durations[index] = time.Since(start)
			requireSuccess(err)
			requireSuccess(file.Close())
		})
	}
	workers.Wait()
	fmt.Println(slices.Max(durations).Seconds())
}
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        program = build_go_program(cluster, PROGRAM_SOURCE)
        mode = "append" if is_control else next((name for name in ("pinned", "truncated", "renamed") if f"--{name}" in sys.argv), "overwrite")
        duration = float(cluster.run_command(program, cluster.directory / "clients", mode, timeout=240).stdout)
        print(f"the longest write took {duration:.1f} s")
        if duration > TIMEOUT:
            raise PromiseBroken(f"each write within {TIMEOUT} s", f"one of {duration:.1f} s")


run_script(check)
