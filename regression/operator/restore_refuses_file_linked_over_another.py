"""Trigger: no fault. Since the snapshot, a 10 MiB file in a tenant of 16 MiB has been changed, and `ln -f` has given it the name of a small file 20 levels deep.
`kivo restore --delete` restores the tenant.
Promise (docs/guide/snapshots.md, Restoring): a file with hard links needs room only for its growth if "all its names are restored together or removed by `--delete`".
Expected: status 0, and the content of the snapshot. In the control, the link has a new name in the same directory.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        site, content = cluster.east / "site", os.urandom(10 << 20)
        archive = site.joinpath(*["archive"] * 20)
        archive.mkdir(parents=True)
        (site / "video").write_bytes(content)
        (archive / "latest").write_text("previous video")
        cluster.run_kivo("quota", "set", "/site", "--size", "16MiB")
        cluster.run_kivo("snapshot", "create", "saved")
        with open(site / "video", "r+b") as file:
            file.write(b"damage")
        cluster.run_command("ln", "-f", site / "video", archive / ("added" if is_control else "latest"))
        result = cluster.run_kivo("restore", "--snapshot", "saved", "--delete", "/site", check=False)
        if result.returncode or (site / "video").read_bytes() != content:
            raise PromiseBroken("status 0 and a restored file", f"status {result.returncode}: {result.stderr[-200:]!r}")


run_script(check)
