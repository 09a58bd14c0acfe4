"""Trigger: `kivo import` of 16,000 files that have a POSIX ACL, as after `setfacl -R`. The command is repeated as its message advises.
Expected: each path is copied with its mode and reported as failed, and a run that stopped early resumes.
Actual: files that an earlier run copied count as failed again, so every run stops after 1,000 of them. It copies only what was in progress then.
The control gives only 4 files an ACL.
"""

import json
import os
import struct

from devcluster import DevCluster, PromiseBroken, run_script

DIRECTORY_COUNT = 4000
FILES_PER_DIRECTORY = 4
RUN_COUNT = 15
UNDEFINED_ID = 0xFFFFFFFF
# user::rw-, user:33:rw-, group::r--, mask::rw-, other::r--
ACL_ENTRIES = [(0x01, 6, UNDEFINED_ID), (0x02, 6, 33), (0x04, 4, UNDEFINED_ID), (0x10, 6, UNDEFINED_ID), (0x20, 4, UNDEFINED_ID)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ACL_ENTRIES)


def count_files(cluster: DevCluster) -> int:
    report = json.loads(cluster.run_kivo("fsck", "--json").stdout)
    return report["inode_count"] - report["directory_count"] - report["orphan_count"]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        source = cluster.scratch / "source"
        for directory_index in range(DIRECTORY_COUNT):
            directory = source / f"directory-{directory_index}"
            directory.mkdir(parents=True)
            for file_index in range(FILES_PER_DIRECTORY):
                path = directory / f"file-{file_index}"
                path.write_text(path.name)
                if not is_control or directory_index == 0:
                    os.setxattr(path, "system.posix_acl_access", ACL)

        expected_count = DIRECTORY_COUNT * FILES_PER_DIRECTORY
        configuration = cluster.directory / "clients" / "east" / "client.yaml"
        copied_counts = []
        for _ in range(RUN_COUNT):
            result = cluster.run_kivo("import", "--config", configuration, source, "/www", check=False)
            copied_counts.append(count_files(cluster))
            if copied_counts[-1] == expected_count:
                return
        message = result.stderr.splitlines()[-1]
        raise PromiseBroken(f"{expected_count} files", f"{copied_counts} after each of {RUN_COUNT} runs; the last ended with {message!r}")


run_script(check)
