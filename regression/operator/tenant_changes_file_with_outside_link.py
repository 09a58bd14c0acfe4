"""Trigger: a directory becomes a tenant while one of its files has a hard link outside it. A mount with the tenant's certificate rewrites that file.
Expected: `kivo tenant create` refuses the directory, or the outside name keeps its content. The control has a copy in place of the link.
"""

import shutil

from devcluster import DevCluster, PromiseBroken, run_script
from tenant_mounts import mount_with_certificate


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        inside, outside = cluster.east / "blog/file", cluster.east / "outside"
        inside.parent.mkdir()
        inside.write_text("original")
        if is_control:
            shutil.copy(inside, outside)
        else:
            outside.hardlink_to(inside)
        creation = cluster.run_kivo("tenant", "create", "blog", "/blog", check=False)
        if creation.returncode and "hard link" in creation.stderr:
            return
        with mount_with_certificate(cluster, "blog-web", "--tenant", "blog") as blog:
            (blog / "file").write_text("changed")
        if (content := outside.read_text()) != "original":
            raise PromiseBroken("the original content outside the tenant", repr(content))


run_script(check)
