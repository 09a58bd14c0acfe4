"""A hidden PHP process that widens the mode of its tempnam file and appends to it replaces a saved file by an incomplete one.

Trigger: tempnam in a bind mount, chmod 0644, file_put_contents with FILE_APPEND, rename. The daemon has its own PID namespace,
and is killed during the close. Expected: the destination has its saved content or the whole new one. --control leaves the chmod out.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount

PROGRAM_SOURCE = """
$path = tempnam($argv[1], "page");
if ($argv[3]) chmod($path, 0644);
echo "\n";
fgets(STDIN);
$size = file_put_contents($path, str_repeat("n", 3000000), FILE_APPEND);
sleep(2);
echo $size === 3000000 && @rename($path, $argv[2]) ? "stored" : "failed";
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount:
        (mount.path / "tmp").mkdir()
        (mount.path / "page").write_bytes(b"saved")
        (bind_mount := cluster.scratch / "tmp").mkdir()
        cluster.run_command("mount", "--bind", mount.path / "tmp", bind_mount)
        try:
            arguments = ["php", "-r", PROGRAM_SOURCE, bind_mount, mount.path / "page", "" if is_control else "chmod"]
            program = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            program.stdout.readline()
            time.sleep(3)  # Longer than the mount keeps the state of an unused inode.
            os.write(program.stdin.fileno(), b"\n")
            while "fuse_flush" not in Path(f"/proc/{program.pid}/stack").read_text():
                if program.poll() is not None:
                    raise RuntimeError("PHP exited before its close was observed")
            signal.pidfd_send_signal(mount.daemon_pidfd, signal.SIGKILL)
            response = program.communicate(timeout=60)[0]
        finally:
            cluster.run_command("umount", "--lazy", bind_mount)
        content = (cluster.west / "page").read_bytes()
        print(f"response {response!r}; the destination has {len(content)} bytes")
        if content not in (b"saved", b"n" * 3000000):
            raise PromiseBroken("the saved or the new content", f"{len(content)} bytes after the response {response!r}")


run_script(check)
