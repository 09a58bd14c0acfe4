"""A container's read-only volume becomes writable when the CSI driver replaces a dead mount.

Trigger: a container has a published volume as a read-only rslave bind mount (volumeMounts with `readOnly: true` and
`mountPropagation: HostToContainer`). The supervisor is killed, and NodePublishVolume is repeated.
Expected: the container cannot overwrite a file. After a restart it reads the file, and still cannot overwrite it.
With --outage the first repeated publish fails in a partition.
With --terminate the supervisor gets SIGTERM instead. With --control it gets no signal.
"""

import contextlib
import functools
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator

from devcluster import KIVO, DevCluster, PromiseBroken, build_go_program, run_script

# The mounts of runc. The container runs each line of its input, and prints one line.
CONTAINER_SCRIPT = """mount --rbind "$0" "$1" && mount --make-rslave "$1" && mount -o remount,bind,ro "$1" &&
while read -r line; do echo $( (eval "$line") 2>&1); done"""
READ_COMMAND, WRITE_COMMAND = 'cat "$1/file"', 'echo overwritten > "$1/file"'

CSI_CLIENT_SOURCE = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

func main() {
	connection, err := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 25*time.Second)
	defer cancel()
	controller, node := csi.NewControllerClient(connection), csi.NewNodeClient(connection)
	capability := &csi.VolumeCapability{
		AccessType: &csi.VolumeCapability_Mount{Mount: &csi.VolumeCapability_MountVolume{}},
		AccessMode: &csi.VolumeCapability_AccessMode{Mode: csi.VolumeCapability_AccessMode_MULTI_NODE_MULTI_WRITER},
	}
	switch volume := os.Args[3]; os.Args[2] {
	case "create":
		var response *csi.CreateVolumeResponse
		response, err = controller.CreateVolume(ctx, &csi.CreateVolumeRequest{Name: volume, VolumeCapabilities: []*csi.VolumeCapability{capability}})
		fmt.Print(response.GetVolume().GetVolumeId())
	case "delete":
		_, err = controller.DeleteVolume(ctx, &csi.DeleteVolumeRequest{VolumeId: volume})
	case "publish":
		_, err = node.NodePublishVolume(ctx, &csi.NodePublishVolumeRequest{VolumeId: volume, TargetPath: os.Args[4], VolumeCapability: capability})
	case "unpublish":
		_, err = node.NodeUnpublishVolume(ctx, &csi.NodeUnpublishVolumeRequest{VolumeId: volume, TargetPath: os.Args[4]})
	}
	if err != nil {
		log.Fatal(err)
	}
}
"""


@contextlib.contextmanager
def run_driver(cluster: DevCluster) -> Iterator[Callable[..., subprocess.CompletedProcess[str]]]:
    """Starts `kivo csi`, and yields a function that runs the CSI client with the given arguments."""
    client = build_go_program(cluster, CSI_CLIENT_SOURCE)
    endpoint = f"unix://{cluster.scratch}/csi.sock"
    config = cluster.directory / "clients" / "east" / "client.yaml"
    driver = subprocess.Popen([KIVO, "csi", "--config", config, "--endpoint", endpoint, "--node-id", "worker", "--log-level", "error"])
    try:
        yield functools.partial(cluster.run_command, client, endpoint)
    finally:
        driver.kill()
        driver.wait()


def run_in_container(container: subprocess.Popen[str], command: str) -> str:
    assert container.stdin and container.stdout
    print(command, file=container.stdin, flush=True)
    return container.stdout.readline().strip().rsplit(": ", 1)[-1]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster, run_driver(cluster) as call, contextlib.ExitStack() as cleanup:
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
        if not is_control:
            state = json.loads(next((cluster.scratch / "mounts").glob("*.json")).read_text())
            os.kill(state["supervisor_pid"], signal.SIGTERM if "--terminate" in sys.argv else signal.SIGKILL)
        time.sleep(8)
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
