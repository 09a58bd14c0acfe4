"""Trigger: the daemon is killed while a new file has an unsaved write, and the program ignores the error of close. 25 s later, on the same mount,
ordinary programs copy the file over saved ones.
Promise (docs/semantics.md, Lost writes): an incomplete file does not replace a saved one.
Expected: each destination has its previous content or the whole new one. The control copies at once.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

# The calls of Node's copyFile.
FTRUNCATE_COPY = """
import os, sys
source, destination = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
os.ftruncate(destination, 0)
os.sendfile(destination, source, 0, 4096)
os.close(destination)
"""
COMMANDS = {
    "cp": ["cp"],
    "cp-force": ["cp", "-f"],
    # As in rsync, one process reads the source, and another writes a temporary file.
    "two-processes": ["bash", "-c", 'set -o pipefail; cat "$0" | cat > "$1.part" && mv "$1.part" "$1"'],
    "ftruncate": ["python3", "-c", FTRUNCATE_COPY],
    "php": ["php", "-r", "exit(copy($argv[1], $argv[2]) ? 0 : 1);"],
    "python": ["python3", "-c", "import shutil, sys; shutil.copy2(*sys.argv[1:])"],
}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        descriptors = []
        for name in COMMANDS:
            (cluster.west / name).write_bytes(b"saved")
        for name in COMMANDS:
            descriptors.append(os.open(cluster.west / f"{name}.tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644))
        for descriptor in descriptors:
            os.write(descriptor, b"new")
        cluster.inject_fault("kill", "west-0")
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        time.sleep(0 if is_control else 25)
        failures = []
        for name, command in COMMANDS.items():
            status = cluster.run_command(*command, cluster.west / f"{name}.tmp", cluster.west / name, check=False).returncode
            content = (cluster.east / name).read_bytes() if (cluster.east / name).exists() else None
            if content not in (b"saved", b"new"):
                failures.append(f"{name}: status {status}, {content!r}")
        if failures:
            raise PromiseBroken("the saved or the new content", "; ".join(failures))


run_script(check)
