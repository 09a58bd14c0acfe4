"""Trigger: the loop of docs/guide/watching.md, "Continuing after a restart", is stopped by SIGTERM while it handles a backlog, and is started again.
Then `process` fails once, and the loop is started again. The script runs the block of the manual as written. It needs jq.
Expected: each of the files has a processed event, or a gap is processed. With --control the loop is stopped only while it is idle, and nothing fails.
"""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

from devcluster import KIVO, DevCluster, PromiseBroken, run_script
from polling import poll_until, wait_until

FILE_COUNT = 40


def check(is_control: bool) -> None:
    recipe = next(block for block in re.findall(r"```sh\n(.*?)```", Path("docs/guide/watching.md").read_text(), re.S) if "--since" in block)
    with DevCluster("--shards", "4") as cluster:
        spool, cursor, log = cluster.east / "spool", cluster.scratch / "cursor", cluster.scratch / "processed"
        spool.mkdir()
        log.touch()
        failure = "" if is_control else '[[ $1 == *job-9\\"* && ! -e failed ]] && touch failed && return 1; '
        script = f'process() {{ {failure}printf "%s\\n" "$1" >>processed; }}\n' + recipe.replace("/mnt/kivo/spool/new", str(spool))
        environment = os.environ | {"PATH": f"{Path(KIVO).parent}:{os.environ['PATH']}"}

        def start_loop() -> subprocess.Popen[bytes]:
            return subprocess.Popen(["bash", "-c", script], cwd=cluster.scratch, env=environment, start_new_session=True)

        def stop_loop(loop: subprocess.Popen[bytes]) -> None:
            os.killpg(loop.pid, signal.SIGTERM)  # The group exists until the wait.
            loop.wait()

        def list_missing_names() -> list[str]:
            events = [json.loads(line) for line in log.read_text().splitlines()]
            if any(event["event"] == "gap" for event in events):
                return []
            return sorted(set(os.listdir(spool)) - {event.get("name") for event in events})

        loop = start_loop()
        wait_until(lambda: cursor.exists() and cursor.read_text(), "the loop has saved its first cursor")
        stop_loop(loop)
        for index in range(FILE_COUNT):
            os.symlink("payload", cluster.west / f"spool/job-{index}")
        loop = start_loop()
        wait_until(lambda: log.read_text().count("job-") >= (FILE_COUNT if is_control else 5), "the loop handles the backlog", interval=0.001)
        stop_loop(loop)
        if not is_control:
            loop = start_loop()
            poll_until((cluster.scratch / "failed").exists, timeout=30)
            poll_until(lambda: f"job-{FILE_COUNT - 1}" in log.read_text(), timeout=2)
            stop_loop(loop)
        loop = start_loop()
        poll_until(lambda: not list_missing_names(), timeout=30)
        stop_loop(loop)
        if missing := list_missing_names():
            raise PromiseBroken(f"an event for each of {FILE_COUNT} files, or a gap", f"none for {len(missing)}, such as {missing[0]}, and no gap")


run_script(check)
