"""A failed io_uring or AIO write truncates the file to the kernel's outdated size, and deletes saved data.

Trigger: east has a log open with O_APPEND, west saves 100 records to it, and an io_uring append on east gets ENOSPC.
Expected: the log keeps west's records. Actual: the kernel follows the failure with a SETATTR to its cached size, the
daemon commits that, and all 100 records are gone in every region. --control makes the failing append with write(2).
"""

import contextlib
import ctypes
import errno
import os

from devcluster import DevCluster, PromiseBroken, run_script

APPEND_SIZE = 512 << 10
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


def fill_volume(cluster: DevCluster) -> None:
    for index in range(400):
        try:
            (cluster.east / f"filler-{index}").write_bytes(os.urandom(APPEND_SIZE))
        except OSError as error:
            if error.errno == errno.ENOSPC:
                return
            raise
    raise RuntimeError("the volume did not fill")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--capacity", "64MiB") as cluster:
        library = build_io_uring_library(cluster)
        header, records = b"header\n", b"".join(b"record %03d\n" % index for index in range(100))
        (cluster.east / "log").write_bytes(header)
        descriptor = os.open(cluster.east / "log", os.O_WRONLY | os.O_APPEND)
        with open(cluster.west / "log", "ab", buffering=0) as log:
            log.write(records)
            os.fsync(log.fileno())
        fill_volume(cluster)

        data = os.urandom(APPEND_SIZE)
        try:
            result = os.write(descriptor, data) if is_control else library.write_async(descriptor, data, len(data), -1)
        except OSError as error:
            result = -error.errno
        with contextlib.suppress(OSError):
            os.close(descriptor)
        if result != -errno.ENOSPC:
            raise RuntimeError(f"the append returned {result}, expected -ENOSPC")
        content = (cluster.europe / "log").read_bytes()
        if not content.startswith(header + records):
            raise PromiseBroken(f"the {len(header + records)} saved bytes", f"{len(content)} bytes: {content[:40]!r}")


run_script(check)
