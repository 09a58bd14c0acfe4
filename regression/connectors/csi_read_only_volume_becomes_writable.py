"""A container's read-only volume becomes writable when the CSI driver replaces a dead mount.

Trigger: a container has a published volume as a read-only rslave bind mount (volumeMounts with `readOnly: true` and
`mountPropagation: HostToContainer`). The supervisor is killed while the driver is stopped, and NodePublishVolume is repeated.
Expected: the container cannot overwrite a file. After a restart it reads the file, and still cannot overwrite it.
With --outage the first repeated publish fails in a partition.
With --terminate the supervisor gets SIGTERM instead. With --control it gets no signal.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time

from csi_driver import run_driver
from devcluster import DevCluster, PromiseBroken, run_script

# The mounts of runc. The container runs each line of its input, and prints one line.
CONTAINER_SCRIPT = """mount --rbind "$0" "$1" && mount --make-rslave "$1" && mount -o remount,bind,ro "$1" &&
while read -r line; do echo $( (eval "$line") 2>&1); done"""
READ_COMMAND, WRITE_COMMAND = 'cat "$1/file"', 'echo overwritten > "$1/file"'


def run_in_container(container: subprocess.Popen[str], command: str) -> str:
    assert container.stdin and container.stdout
    print(command, file=container.stdin, flush=True)
    return container.stdout.readline().strip().rsplit(": ", 1)[-1]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster, contextlib.ExitStack() as driver, contextlib.ExitStack() as cleanup:
        call = driver.enter_context(run_driver(cluster))
        pods, container_path = cluster.scratch / "pods", cluster.scratch / "data"
        pods.mkdir()
        container_path.mkdir()
        cluster.run_command("mount", "-t", "tmpfs", "--make-shared", "pods", pods)
        cleanup.callback(cluster.run_command, "umount", "-l", pods)
        target, volume_id = pods / "mount", call("create", "pvc-1").stdout
        call("publish", volume_id, target)
        cleanup.callback(call, "unpublish", volume_id, target)
        (target / "file").write_text("content\n")
        arguments = ["unshare", "--mount", "--propagation", "slave", "sh", "-c", CONTAINER_SCRIPT, target, container_path]
        container = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cleanup.callback(container.kill)
        if (output := run_in_container(container, WRITE_COMMAND)) != "Read-only file system":
            raise RuntimeError(f"the first write in the container returned {output!r}")

        if "--outage" in sys.argv:
            cluster.inject_fault("partition", "east")
        driver.close()
        if not is_control:
            state = json.loads(next((cluster.scratch / "mounts").glob("*.json")).read_text())
            os.kill(state["supervisor_pid"], signal.SIGTERM if "--terminate" in sys.argv else signal.SIGKILL)
        time.sleep(8)
        driver.enter_context(run_driver(cluster))
        if "--outage" in sys.argv:
            print("publish in the partition:", call("publish", volume_id, target, check=False).stderr.strip()[-200:])
            cluster.inject_fault("heal", "all")
            time.sleep(10)
        for _ in range(5):
            time.sleep(1)
            call("publish", volume_id, target)
        print(f"at the target path: {(target / 'file').read_text()!r}")
        run_in_container(container, WRITE_COMMAND)
        restarted = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cleanup.callback(restarted.kill)
        output = run_in_container(restarted, READ_COMMAND)
        run_in_container(restarted, WRITE_COMMAND)
        if (content := (target / "file").read_text()) != "content\n":
            raise PromiseBroken("an error for a write in the container", f"success and the content {content!r}")
        if output != "content":
            raise PromiseBroken("'content' in the restarted container after 5 successful publishes", repr(output))


run_script(check)
