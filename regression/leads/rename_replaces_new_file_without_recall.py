"""Trigger: west has written to `source` and keeps it open. East links a saved file as `target`, and within one trip europe
renames `source` over it. No fault. With --control the rename starts after the link has returned.
Expected: EEXIST from link, or `target` has west's bytes, since a replacing rename first recalls buffered changes.
Actual: both calls succeed and `target` is empty. If west's daemon is then killed, it stays empty (promise 10).
"""

import contextlib
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT = 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor(1) as executor:
        contents = Counter()
        for index in range(ROUND_COUNT):
            saved, source, target = (f"{name}-{index}" for name in ("saved", "source", "target"))
            (cluster.east / saved).write_text("saved")
            writer = os.open(cluster.west / source, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            for path in (cluster.east / target, cluster.europe / target, cluster.europe / source):
                path.exists()
            os.write(writer, b"written")
            link_result = executor.submit(os.link, cluster.east / saved, cluster.east / target)
            if is_control:
                link_result.result()
            time.sleep(0.01)
            os.rename(cluster.europe / source, cluster.europe / target)
            if index == ROUND_COUNT - 1:
                cluster.inject_fault("kill", "west-0")
                time.sleep(5)
            content = (cluster.east / target).read_text()
            if link_result.exception() is None:
                contents[content] += 1
            with contextlib.suppress(OSError):
                os.close(writer)
        if contents.keys() - {"written"}:
            raise PromiseBroken("'written' after each replacing rename", f"{dict(contents)}, and {content!r} 5 s after the kill")


run_script(check)
