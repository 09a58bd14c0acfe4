"""Reads through the page cache of a file that has no zero byte and whose size is changing."""

import mmap
import os
import resource


def send_file(descriptor: int, offset: int, size: int) -> bytes:
    """Returns what sendfile copies.

    It repeats a call that shows the limit of docs/semantics.md: the calling thread was preempted
    during the call, and the zeros form one run to the end of a page or of the data.
    """
    while True:
        with open(os.memfd_create("output"), "rb") as output:
            preemption_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nivcsw
            copied_size = os.sendfile(output.fileno(), descriptor, offset, size)
            was_preempted = resource.getrusage(resource.RUSAGE_THREAD).ru_nivcsw != preemption_count
            data = os.pread(output.fileno(), copied_size, 0)
        if 0 not in data or not was_preempted:
            return data
        start = data.index(0)
        end = start + mmap.PAGESIZE - (offset + start) % mmap.PAGESIZE
        if any(data[start:end]) or 0 in data[end:]:
            return data
