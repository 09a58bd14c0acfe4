"""An io_uring or AIO read never sees another mount's append, and reports the end of the file.

Trigger: east opens a log with O_RDWR (or with O_RDONLY while it is changing), west appends and closes, and east polls.
Expected: the read returns the record within 500 ms. Actual: it returns 0 for all 10 s, because the kernel limits an
asynchronous read of a FOPEN_DIRECT_IO file to its cached size and sends no request. --control polls with pread(2).
"""

import ctypes
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

POLL_TIMEOUT = 10
IO_URING_SOURCE = r"""
#include <errno.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

// Submits one operation to a new io_uring, and returns its result or a negative errno.
static int run_operation(int opcode, int descriptor, void *buffer, unsigned size, long offset) {
    struct io_uring_params parameters = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &parameters);
    if (ring < 0) return -errno;
    char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *entry = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    *entry = (struct io_uring_sqe){.opcode = opcode, .fd = descriptor, .addr = (long)buffer, .len = size, .off = offset};
    __atomic_store_n((unsigned *)(queues + parameters.sq_off.tail), 1, __ATOMIC_RELEASE);
    while (!__atomic_load_n((unsigned *)(queues + parameters.cq_off.tail), __ATOMIC_ACQUIRE))
        syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0);
    int result = ((struct io_uring_cqe *)(queues + parameters.cq_off.cqes))->res;
    munmap(queues, 4096), munmap(entry, 4096), close(ring);
    return result;
}

int read_async(int descriptor, void *buffer, unsigned size, long offset) {
    return run_operation(IORING_OP_READ, descriptor, buffer, size, offset);
}
int write_async(int descriptor, void *buffer, unsigned size, long offset) {
    return run_operation(IORING_OP_WRITE, descriptor, buffer, size, offset);
}
"""


def build_io_uring_library(cluster: DevCluster) -> ctypes.CDLL:
    source_path, library_path = cluster.scratch / "io_uring.c", cluster.scratch / "io_uring.so"
    source_path.write_text(IO_URING_SOURCE)
    cluster.run_command("gcc", "-shared", "-fPIC", "-o", library_path, source_path)
    library = ctypes.CDLL(str(library_path))
    for function in (library.read_async, library.write_async):
        function.argtypes = [ctypes.c_int, ctypes.c_char_p, ctypes.c_uint, ctypes.c_long]
    return library


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        library = build_io_uring_library(cluster)
        header, record = b"header\n", b"record\n"
        (cluster.west / "log").write_bytes(header)
        with open(cluster.east / "log", "r+b", buffering=0) as follower:

            def read_bytes(offset: int) -> bytes:
                if is_control:
                    return os.pread(follower.fileno(), 100, offset)
                buffer = ctypes.create_string_buffer(100)
                size = library.read_async(follower.fileno(), buffer, len(buffer), offset)
                if size < 0:
                    raise OSError(-size, os.strerror(-size))
                return buffer.raw[:size]

            if read_bytes(0) != header:
                raise RuntimeError("the first read did not return the header")
            with open(cluster.west / "log", "ab") as log:
                log.write(record)
            deadline = time.monotonic() + POLL_TIMEOUT
            while (content := read_bytes(len(header))) != record:
                if time.monotonic() > deadline:
                    raise PromiseBroken(f"{record!r} within 500 ms", f"{content!r} for {POLL_TIMEOUT} s")
                time.sleep(0.1)


run_script(check)
