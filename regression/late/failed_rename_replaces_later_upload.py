"""Trigger: east is cut off while it renames an upload into place. Its session ends, and the rename fails with EIO. Only then does the
client upload a newer version through west, which succeeds. The partition heals within about a second of the error.
Expected: the newer version stays. An acknowledged upload never disappears, and a client that is cut off past its lease gets errors
and cannot write with a stale grant.
The control heals 5 s later. --heal-delay SECONDS sets that delay, --unlink lets east unlink the name instead,
and --mount-only cuts off only east's mount.
"""

import os
import sys
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script

MAX_ATTEMPT_COUNT = 3


def run_attempt(cluster, name, heal_delay):
    """Returns the content of the published name once the partition has healed, or None if it is absent."""
    east, west = cluster.east / name, cluster.west / name
    east.mkdir()
    (east / "upload").write_text("original")
    (east / "first.tmp").write_text("older")
    # The kernel's lookups then need no other region.
    time.sleep(3.5)
    os.stat(east / "first.tmp")
    os.stat(east / "upload")
    time.sleep(1.2)
    cluster.inject_fault("partition", "east-0" if "--mount-only" in sys.argv else "east")
    try:
        if "--unlink" in sys.argv:
            os.unlink(east / "upload")
        else:
            os.rename(east / "first.tmp", east / "upload")
        raise RuntimeError("the call succeeded in the partition")
    except OSError as error:
        failure, failure_time = error.strerror, time.monotonic()
    healer = threading.Timer(heal_delay, cluster.inject_fault, ("heal", "all"))
    healer.start()
    (west / "second.tmp").write_text("newer")
    os.rename(west / "second.tmp", west / "upload")
    save_duration, acknowledged = time.monotonic() - failure_time, (west / "upload").read_text()
    healer.join()
    heal_duration = time.monotonic() - failure_time
    time.sleep(8)
    final = (west / "upload").read_text() if (west / "upload").exists() else None
    print(f"east: {failure}; +{save_duration:.2f} s: west has {acknowledged!r}; +{heal_duration:.2f} s: healed; then west has {final!r}")
    return final


def check(is_control):
    heal_delay = float(sys.argv[sys.argv.index("--heal-delay") + 1]) if "--heal-delay" in sys.argv else 0.3
    with DevCluster("--shards", "4") as cluster:
        for attempt in range(MAX_ATTEMPT_COUNT):
            final = run_attempt(cluster, f"uploads{attempt}", 5 if is_control else heal_delay)
            if final != "newer":
                raise PromiseBroken("the acknowledged upload 'newer'", repr(final))
            cluster.run_kivo("status", "--wait-healthy", "30s", check=False)


run_script(check)
