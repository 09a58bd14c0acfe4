"""A mount fails every call with ENOTCONN after its supervisor dies, until someone mounts again.

Trigger: the supervisor of a plain `kivo mount` is killed.
Expected: a saved file can be read again within 10 s. The control kills the daemon instead.
"""

import signal
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExtraMount(cluster) as mount:
        (mount.path / "file").write_text("saved")
        signal.pidfd_send_signal(mount.daemon_pidfd if is_control else mount.supervisor_pidfd, signal.SIGKILL)
        time.sleep(10)
        result = cluster.run_command("cat", mount.path / "file", check=False)
        if result.stdout != "saved":
            raise PromiseBroken("the saved content", result.stderr.strip())


run_script(check)
