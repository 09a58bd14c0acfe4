"""A hidden caller's read into a shared mapping is lost if it starts while another mount recalls the mapped file.

Trigger: the caller reads blocks into a mapping for up to 30 s, and west keeps overwriting a byte beyond it. No fault.
Expected: the mapping has each block. Actual: the recall has dropped pages that the read had pinned. With --control west writes nothing.
"""

import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import mount_in_pid_namespace

SIZE = 64 << 10


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, mount_in_pid_namespace(cluster) as mount, ThreadPoolExecutor() as executor:
        content, stopped = os.urandom(2 * SIZE), threading.Event()
        (mount / "source").write_bytes(content)
        (mount / "destination").write_bytes(bytes(2 * SIZE))

        def overwrite_byte() -> None:
            while not is_control and not stopped.is_set():
                with open(os.open(cluster.west / "destination", os.O_WRONLY), "wb") as writer:
                    os.pwrite(writer.fileno(), b"w", SIZE)

        # O_APPEND makes the reads direct on every kernel.
        with open(mount / "source", "a+b") as source, open(mount / "destination", "r+b") as destination, mmap.mmap(destination.fileno(), SIZE) as mapping:
            writes, deadline, read_count = executor.submit(overwrite_byte), time.monotonic() + 30, 0
            try:
                while time.monotonic() < deadline:
                    read_count += 1
                    offset = read_count % SIZE
                    os.preadv(source.fileno(), [mapping], offset)
                    if mapping[:] != content[offset : offset + SIZE]:
                        raise PromiseBroken("the source's content", f"other bytes after read {read_count}")
            finally:
                stopped.set()
            writes.result()


run_script(check)
