"""A CSI driver, and a client that stands in for the kubelet."""

import contextlib
import functools
import subprocess
from collections.abc import Callable, Iterator

from devcluster import KIVO, DevCluster, build_go_program

CSI_CLIENT_SOURCE = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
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
	timeout, err := time.ParseDuration(os.Getenv("CALL_TIMEOUT"))
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	controller, node := csi.NewControllerClient(connection), csi.NewNodeClient(connection)
	capability := &csi.VolumeCapability{
		AccessType: &csi.VolumeCapability_Mount{Mount: &csi.VolumeCapability_MountVolume{}},
		AccessMode: &csi.VolumeCapability_AccessMode{Mode: csi.VolumeCapability_AccessMode_MULTI_NODE_MULTI_WRITER},
	}
	// The optional last argument of create and expand is an enforced size, in bytes.
	var capacity *csi.CapacityRange
	var parameters map[string]string
	if size, err := strconv.ParseInt(os.Args[len(os.Args)-1], 10, 64); err == nil {
		capacity, parameters = &csi.CapacityRange{RequiredBytes: size}, map[string]string{"enforceSize": "true"}
	}
	switch volume := os.Args[3]; os.Args[2] {
	case "create":
		var response *csi.CreateVolumeResponse
		response, err = controller.CreateVolume(ctx, &csi.CreateVolumeRequest{
			Name: volume, VolumeCapabilities: []*csi.VolumeCapability{capability}, CapacityRange: capacity, Parameters: parameters,
		})
		fmt.Print(response.GetVolume().GetVolumeId())
	case "expand":
		_, err = controller.ControllerExpandVolume(ctx, &csi.ControllerExpandVolumeRequest{VolumeId: volume, CapacityRange: capacity})
	case "stats":
		var response *csi.NodeGetVolumeStatsResponse
		if response, err = node.NodeGetVolumeStats(ctx, &csi.NodeGetVolumeStatsRequest{VolumeId: volume, VolumePath: os.Args[4]}); err == nil {
			fmt.Print(response.Usage[0].Used, "/", response.Usage[0].Total)
		}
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
def run_driver(
    cluster: DevCluster, call_timeout: str = "25s", manages_tenants: bool = False
) -> Iterator[Callable[..., subprocess.CompletedProcess[str]]]:
    """Starts `kivo csi` in east, and yields a function that runs the CSI client with the given arguments."""
    client = build_go_program(cluster, CSI_CLIENT_SOURCE)
    endpoint = f"unix://{cluster.scratch}/csi.sock"
    flags = ["--config", cluster.directory / "clients" / "east" / "client.yaml"]
    if manages_tenants:
        flags = ["--config", cluster.directory / "admin.yaml", "--region", "east", "--tenants"]
    driver = subprocess.Popen([KIVO, "csi", *flags, "--endpoint", endpoint, "--node-id", "worker", "--log-level", "error"])
    try:
        yield functools.partial(cluster.run_command, "env", f"CALL_TIMEOUT={call_timeout}", client, endpoint)
    finally:
        driver.kill()
        driver.wait()
