"""Trigger: a changed 10 MiB file has two names in a tenant of 16 MiB, and one of them has been renamed since the snapshot. `kivo restore --delete` restores the tenant.
Promise (S5; docs/guide/snapshots.md, Restoring): a replaced file needs room only for its growth, if the run leaves it no name.
Expected: status 0, and the content of the snapshot. The control renames nothing.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        site, content = cluster.east / "site", os.urandom(10 << 20)
        (site / "archive").mkdir(parents=True)
        (site / "video").write_bytes(content)
        os.link(site / "video", site / "archive/first")
        cluster.run_kivo("quota", "set", "/site", "--size", "16MiB")
        cluster.run_kivo("snapshot", "create", "saved")
        with open(site / "video", "r+b") as file:
            file.write(b"damage")
        if not is_control:
            (site / "archive/first").rename(site / "archive/second")
        result = cluster.run_kivo("restore", "--snapshot", "saved", "--delete", "/site", check=False, timeout=200)
        if result.returncode or (site / "video").read_bytes() != content:
            names = sorted(str(path.relative_to(site)) for path in site.rglob("*"))
            raise PromiseBroken("status 0 and a restored file", f"status {result.returncode}, names {names}: {result.stderr[-300:]!r}")


run_script(check)
