"""A descriptor that has read lost writes must not read on once another descriptor has filled the page cache.

Trigger: readers on west have files open before their writers do, and read the first half of an overwrite. A partition of 14 s loses those overwrites.
Other descriptors on west then map one file, and send the other with sendfile.
Expected: each reader's next read fails with EIO (docs/semantics.md, Lost writes). It would otherwise mix two versions.
With --control the other descriptors use read.
"""

import errno
import mmap
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import TriggerMissed, repeat_missed_trigger, wait_for_session
from tenant_mounts import get_errno

FILE_SIZE = 8192
SAVED, UNSAVED = b"o" * FILE_SIZE, b"n" * FILE_SIZE


def read_by_mapping(descriptor: int) -> bytes:
    with mmap.mmap(descriptor, FILE_SIZE, prot=mmap.PROT_READ) as mapping:
        return mapping.read()


def read_by_sendfile(descriptor: int) -> bytes:
    output, pipe = os.pipe()
    os.sendfile(pipe, descriptor, 0, FILE_SIZE)
    return os.read(output, FILE_SIZE)


def check(is_control: bool) -> None:
    read_functions = {"mapped": read_by_mapping, "sent": read_by_sendfile}
    with DevCluster("--shards", "1") as cluster:
        for name in read_functions:
            (cluster.east / name).write_bytes(SAVED)
        time.sleep(6)  # Only a quiet file is read through the page cache.
        readers = {name: os.open(cluster.west / name, os.O_RDONLY) for name in read_functions}
        writers = {name: os.open(cluster.west / name, os.O_RDWR) for name in read_functions}
        for name, writer in writers.items():
            os.pwrite(writer, b"o", 0)
            os.fsync(writer)
            os.pread(readers[name], 1, 0)
        cluster.inject_fault("partition", "west-0")
        try:
            for name, writer in writers.items():
                os.pwrite(writer, UNSAVED, 0)
                if os.read(readers[name], FILE_SIZE // 2) != UNSAVED[: FILE_SIZE // 2]:
                    raise TriggerMissed(f"the reader of {name} has missed the overwrite")
        except OSError as error:
            raise TriggerMissed("the leases expired before the readers had read the overwrites") from error
        time.sleep(14)  # The session ends.
        cluster.inject_fault("heal", "all")
        wait_for_session(cluster, cluster.west)
        for name, read_file in read_functions.items():
            get_errno(lambda: os.fsync(writers[name]))
            if (cluster.east / name).read_bytes() != SAVED:
                raise TriggerMissed(f"the overwrite of {name} was not lost")
            other = os.open(cluster.west / name, os.O_RDONLY)
            if (data := os.read(other, FILE_SIZE) if is_control else read_file(other)) != SAVED:
                raise PromiseBroken(f"the saved content of {name} from a new descriptor", repr(data[:4]))
            os.fstat(other)
            if (number := get_errno(lambda: os.read(readers[name], FILE_SIZE // 2))) != errno.EIO:
                raise PromiseBroken(f"EIO from the reader of {name}", f"errno {number}")


run_script(repeat_missed_trigger(check))
