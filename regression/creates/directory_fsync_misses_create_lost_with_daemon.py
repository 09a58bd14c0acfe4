"""Trigger: europe is cut off, and creates a file. Its daemon dies, and the create is lost with the session.
Expected: the first fsync of the directory fails, or the name exists (docs/design/creates.md: that fsync is a first save). The control has no fault.
"""

import contextlib
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import open_during_partition, prepare_directory, repeat_missed_trigger
from polling import wait_until


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.europe / "directory"
        prepare_directory(directory)
        directory_descriptor = os.open(directory, os.O_RDONLY)
        (descriptor,) = open_during_partition(cluster, [directory / "marker"], is_control)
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


run_script(repeat_missed_trigger(check))
