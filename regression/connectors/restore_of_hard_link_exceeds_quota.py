"""Trigger: `kivo restore` replaces one name of a changed 10 MiB file with two names, in a tenant of 16 MiB.
Promise (docs/guide/snapshots.md, Restoring): the usage exceeds --size only until about 12 s after the replacement.
Expected: EDQUOT, or a usage within the limit 25 s later.
The control restores both names.
"""

import json
import os

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        site = cluster.east / "site"
        site.mkdir()
        (site / "video").write_bytes(os.urandom(10 << 20))
        os.link(site / "video", site / "other-name")
        cluster.run_kivo("quota", "set", "/site", "--size", "16MiB")
        cluster.run_kivo("snapshot", "create", "saved")
        with open(site / "video", "r+b") as file:
            file.write(b"damage")
        status = cluster.run_kivo("restore", "--snapshot", "saved", "/site" if is_control else "/site/video", check=False).returncode

        def get_usage() -> int:
            return json.loads(cluster.run_kivo("quota", "list", "--json").stdout)[0]["used_bytes"]

        poll_until(lambda: get_usage() > 16 << 20, timeout=2)
        if not poll_until(lambda: get_usage() <= 16 << 20, timeout=25):
            raise PromiseBroken("a usage of at most 16 MiB", f"{get_usage()} bytes, 25 s after status {status}")


run_script(check)
