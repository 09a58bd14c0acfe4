"""`kivo sync` to a local disk exits with 0 before its copies are durable. After a crash they are zeros, and later runs skip them.

Trigger: the manual's `kivo sync kivo:/uploads LOCAL` succeeds. The host then crashes after ext4 has committed its journal, which
takes 5 s, and before it writes delayed allocations, which takes 30 s. EXT4_IOC_SHUTDOWN stands in for the crash. The command runs again.
docs/guide/copying.md: every change is durable when the command returns, a destination name never shows an
incomplete file, and a repeated run resumes.
Expected: after the second run, every copy has the source's content. With --rsync, `rsync -aHSX` makes both runs.
Control: the file system is unmounted cleanly.
"""

import fcntl
import os
import struct
import sys

from devcluster import DevCluster, PromiseBroken, run_script

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_LOGFLUSH = 0x8004587D, 1
FILE_SIZES = (1000, 100_000, 3_000_000)


def crash_file_system(path: os.PathLike) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_LOGFLUSH))
    os.close(descriptor)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        contents = {f"upload-{size}": os.urandom(size) for size in FILE_SIZES}
        (cluster.east / "uploads").mkdir()
        for name, content in contents.items():
            (cluster.east / "uploads" / name).write_bytes(content)
        image, disk = cluster.scratch / "disk.img", cluster.scratch / "disk"
        disk.mkdir()
        cluster.run_command("mkfs.ext4", "-q", "-b", "4096", image, "64M")
        cluster.run_command("mount", "-o", "loop", image, disk)

        def synchronize() -> None:
            if "--rsync" in sys.argv:
                cluster.run_command("rsync", "-aHSX", f"{cluster.east}/uploads/", disk / "uploads")
            else:
                cluster.run_kivo("sync", "kivo:/uploads", disk / "uploads")

        try:
            synchronize()
            if not is_control:
                crash_file_system(disk)
            cluster.run_command("umount", disk)
            cluster.run_command("mount", "-o", "loop", image, disk)
            first_names = sorted(path.name for path in disk.glob("uploads/*"))
            synchronize()
            copies = {name: (disk / "uploads" / name).read_bytes() for name in contents}
        finally:
            cluster.run_command("umount", disk, check=False)
        if first_names != sorted(contents) and "--rsync" not in sys.argv:
            raise PromiseBroken("every name after the crash", str(first_names))
        if damaged := [f"{name} with {copy.count(0)} zeros" for name, copy in copies.items() if copy != contents[name]]:
            raise PromiseBroken("complete copies after two runs with status 0", ", ".join(damaged))


run_script(check)
