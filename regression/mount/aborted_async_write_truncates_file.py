"""An io_uring append that is in progress when the daemon dies truncates the file, and deletes saved data.

Trigger: east has a log with an extended attribute open with O_APPEND, west saves 100 records to it, and east's daemon is
killed during the first io_uring append of that descriptor. A delay on east's link widens the window to 1 s.
Expected: the append fails, and the log keeps west's records. Actual: the kernel follows ECONNABORTED with a SETATTR to its
cached size, the restarted daemon takes that for an ftruncate, and all 100 records are gone in every region.
--control makes the append with write(2). --efault needs no fault: the log is opened with O_TRUNC, and the buffer is NULL.
"""

import contextlib
import ctypes
import errno
import os
import sys
import threading

from devcluster import DevCluster, PromiseBroken, run_script

ATTEMPT_COUNT = 4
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

int write_async(int descriptor, void *buffer, unsigned size, long offset) {
    return run_operation(IORING_OP_WRITE, descriptor, buffer, size, offset);
}
"""


def build_io_uring_library(cluster: DevCluster) -> ctypes.CDLL:
    source_path, library_path = cluster.scratch / "io_uring.c", cluster.scratch / "io_uring.so"
    source_path.write_text(IO_URING_SOURCE)
    cluster.run_command("gcc", "-shared", "-fPIC", "-o", library_path, source_path)
    library = ctypes.CDLL(str(library_path))
    library.write_async.argtypes = [ctypes.c_int, ctypes.c_char_p, ctypes.c_uint, ctypes.c_long]
    return library


def check(is_control: bool) -> None:
    is_efault = "--efault" in sys.argv[1:]
    with DevCluster("--shards", "4") as cluster:
        library = build_io_uring_library(cluster)
        header, records = b"header\n", b"".join(b"record %03d\n" % index for index in range(100))
        failure_count = 0
        for attempt in range(ATTEMPT_COUNT):
            name = f"log-{attempt}"
            (cluster.west / name).write_bytes(header)
            # The first write then fetches the attributes, before it marks the descriptor as dirty.
            os.setxattr(cluster.west / name, "user.origin", b"west")
            descriptor = os.open(cluster.east / name, os.O_WRONLY | os.O_APPEND | (os.O_TRUNC if is_efault else 0))
            if is_efault:
                os.write(descriptor, header)
                os.fsync(descriptor)
            with open(cluster.west / name, "ab", buffering=0) as log:
                log.write(records)
                os.fsync(log.fileno())

            killer = threading.Timer(0.4, cluster.inject_fault, ["kill", "east-0"])
            if not is_efault:
                cluster.inject_fault("delay", "east-0", "500ms")
                killer.start()
            data = None if is_efault else b"east\n"
            if is_control:
                result = ctypes.CDLL(None).write(descriptor, data, 5)
            else:
                result = library.write_async(descriptor, data, 5, -1)
            if not is_efault:
                killer.join()
                cluster.inject_fault("heal", "all")
            with contextlib.suppress(OSError):
                os.close(descriptor)
            failure_count += result < 0
            content = (cluster.europe / name).read_bytes()
            if not content.startswith(header + records):
                actual = f"{len(content)} bytes after an append that failed with {errno.errorcode.get(-result)}"
                raise PromiseBroken(f"the {len(header + records)} saved bytes", actual)
        if failure_count == 0:
            raise RuntimeError(f"none of {ATTEMPT_COUNT} appends failed")


run_script(check)
