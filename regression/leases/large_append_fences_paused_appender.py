"""A large append discards the buffered appends of a paused mount, although both mounts only appended.

Trigger: europe-0 appends a line and is paused for about 4 s. Meanwhile east appends 2 MiB with one write. --control appends 4 KiB instead.
Variants: --vectors appends 300 short lines with one writev. --reader appends one line through an O_RDWR descriptor, and reads the file as cat does.
Expected: europe's fsync and next append succeed, the file has every record, and it can be renamed.
"""

import os
import sys
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "1") as cluster:
        (cluster.east / "log").write_bytes(b"first\n")
        has_reader = "--reader" in sys.argv
        paused = os.open(cluster.europe / "log", os.O_WRONLY | os.O_APPEND)
        active = os.open(cluster.east / "log", (os.O_RDWR if has_reader else os.O_WRONLY) | os.O_APPEND)
        os.write(paused, b"europe 1\n")
        cluster.inject_fault("pause", "europe-0")
        time.sleep(3.5)
        if is_control:
            os.write(active, b"e" * 4096)
        elif has_reader:
            os.write(active, b"east\n")
            (cluster.east / "log").read_bytes()
        elif "--vectors" in sys.argv:
            os.writev(active, [b"east\n"] * 300)
        else:
            os.write(active, b"e" * (2 << 20))
        cluster.inject_fault("resume", "europe-0")

        failures = []
        for name, call in {
            "fsync": lambda: os.fsync(paused),
            "next append": lambda: os.write(paused, b"europe 2\n"),
            "close": lambda: os.close(paused),
            "east's close": lambda: os.close(active),
        }.items():
            try:
                call()
            except OSError as error:
                failures.append(f"{name}: {error.strerror}")
        content = (cluster.west / "log").read_bytes()
        failures += [f"{record!r} is missing" for record in (b"europe 1\n", b"europe 2\n") if record not in content]
        try:
            os.rename(cluster.west / "log", cluster.west / "log.1")
        except OSError as error:
            failures.append(f"rename: {error.strerror}")
        if failures:
            raise PromiseBroken("no failed call and every record", "; ".join(failures))


run_script(check)
