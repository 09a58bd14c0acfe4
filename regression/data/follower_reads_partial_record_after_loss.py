"""After a loss of writes, a reader that follows a log skips saved bytes and gets part of a record, without an error.

Trigger: the writer has no O_APPEND, as after `program > log`. Followers on its mount read an unsaved record, directly or from the page cache.
West is cut off until its session ends, and then east's daemon dies. Each program appends further records, saves them, and reads its log.
Promise (docs/semantics.md): a reader that follows a log sees only whole records.
Expected: each follower's next read fails, or returns whole records. A descriptor that has read only saved bytes outlives the session.
With --control, fsync saves the record before the fault.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import TriggerMissed, repeat_missed_trigger, wait_for_session
from tenant_mounts import get_errno

SAVED, UNSAVED, RECORDS = b"started\n", b"user=carol action=list\n", b"user=alice action=deny-delete\nuser=bob action=read\n"


class FollowedLog:
    """A saved log with a writer. Followers that open it before the writer use the page cache, and later ones direct I/O."""

    def __init__(self, path: Path, is_cached: bool) -> None:
        self.path = path
        path.write_bytes(SAVED)
        self.followers = [os.open(path, os.O_RDONLY) for _ in range(2 if is_cached else 0)]
        self.writer = os.open(path, os.O_WRONLY)
        self.followers = self.followers or [os.open(path, os.O_RDONLY)]
        # The writer gets its lease, and the followers get the saved bytes.
        os.write(self.writer, SAVED)
        os.fsync(self.writer)
        self.read_followers(SAVED)

    def read_followers(self, expected: bytes) -> None:
        for follower in self.followers:
            if (data := os.read(follower, 4096)) != expected:
                raise TriggerMissed(f"a follower of {self.path} read {data!r}, expected {expected!r}")

    def write_unsaved_record(self, is_control: bool) -> None:
        try:
            os.write(self.writer, UNSAVED)
            self.read_followers(UNSAVED)
        except OSError as error:
            raise TriggerMissed("the leases expired before the followers had read the record") from error
        if is_control:
            os.fsync(self.writer)

    def list_failures(self, is_control: bool) -> list[str]:
        get_errno(lambda: os.close(self.writer))
        with open(self.path, "ab") as file:
            file.write(RECORDS)
        if UNSAVED in self.path.read_bytes() and not is_control:
            raise TriggerMissed("the record was committed before the fault")
        failures = []
        for follower in self.followers:
            data = None
            with contextlib.suppress(OSError):
                data = os.read(follower, 4096)
            get_errno(lambda: os.close(follower))
            if data != RECORDS and (data is not None or is_control):
                failures.append(f"{data!r} from {self.path.name}")
        return failures


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        logs = [FollowedLog(cluster.west / f"session-{is_cached}", is_cached) for is_cached in (False, True)]
        idle_reader = os.open(logs[0].path, os.O_RDONLY)
        # After the partition nothing commits, and the leases last long enough for the write and the reads.
        if not is_control:
            cluster.inject_fault("partition", "west-0")
        for log in logs:
            log.write_unsaved_record(is_control)
        if not is_control:
            time.sleep(12)  # The session must expire.
            cluster.inject_fault("heal", "west-0")
        wait_for_session(cluster, cluster.west)
        failures = [failure for log in logs for failure in log.list_failures(is_control)]
        if get_errno(lambda: os.read(idle_reader, len(SAVED))):
            failures.append("an error from a descriptor that had read nothing")
        os.close(idle_reader)

        logs = [FollowedLog(cluster.east / f"restart-{is_cached}", is_cached) for is_cached in (False, True)]
        daemon_pid = cluster.get_daemon_pid("east-0")
        for log in logs:
            log.write_unsaved_record(is_control)
        os.kill(daemon_pid, signal.SIGKILL)
        wait_for_session(cluster, cluster.east)
        if failures := failures + [failure for log in logs for failure in log.list_failures(is_control)]:
            raise PromiseBroken(f"an error or {RECORDS!r}", "; ".join(failures))


run_script(repeat_missed_trigger(check))
