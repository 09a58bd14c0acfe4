"""Trigger: with no fault, 32 workers of one Go client create job directories and rename them into done/, in another shard.
Expected: utimes, rmdir (ENOTEMPTY) and a move of done/, each on an idle mount, return within 30 s.
Actual: they wait until the workers stop, because the overlapping shared locks of intents starve an exclusive claim.
With --control the jobs come from a directory in the shard of done/, so the same renames need no intents.
"""

import errno
import os
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

LOAD_SECONDS = 60
LIMIT_SECONDS = 30
SHARD_SHIFT = 56

WORKER_SOURCE = """
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/kivane/kivo/client"
)

func main() {
	ctx := context.Background()
	volume, err := client.Connect(ctx, client.Options{ConfigPath: os.Args[1]})
	if err != nil {
		log.Fatal(err)
	}
	for worker, queue := range os.Args[2:] {
		go func() {
			for job := 0; ; job++ {
				time.Sleep(rand.N(20 * time.Millisecond))
				if err := volume.Mkdir(ctx, queue+"/job", 0o755); err != nil {
					return
				}
				// This fails once done/ has moved.
				if err := volume.Rename(ctx, queue+"/job", fmt.Sprintf("spool/done/job-%d-%d", worker, job)); err != nil {
					return
				}
			}
		}()
	}
	time.Sleep(time.Hour)
}
"""


def build_worker(cluster: DevCluster) -> Path:
    module = cluster.scratch / "worker"
    module.mkdir()
    checkout = Path.cwd()
    requirements = (checkout / "go.mod").read_text().replace("module github.com/kivane/kivo", "module worker", 1)
    (module / "go.mod").write_text(
        f"{requirements}\nrequire github.com/kivane/kivo v0.0.0\nreplace github.com/kivane/kivo => {checkout}\n"
    )
    shutil.copy(checkout / "go.sum", module)
    (module / "main.go").write_text(WORKER_SOURCE)
    cluster.run_command("go", "build", "-C", module, "-mod=mod", "-o", "worker", ".", timeout=180)
    return module / "worker"


def get_shard(path: Path) -> int:
    return path.stat().st_ino >> SHARD_SHIFT


def make_queues(spool: Path, is_acceptable_shard: Callable[[int], bool]) -> list[str]:
    """Numeric names are spread over the shards, so this creates them until 32 have an acceptable shard."""
    queues = []
    for number in range(100, 1000):
        (spool / str(number)).mkdir()
        if is_acceptable_shard(get_shard(spool / str(number))):
            for index in range(8):
                (spool / str(number) / f"queue-{index}").mkdir()
                queues.append(f"spool/{number}/queue-{index}")
        if len(queues) == 32:
            return queues
    raise RuntimeError("too few subdirectories have an acceptable shard")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        executable = build_worker(cluster)
        spool = cluster.east / "spool"
        spool.mkdir()
        (spool / "README").write_bytes(b"")
        (spool / "archive").mkdir()
        (spool / "done").mkdir()
        done_shard = get_shard(spool / "done")
        if is_control:
            queues = [f"spool/group-{group}/queue-{index}" for group in range(4) for index in range(8)]
            for queue in queues:
                (cluster.east / queue).mkdir(parents=True)
        else:
            queues = make_queues(spool, lambda shard: shard != done_shard)

        durations: dict[str, float] = {}

        def time_call(name: str, call: Callable[[], None]) -> None:
            start_time = time.monotonic()
            try:
                call()
            except OSError as error:
                if error.errno not in (errno.ENOTEMPTY, errno.ENOENT):
                    raise
            durations[name] = time.monotonic() - start_time

        calls = {
            "utimes": lambda: os.utime(cluster.east / "spool/done"),
            "rmdir": lambda: os.rmdir(cluster.west / "spool/done"),
            "rename": lambda: os.rename(cluster.europe / "spool/done", cluster.europe / "spool/archive/done"),
        }
        callers = [threading.Thread(target=time_call, args=item, daemon=True) for item in calls.items()]
        workers = subprocess.Popen([executable, cluster.directory / "clients/europe/client.yaml", *queues])
        try:
            time.sleep(5)
            for caller in callers:
                caller.start()
            deadline = time.monotonic() + LOAD_SECONDS
            for caller in callers:
                caller.join(max(0, deadline - time.monotonic()))
        finally:
            workers.kill()
        for caller in callers:
            caller.join(20)
        results = ", ".join(f"{name} after {durations.get(name, float('inf')):.1f} s" for name in calls)
        print(f"{len(os.listdir(spool / 'archive/done'))} jobs; {results}")
        if any(durations.get(name, float("inf")) > LIMIT_SECONDS for name in calls):
            raise PromiseBroken(
                f"each call to return within {LIMIT_SECONDS} s", f"{results}; the workers stopped at {LOAD_SECONDS} s"
            )


run_script(check)
