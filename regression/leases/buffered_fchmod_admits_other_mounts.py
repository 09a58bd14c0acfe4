"""Trigger: a program in east opens a readable file with O_TRUNC, and calls fchmod(0600) before it writes a secret. There is no fault.
After fchmod has returned, another user opens the file in west.
Expected: EACCES, because a chmod governs the next access on every mount.
The control opens the file without O_TRUNC, so it has no buffered change at the fchmod.
"""

import os
import subprocess

from devcluster import DevCluster, PromiseBroken, run_script

USER_ID = 1000
READER_SOURCE = 'echo ready; read start; if command exec 3< "$0"; then echo opened; else echo refused; fi; read resume; cat <&3'


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "settings").write_text("public\n")
        os.chmod(cluster.east / "settings", 0o644)
        reader = subprocess.Popen(
            ["sh", "-c", READER_SOURCE, cluster.west / "settings"],
            user=USER_ID, group=USER_ID, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0,
        )
        reader.stdout.readline()
        descriptor = os.open(cluster.east / "settings", os.O_WRONLY | (0 if is_control else os.O_TRUNC))
        os.fchmod(descriptor, 0o600)
        reader.stdin.write(b"\n")
        open_result = reader.stdout.readline().strip().decode()
        os.write(descriptor, b"secret\n")
        os.close(descriptor)
        content = reader.communicate(b"\n", timeout=60)[0]
        print(f"open after the fchmod: {open_result}; read {content!r}")
        if open_result != "refused":
            raise PromiseBroken("EACCES after fchmod(0600)", f"a descriptor that has read {content!r}")


run_script(check)
