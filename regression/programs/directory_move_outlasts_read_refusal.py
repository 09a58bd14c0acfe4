"""Trigger: a job fills a staging directory, and writes its last file by a shell redirection, during which europe's daemon is killed.
The shell ignores the failed close. The job at once publishes the directory with shutil.move, on the same mount. The rename is refused,
so Python copies the tree, and reaches the incomplete file after more than 20 s.
Expected: the move fails, or publishes complete files. The refusal to read the file has ended by then, so the mount must refuse its copy.
With --control the tree has 3 other files, so the copy reaches the incomplete one within 20 s.
"""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT, CONTROL_FILE_COUNT = 100, 3
CONTENT = "first line\nsecond line\n"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        staging, release = cluster.europe / "staging", cluster.europe / "release"
        staging.mkdir()
        paths = [staging / f"asset{index}" for index in range(CONTROL_FILE_COUNT if is_control else FILE_COUNT)]
        list(ThreadPoolExecutor(8).map(lambda path: path.write_text("asset"), paths))
        producer = f"import os; os.write(1, b'first line\\n'); os.write(1, b'second line\\n'); os.kill({cluster.get_daemon_pid('europe-0')}, 9)"
        subprocess.run(["sh", "-c", 'exec python3 -c "$0" > "$1"', producer, staging / "manifest"], check=True)
        start_time = time.monotonic()
        try:
            shutil.move(staging, release)
        except OSError as error:
            print(f"the move failed after {time.monotonic() - start_time:.0f} s: {error!r:.150}")
            return
        print(f"the move succeeded after {time.monotonic() - start_time:.0f} s; staging exists: {staging.exists()}")
        if (content := (cluster.east / "release/manifest").read_text()) != CONTENT:
            raise PromiseBroken(f"an error or {CONTENT!r}", repr(content))


run_script(check)
