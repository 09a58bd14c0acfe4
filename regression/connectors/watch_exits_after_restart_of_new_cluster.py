"""`kivo watch` continues through an outage.

Trigger: all nodes of a new cluster are killed and started again, while 18 watchers run on six directories.
Each has a file from another shard to report. It is a race, so up to eight clusters are tried.
Expected: every watcher keeps running, and prints the event of a later create (docs/guide/watching.md).
--control: no node is killed.
"""

import signal
import subprocess

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import poll_until, wait_until

DIRECTORY_COUNT, RESTART_COUNT, REGIONS = 6, 2, ("east", "west", "europe")


def check_cluster(is_control: bool) -> None:
    with DevCluster("--shards", "16") as cluster:
        watchers = {}
        try:
            for index in range(DIRECTORY_COUNT):
                (cluster.east / f"directory{index}").mkdir()
                for region in REGIONS:
                    output = cluster.scratch / f"watcher-{region}-{index}"
                    command = [KIVO, "watch", f"/directory{index}", "--json", "--config", cluster.directory / f"clients/{region}/client.yaml"]
                    with output.open("w") as file:
                        watchers[output] = subprocess.Popen(command, stdout=file, stderr=file)
            wait_until(lambda: all("ready" in output.read_text() for output in watchers), "all watchers are ready")
            for restart in range(RESTART_COUNT):
                cluster.run_command("sh", "-c", f"for d in {cluster.east}/directory*; do for i in $(seq 20); do (echo x > $d/file{restart}-$i) & done; done; wait")
                # A file from another shard makes the watchers of its directory join that shard.
                for index in range(DIRECTORY_COUNT):
                    (cluster.east / f"source{restart}-{index}").mkdir()
                    (cluster.east / f"source{restart}-{index}/file").touch()
                for process in watchers.values():
                    process.send_signal(signal.SIGSTOP)
                for index in range(DIRECTORY_COUNT):
                    (cluster.east / f"source{restart}-{index}/file").rename(cluster.east / f"directory{index}/moved{restart}")
                if not is_control:
                    cluster.inject_fault("kill", "all")
                for process in watchers.values():
                    process.send_signal(signal.SIGCONT)
                if not is_control:
                    cluster.inject_fault("start", "all")
                for index in range(DIRECTORY_COUNT):
                    (cluster.east / f"directory{index}/marker{restart}").mkdir()
                poll_until(lambda: all(process.poll() is not None or f"marker{restart}" in output.read_text() for output, process in watchers.items()), timeout=30)
                if exited := [output.read_text().splitlines()[-1] for output, process in watchers.items() if process.poll() is not None]:
                    raise PromiseBroken("no watcher to exit", f"{len(exited)} exits after restart {restart}, such as: {exited[0]}")
                if not all(f"marker{restart}" in output.read_text() for output in watchers):
                    raise PromiseBroken("an event from every watcher", "none within 30 s")
        finally:
            for process in watchers.values():
                process.kill()


def check(is_control: bool) -> None:
    for _ in range(1 if is_control else 8):
        check_cluster(is_control)


run_script(check)
