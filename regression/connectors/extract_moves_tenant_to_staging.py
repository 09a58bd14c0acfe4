"""Trigger: `kivo extract --replace` onto a directory that holds the root of a tenant.
Promise (docs/guide/copying.md): only rm empties the root of a tenant; for the other commands, that path fails and keeps its files.
Expected: /sites/blog is still the tenant, with its upload.
The control extracts beside the tenant.
"""

import json

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        for directory in (cluster.east / "sites/blog", cluster.east / "sites/shop", cluster.scratch / "build/blog"):
            directory.mkdir(parents=True)
            (directory / "index.php").write_text("<?php")
        (cluster.east / "sites/blog/upload").write_text("saved")
        cluster.run_kivo("tenant", "create", "blog", "/sites/blog")
        cluster.run_command("tar", "cf", cluster.scratch / "build.tar", "-C", cluster.scratch / "build", "blog")
        destination = cluster.east / ("sites/shop" if is_control else "sites")
        status = cluster.run_kivo("extract", "--replace", cluster.scratch / "build.tar", destination, check=False).returncode
        (tenant,) = json.loads(cluster.run_kivo("tenant", "list", "--json").stdout)
        if tenant["path"] != "/sites/blog" or not (cluster.west / "sites/blog/upload").exists():
            raise PromiseBroken("the tenant and its upload at /sites/blog", f"the tenant at {tenant['path']}, and status {status}")


run_script(check)
