"""Trigger: europe is cut off, and creates a file. Its daemon dies, and the create is lost with the session.
Expected: the first fsync of the directory fails, or the name exists (docs/design/creates.md: that fsync is a first save). The control has no fault.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        directory = cluster.europe / "directory"
        directory.mkdir()
        for index in range(3):
            (directory / f"earlier{index}").write_text("earlier")
        directory_descriptor = os.open(directory, os.O_RDONLY)
        if not is_control:
            cluster.inject_fault("partition", "europe")
        try:
            descriptor = os.open(directory / "marker", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
        except OSError as error:
            print(f"the open has waited for its commit, and has failed with {error}")
            os.close(directory_descriptor)
            return
        if not is_control:
            cluster.inject_fault("kill", "europe-0")
            # The cluster ends the session meanwhile.
            time.sleep(20)
            cluster.inject_fault("heal", "all")
            wait_until(lambda: cluster.run_command("ls", directory, check=False).returncode == 0, "the next daemon serves")
        try:
            os.fsync(directory_descriptor)
        except OSError as error:
            print(f"fsync has failed with {error}")
        else:
            if not (cluster.west / "directory/marker").exists():
                raise PromiseBroken("the name after a successful fsync of its directory", "ENOENT")
        finally:
            os.close(directory_descriptor)
            with contextlib.suppress(OSError):
                os.close(descriptor)


run_script(check)
