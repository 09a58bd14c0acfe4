"""Trigger: threads in europe create empty files while their mount holds a lock, and its daemon is killed. The lock is then released.
Expected: within 30 s of its new session, europe reads every listed file, as east does. The control has no fault.
"""

import contextlib
import fcntl
import itertools
import os
import threading
from pathlib import Path

from devcluster import DevCluster, run_script
from lost_uploads import TriggerMissed, prepare_directory, repeat_missed_trigger, require_agreement, wait_for_session
from polling import wait_until

CREATOR_COUNT = 16


def create_until_error(prefix: Path, stop: threading.Event, failures: list[OSError]) -> None:
    try:
        for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            open(f"{prefix}-{index}", "w").close()
    except OSError as error:
        failures.append(error)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.europe / "directory"
        prepare_directory(directory)
        lock = os.open(cluster.europe / "lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(lock, fcntl.LOCK_EX)
        stop, failures = threading.Event(), list[OSError]()
        creators = [threading.Thread(target=create_until_error, args=(directory / str(index), stop, failures)) for index in range(CREATOR_COUNT)]
        for creator in creators:
            creator.start()
        wait_until((directory / "0-3").exists, "the creators have started")
        if not is_control:
            cluster.restart_daemon("europe-0")
        stop.set()
        for creator in creators:
            creator.join()
        with contextlib.suppress(OSError):
            os.close(lock)
        if not is_control and not failures:
            raise TriggerMissed("no create has failed")
        wait_for_session(cluster, cluster.europe)
        require_agreement(cluster.east / "directory", directory)


run_script(repeat_missed_trigger(check))
