"""Trigger: europe fails while east refills its chunk stores. Then a mount is cut off while it overwrites saved files,
so that their commits arrive and their chunks do not.
Expected: every file is readable in west within 30 s.
Actual: some reads hang until europe returns, because a refilling store cannot refuse an upload. The control keeps east's stores.
"""

import contextlib
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from devcluster import DevCluster, PromiseBroken, run_script

FILE_SIZE = 16 << 10
WRITER_COUNT = 128
READ_TIMEOUT = 30


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--nodes-per-region", "2") as cluster:
        names = [f"file-{index}" for index in range(WRITER_COUNT)]
        pool, barrier = ThreadPoolExecutor(WRITER_COUNT + 1), threading.Barrier(WRITER_COUNT + 1, timeout=120)
        list(pool.map(lambda name: (cluster.east / name).write_bytes(os.urandom(FILE_SIZE)), names))
        list(pool.map(lambda index: (cluster.east / f"large-{index}").write_bytes(os.urandom(1 << 20)), range(96)))
        cluster.run_kivo("status", "--wait-healthy", "60s")
        for node in ("east-node-0", "east-node-1"):
            cluster.inject_fault("kill", node)
            path = cluster.directory / f"nodes/{node}/node.yaml"
            lines = [line for line in path.read_text().splitlines() if not line.startswith("repair_rate:")]
            path.write_text("\n".join([*lines, "repair_rate: 1MiB", ""]))
            if not is_control:
                shutil.rmtree(cluster.directory / f"nodes/{node}/data/chunks")
            cluster.inject_fault("start", node)
        time.sleep(8)
        cluster.inject_fault("kill", "europe")
        time.sleep(8)

        def overwrite_file(name: str) -> None:
            with contextlib.suppress(OSError), open(cluster.east / name, "r+b", buffering=0) as file:
                file.write(b"new")
                barrier.wait()
                barrier.wait()
                file.write(os.urandom(FILE_SIZE))
                os.fsync(file.fileno())

        for name in names:
            threading.Thread(target=overwrite_file, args=(name,), daemon=True).start()
        barrier.wait()
        cluster.inject_fault("partition", "east-0>east-node-1")  # The root directory's shard is on east-node-0.
        barrier.wait()
        time.sleep(0.4)
        cluster.inject_fault("partition", "east-0")
        done, pending = wait([pool.submit((cluster.west / name).read_bytes) for name in names], READ_TIMEOUT)
        errors = [future.exception() for future in done if future.exception()]
        cluster.inject_fault("start", "europe")
        print(f"after the start of europe: {len(wait(pending, READ_TIMEOUT).not_done)} pending reads")
        cluster.inject_fault("heal", "all")
        if pending or errors:
            raise PromiseBroken(f"reads within {READ_TIMEOUT} s", f"{len(pending)} pending reads, and the errors {errors[:2]}")


run_script(check)
