"""Trigger: no fault. A file of 10 MiB in a tenant of 16 MiB has been moved to a directory 20 levels deep since the snapshot. `kivo restore --delete` restores the tenant.
Promise (CHANGELOG.md): a restore "needs quota only for its result".
Expected: status 0, and the file at its former path. In the control, it has been renamed within its directory.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        site, content = cluster.east / "site", os.urandom(10 << 20)
        archive = site.joinpath(*["archive"] * 20)
        archive.mkdir(parents=True)
        (site / "video").write_bytes(content)
        cluster.run_kivo("quota", "set", "/site", "--size", "16MiB")
        cluster.run_kivo("snapshot", "create", "saved")
        (site / "video").rename((site if is_control else archive) / "moved")
        result = cluster.run_kivo("restore", "--snapshot", "saved", "--delete", "/site", check=False)
        if result.returncode or (site / "video").read_bytes() != content:
            names = [path.name for path in site.rglob("*") if path.is_file()]
            raise PromiseBroken("status 0 and a restored file", f"status {result.returncode} and the files {names}: {result.stderr[-200:]!r}")


run_script(check)
