"""An O_PATH descriptor of a file that another mount has renamed cannot be reopened, if /proc hides the caller.

Trigger: the daemon has its own PID namespace, and threads change a directory without pause. West renames a file in it, and a
process opens the new name with O_PATH and then through /proc/self/fd. Expected: its content. Actual: ESTALE, because
the lookup may have been for the target of a rename, and got a second node. --control does not change the directory.
"""

import contextlib
import os
import threading
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def repeat_changes(path: Path, stop: threading.Event) -> None:
    while not stop.is_set():
        path.mkdir()
        path.rmdir()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster, is_hidden=True) as mount, contextlib.ExitStack() as cleanup:
        (cluster.west / "0").write_bytes(b"data")
        cleanup.enter_context(open(mount.path / "0"))
        stop = threading.Event()
        for index in range(0 if is_control else 3):
            thread = threading.Thread(target=repeat_changes, args=(mount.path / f"busy{index}", stop))
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        for step in range(100):
            os.rename(cluster.west / str(step), cluster.west / str(step + 1))
            descriptor = os.open(mount.path / str(step + 1), os.O_PATH)
            try:
                assert Path(f"/proc/self/fd/{descriptor}").read_bytes() == b"data"
            except OSError as error:
                raise PromiseBroken("the content of the file", f"{error} after rename {step}") from None
            finally:
                os.close(descriptor)


run_script(check)
