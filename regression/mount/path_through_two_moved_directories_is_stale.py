"""An `open` of an existing file fails with ESTALE after another mount has moved two directories of its path.

Trigger: no fault. East reads `drafts/book/title` and `uploads/chapter/text`. West moves `book` to `published`, and `chapter` into it.
After both renames have returned, east opens `published/book/chapter/text`. Meanwhile east has two spool workers: one claims
a job by a rename every 0.5 s, and the other tries to claim jobs that are gone.
Promise (docs/reference/kernel-limits.md): only a call that loses two races with other mounts' changes gets ESTALE. No change overlaps this call.
Expected: every open succeeds.
Control: `chapter` is in `book` from the start, so west moves one directory.
"""

import contextlib
import errno
import itertools
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

ROUND_COUNT = 20


def claim_jobs(mount: Path, stop: threading.Event) -> None:
    for index in itertools.takewhile(lambda _: not stop.wait(0.5), itertools.count()):
        (mount / f"new/job-{index}").touch()
        os.rename(mount / f"new/job-{index}", mount / f"cur/job-{index}")


def claim_absent_jobs(mount: Path, stop: threading.Event) -> None:
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        with contextlib.suppress(FileNotFoundError):
            os.rename(mount / f"new/absent-{index}", mount / f"cur/absent-{index}")


def read_text(path: Path) -> str:
    try:
        return path.read_text()
    except OSError as error:
        return errno.errorcode[error.errno]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        for name in ("new", "cur"):
            (cluster.east / name).mkdir()
        stop, results = threading.Event(), Counter()
        for worker in (claim_jobs, claim_absent_jobs):
            thread = threading.Thread(target=worker, args=(cluster.east, stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        time.sleep(1)
        for index in range(ROUND_COUNT):
            east, west = cluster.east / str(index), cluster.west / str(index)
            chapter = "drafts/book/chapter" if is_control else "uploads/chapter"
            for name in ("drafts/book", chapter, "published"):
                (west / name).mkdir(parents=True)
            for name in ("drafts/book/title", f"{chapter}/text"):
                (west / name).write_text("content")
                (east / name).read_text()
            os.rename(west / "drafts/book", west / "published/book")
            if not is_control:
                os.rename(west / chapter, west / "published/book/chapter")
            with ThreadPoolExecutor(1) as reader:
                results[reader.submit(read_text, east / "published/book/chapter/text").result(60)] += 1
        if results != {"content": ROUND_COUNT}:
            raise PromiseBroken("every open to succeed", str(dict(results)))


run_script(check)
