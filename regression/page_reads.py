"""Reads through the page cache of a file that has no zero byte and whose size is changing."""

import mmap
import os
import resource


def send_file(descriptor: int, offset: int, size: int) -> bytes:
    """Returns what sendfile copies.

    It repeats a call that shows the limit of docs/semantics.md: a thread of this process was preempted
    during the call, and all zeros lie in one page.
    """
    while True:
        with open(os.memfd_create("output"), "rb") as output:
            preemption_count = resource.getrusage(resource.RUSAGE_SELF).ru_nivcsw
            copied_size = os.sendfile(output.fileno(), descriptor, offset, size)
            was_preempted = resource.getrusage(resource.RUSAGE_SELF).ru_nivcsw != preemption_count
            data = os.pread(output.fileno(), copied_size, 0)
        if 0 not in data or not was_preempted:
            return data
        if (offset + data.index(0)) // mmap.PAGESIZE != (offset + data.rindex(0)) // mmap.PAGESIZE:
            return data
