"""`tar --sparse` archives only zeros for a file whose data was stored through a mapping on the same mount.

Trigger: no fault. A running program sizes a new file with ftruncate, maps it and stores records. tar then runs on that mount.
From st_blocks 0, GNU tar concludes that the file is one hole, and reads nothing.
Promise (docs/semantics.md): on one mount, reads and mappings see each other's effects at once. A local disk counts the blocks at the store.
Expected: the archive has the records that read(2) returns.
Control: the program calls msync first. With --local the file is on the local disk, and the script passes too.
"""

import mmap
import os
import sys

from devcluster import DevCluster, PromiseBroken, run_script

RECORDS = b"record\n" * 1000
FILE_SIZE = 1 << 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.scratch if "--local" in sys.argv else cluster.east
        descriptor = os.open(directory / "table", os.O_RDWR | os.O_CREAT, 0o644)
        os.ftruncate(descriptor, FILE_SIZE)
        os.fsync(descriptor)
        with mmap.mmap(descriptor, FILE_SIZE) as mapping:
            mapping[: len(RECORDS)] = RECORDS
            if is_control:
                mapping.flush()
            block_count = os.fstat(descriptor).st_blocks
            result = cluster.run_command("tar", "--sparse", "-cf", cluster.scratch / "archive.tar", "-C", directory, "table", check=False)
            # A read writes the stores back, which sets the times, as POSIX allows until msync.
            if result.returncode != 0 and "file changed as we read it" not in result.stderr:
                raise RuntimeError(f"tar exited with status {result.returncode}: {result.stderr}")
            if os.pread(descriptor, len(RECORDS), 0) != RECORDS:
                raise RuntimeError("read does not return the records")
        os.close(descriptor)
        archived = cluster.run_command("tar", "-xOf", cluster.scratch / "archive.tar").stdout.encode()
        if not archived.startswith(RECORDS):
            raise PromiseBroken("the records in the archive", f"st_blocks {block_count}, status {result.returncode} of tar and {archived.count(0)} zeros")


run_script(check)
