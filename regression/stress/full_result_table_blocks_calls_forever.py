"""Trigger: a mount is killed while it locks a file, so another client's next SetXattr of that file waits about 10 s.
Meanwhile that client's pool of workers makes over 65,536 changes of other files in the same shard (maxResultCount).
Promise: no call starves or waits over 30 s; a client waits through a failure and then goes on.
Expected: the pool continues once the delayed call has returned.
The control unmounts the first mount instead. The host must reach about 7,000 changes per second, or the outcome is ERROR.
With --large-pool the blocked operations fill the replica's 8,192 requests (maxRequestCount).
"""

import contextlib
import fcntl
import json
import os
import subprocess
import sys
import threading
import time

from devcluster import DevCluster, PromiseBroken, build_go_program, run_script
from extra_mount import ExtraMount
from polling import wait_until

RESULT_LIMIT = 65_536
WORKER_COUNT, LARGE_WORKER_COUNT = 1_500, 8_600
SOURCE = """package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/client"
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	workerCount, err := strconv.ParseInt(os.Args[2], 10, 64)
	requireSuccess(err)
	volume, err := client.Connect(ctx, client.Options{ConfigPath: os.Args[1]})
	requireSuccess(err)
	var callCount atomic.Int64
	created, started := make(chan struct{}), make(chan struct{})
	for index := range workerCount {
		go func() {
			path := fmt.Sprint("/site/file", index)
			requireSuccess(volume.WriteFile(ctx, path, nil, 0o600))
			file, err := volume.Resolve(ctx, path)
			requireSuccess(err)
			created <- struct{}{}
			<-started
			for {
				requireSuccess(volume.Inodes().SetXattr(ctx, file.Inode, "user.state", nil, 0))
				callCount.Add(1)
			}
		}()
	}
	for range workerCount {
		<-created
	}
	locked, err := volume.Resolve(ctx, "/site/locks/lock")
	requireSuccess(err)
	fmt.Println("ready")
	_, _ = fmt.Scanln()
	close(started)
	startTime := time.Now()
	requireSuccess(volume.Inodes().SetXattr(ctx, locked.Inode, "user.state", nil, 0))
	result := map[string]float64{"delay_seconds": time.Since(startTime).Seconds(), "calls_during_delay": float64(callCount.Load())}
	countCalls := func(timeout time.Duration) float64 {
		startCount := callCount.Load()
		for deadline := time.Now().Add(timeout); callCount.Load() < startCount+2*workerCount && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond)
		}
		return float64(callCount.Load() - startCount)
	}
	time.Sleep(3 * time.Second)
	result["calls_after_delay"] = countCalls(40 * time.Second)
	go func() { requireSuccess(volume.Mkdir(ctx, "/site/other", 0o755)) }()
	result["calls_after_further_change"] = countCalls(20 * time.Second)
	requireSuccess(json.NewEncoder(os.Stdout).Encode(result))
}
"""


def cycle_lock(descriptor: int, is_stopped: threading.Event) -> None:
    with contextlib.suppress(OSError):
        while not is_stopped.wait(0.01):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            fcntl.flock(descriptor, fcntl.LOCK_UN)


def check(is_control: bool) -> None:
    worker_count = LARGE_WORKER_COUNT if "--large-pool" in sys.argv else WORKER_COUNT
    with DevCluster("--shards", "1", "--direct-in-region", "--rtt", "east-west=2ms,east-europe=4ms,west-europe=5ms") as cluster:
        (cluster.east / "site/locks").mkdir(parents=True)
        (cluster.east / "site/locks/lock").touch()
        arguments = [build_go_program(cluster, SOURCE), cluster.directory / "clients/east/client.yaml", str(worker_count)]
        program = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            with ExtraMount(cluster) as mount:  # Its exit kills both processes.
                descriptor, is_stopped = os.open(mount.path / "site/locks/lock", os.O_RDONLY), threading.Event()
                for _ in range(2):  # The first lock delegates the directory, and is logged for 1 s. Later ones are local grants.
                    fcntl.flock(descriptor, fcntl.LOCK_EX)
                    fcntl.flock(descriptor, fcntl.LOCK_UN)
                    time.sleep(2)
                threading.Thread(target=cycle_lock, args=(descriptor, is_stopped), daemon=True).start()
                wait_until(lambda: "write-lease" in cluster.run_kivo("locks").stdout, "the lock is a local grant", timeout=20)
                if is_control:
                    is_stopped.set()
                    mount.process.terminate()
                    mount.process.wait(30)
            result = json.loads(program.communicate("\n", timeout=100)[0])
        finally:
            program.kill()
        print(result)
        cluster.run_kivo("status", "--wait-healthy", "20s")
        if result["calls_after_delay"] == 0:
            raise PromiseBroken("every SetXattr to return within 30 s", "none in the 43 s after the delayed call")
        if not is_control and result["calls_during_delay"] < RESULT_LIMIT * 0.95:
            raise RuntimeError(f"the host made fewer than {RESULT_LIMIT} changes during the delayed call")


run_script(check)
