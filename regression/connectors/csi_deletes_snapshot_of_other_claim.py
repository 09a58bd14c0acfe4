"""DeleteSnapshot with a handle for one claim deletes the VolumeSnapshot of another claim.

Trigger: no fault. The driver takes a VolumeSnapshot of the claim shop. It holds the whole volume, so an operator recovers the claim blog
from it with the manual's handle, the snapshot's name and the directory's path. The operator then deletes that pre-provisioned VolumeSnapshot.
Promise (docs/guide/kubernetes.md), and the driver's rule that it deletes only the snapshots that it took. It never issued this handle.
Expected: the VolumeSnapshot of shop, which nobody has deleted, can still be restored.
Control: the operator's handle names a snapshot from `kivo snapshot create`.
"""

from csi_snapshots import run_snapshot_driver
from devcluster import DevCluster, PromiseBroken, run_script

SIZE = str(64 << 20)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, run_snapshot_driver(cluster) as call_driver:
        for name in ("shop", "blog"):
            call_driver("create", name, SIZE)
            (cluster.east / "volumes" / name / "index.html").write_text(name)
        shop_handle = call_driver("snapshot", "before-upgrade", "/volumes/shop").stdout
        cluster.run_kivo("snapshot", "create", "nightly")
        blog_handle = ("nightly" if is_control else shop_handle.split("/")[0]) + "/volumes/blog"
        call_driver("create", "blog-restored", SIZE, blog_handle)
        call_driver("delete-snapshot", blog_handle, check=False)
        result = call_driver("create", "shop-restored", SIZE, shop_handle, check=False)
        if result.returncode != 0:
            raise PromiseBroken(f"a claim from {shop_handle}", result.stderr.strip()[20:])


run_script(check)
