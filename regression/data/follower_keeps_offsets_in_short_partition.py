"""Trigger: europe appends to a log and follows it, until its reads take no commit. It is then cut off for 5 s, and reads one more
unsaved record. East appends after europe's write lease has expired.
Expected: unless a close fails, the follower reads exactly the saved log, which has each record once (promises 2 and 7).
The control has no partition.
"""

import os
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        (cluster.europe / "log").write_bytes(b"")
        reader, writer = os.open(cluster.europe / "log", os.O_RDONLY), os.open(cluster.europe / "log", os.O_WRONLY | os.O_APPEND)
        records, followed = [], bytearray()

        def append_and_read():
            records.append(f"europe {len(records)}\n".encode())
            os.write(writer, records[-1])
            start_time = time.monotonic()
            followed.extend(os.read(reader, 4096))
            return time.monotonic() - start_time

        # A mount predicts offsets once it has been the only appender for 2 s.
        for _ in range(80):
            append_and_read()
            time.sleep(0.05)
        os.fsync(writer)
        heal = threading.Timer(5, cluster.inject_fault, ["heal", "all"])
        if not is_control:
            cluster.inject_fault("partition", "europe")
        heal.start()
        try:
            print(f"the last read took {append_and_read() * 1000:.1f} ms")
            with open(cluster.east / "log", "ab", buffering=0) as file:
                file.write(b"a longer record of east\n")
            os.close(writer)
        except OSError as error:
            print(f"the partition has outlasted the session: {error}")
            return
        finally:
            heal.join()
        try:
            while data := os.read(reader, 4096):
                followed.extend(data)
        except OSError as error:
            raise PromiseBroken("no error of the follower", str(error)) from error
        saved = (cluster.west / "log").read_bytes()
        if followed != saved or sorted(saved.splitlines(True)) != sorted([*records, b"a longer record of east\n"]):
            raise PromiseBroken("each record once, in the log and for the follower", f"{saved[-80:]!r} and {bytes(followed[-80:])!r}")


run_script(check)
