"""A direct read into a shared mapping is lost if its pages are dropped without a request of the daemon (promise 1).

Trigger: east reads a file of europe into a mapping, over a delayed link. Meanwhile another thread maps the file again, which drops all
pages, and touches the first mapping, so that its page table is full again. The read is made with pread, AIO and io_uring.
Expected: the mapping has the source's content once a read succeeds; EINTR and EAGAIN are allowed. With --control the thread does nothing.
Then pread is repeated for 10 s while another process keeps mapping and unmapping the file, so that drops and write-backs overlap the replies.
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from asynchronous_io import LIBC, AioQueue, RingQueue
from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

SIZE = 64 << 10


def map_and_unmap(descriptor: int) -> None:
    """Unlike mmap.mmap, this calls no fstat, which would outlast the read."""
    LIBC.mmap.restype = ctypes.c_void_p
    address = LIBC.mmap(None, ctypes.c_size_t(SIZE), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    assert LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(SIZE)) == 0


def check_read(cluster: DevCluster, name: str, read: Callable[[int, mmap.mmap], int], is_control: bool) -> None:
    content, is_finished = os.urandom(SIZE), threading.Event()
    (cluster.europe / name).write_bytes(content)
    (cluster.europe / f"{name}-copy").write_bytes(bytes(SIZE))
    reader_stack = Path(f"/proc/self/task/{threading.get_native_id()}/stack")
    with (
        # O_APPEND makes the reads direct on every kernel.
        open(cluster.east / name, "a+b") as source,
        open(cluster.east / f"{name}-copy", "r+b") as destination,
        mmap.mmap(destination.fileno(), SIZE) as mapping,
        ThreadPoolExecutor() as executor,
    ):

        def drop_pages() -> None:
            wait_until(lambda: is_finished.is_set() or "fuse_direct_io" in reader_stack.read_text(), "the read has begun")
            if not is_control:
                map_and_unmap(destination.fileno())
                bytes(mapping)

        mapping[:] = bytes(SIZE)
        cluster.inject_fault("delay", "east-0", "300ms")
        drop = executor.submit(drop_pages)
        while not is_finished.is_set():
            try:
                read(source.fileno(), mapping)
                is_finished.set()
            except (InterruptedError, BlockingIOError):
                pass
        drop.result()
        cluster.inject_fault("heal", "all")
        mapping.flush()
    if (copy := (cluster.europe / f"{name}-copy").read_bytes()) != content:
        raise PromiseBroken("the source's content", f"{copy.count(0)} zeros in {SIZE} bytes after a read with {name}")


def check_repeated_reads(cluster: DevCluster, is_control: bool) -> None:
    content, read_count, lost_count = os.urandom(2 * SIZE), 0, 0
    (cluster.east / "source").write_bytes(content)
    (cluster.east / "copy").write_bytes(bytes(SIZE))
    with open(cluster.east / "source", "a+b") as source, open(cluster.east / "copy", "r+b") as destination:
        deadline = time.monotonic() + 10

        def drop_pages() -> None:
            while not is_control and time.monotonic() < deadline:
                map_and_unmap(destination.fileno())
                time.sleep(random.uniform(0, 0.004))

        mapper = multiprocessing.get_context("fork").Process(target=drop_pages)
        mapper.start()
        with mmap.mmap(destination.fileno(), SIZE) as mapping:
            while time.monotonic() < deadline:
                read_count += 1
                offset = read_count % SIZE
                os.preadv(source.fileno(), [mapping], offset)
                lost_count += mapping[:] != content[offset : offset + SIZE]
        mapper.join()
    if lost_count:
        raise PromiseBroken("the source's content", f"{lost_count} of {read_count} reads lost")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        check_read(cluster, "pread", lambda source, mapping: os.preadv(source, [mapping], 0), is_control)
        for name, queue in (("aio", AioQueue()), ("io_uring", RingQueue())):
            check_read(cluster, name, lambda source, mapping, queue=queue: queue.run_request(queue.READ, source, mapping, 0), is_control)
        check_repeated_reads(cluster, is_control)


run_script(check)
