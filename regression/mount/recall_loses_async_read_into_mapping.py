"""An asynchronous read into a shared mapping is lost if it starts while another mount recalls the mapped file (promise 1).

Trigger: east reads blocks into a mapping with AIO for 20 s, and west keeps overwriting a byte beyond it. No fault.
Expected: the mapping has each block whose read succeeds; EINTR is allowed. With --control west writes nothing.
--io-uring reads with io_uring, and also allows EAGAIN. --resized opens an appended source read-only.
--private reads into an anonymous buffer while it stores to the mapping, and then no read may fail.
"""

import mmap
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from asynchronous_io import create_queue
from devcluster import DevCluster, PromiseBroken, run_script

SIZE, DURATION = 64 << 10, 20


def read_blocks(source: int, content: bytes, mapping: mmap.mmap) -> None:
    allowed_errors = (InterruptedError, BlockingIOError) if "--io-uring" in sys.argv else (InterruptedError,)
    is_private = "--private" in sys.argv
    queue, buffer, deadline = create_queue(), bytearray(SIZE) if is_private else mapping, time.monotonic() + DURATION
    read_count = interrupted_count = lost_count = 0
    while time.monotonic() < deadline:
        read_count += 1
        offset = read_count % SIZE
        if is_private:
            mapping[0] = read_count % 256
        try:
            queue.run_request(queue.READ, source, buffer, offset)
            lost_count += buffer[:] != content[offset : offset + SIZE]
        except allowed_errors:
            interrupted_count += 1
    summary = f"{read_count} reads, {lost_count} lost, {interrupted_count} with EINTR or EAGAIN"
    print(summary)
    if lost_count or is_private and interrupted_count or interrupted_count == read_count:
        raise PromiseBroken("the source's content", summary)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor() as executor:
        content, stopped = os.urandom(2 * SIZE), threading.Event()
        is_resized = "--resized" in sys.argv
        (cluster.east / "source").write_bytes(content[:SIZE] if is_resized else content)
        if is_resized:
            with open(cluster.east / "source", "ab") as appender:
                appender.write(content[SIZE:])
        (cluster.east / "destination").write_bytes(bytes(2 * SIZE))

        def overwrite_byte() -> None:
            while not is_control and not stopped.is_set():
                with open(os.open(cluster.west / "destination", os.O_WRONLY), "wb") as writer:
                    os.pwrite(writer.fileno(), b"w", SIZE)

        # O_APPEND makes the reads direct on every kernel.
        with (
            open(cluster.east / "source", "rb" if is_resized else "a+b") as source,
            open(cluster.east / "destination", "r+b") as destination,
            mmap.mmap(destination.fileno(), SIZE) as mapping,
        ):
            writes = executor.submit(overwrite_byte)
            try:
                read_blocks(source.fileno(), content, mapping)
            finally:
                stopped.set()
            writes.result()


run_script(check)
