"""Trigger: the runbook's procedures for a full tenant and a leaked certificate, on real mounts, while a region is down.
Expected: the tenant's mount shows only its tree; write fails with EDQUOT and close succeeds; df shows the usage; a read-only
mount refuses changes; a revoked mount fails until it has a new certificate; fsck is clean. The control keeps every region up.
"""

import errno
import json
import os
import shutil
from contextlib import ExitStack
from pathlib import Path

from devcluster import DevCluster, run_script
from polling import poll_until
from tenant_mounts import BLOCK, LIMIT, fill_tenant, get_errno, mount_with_certificate, require_equal


def check_quota(cluster: DevCluster, blog: Path) -> None:
    require_equal("the accepted size", LIMIT - len(BLOCK), fill_tenant(blog / "first"))
    require_equal("the size elsewhere", LIMIT - len(BLOCK), (cluster.europe / "sites/blog/first").stat().st_size)
    for path in (blog, cluster.europe / "sites/blog/2027"):
        poll_until(lambda path=path: shutil.disk_usage(path).free == 0, timeout=60)
        require_equal("the result of df", (LIMIT, LIMIT, 0), tuple(shutil.disk_usage(path)))
    (row,) = json.loads(cluster.run_kivo("quota", "list", "--json").stdout)
    require_equal("the listed usage", ("/sites/blog", LIMIT, 4), (row["path"], row["used_bytes"], row["used_files"]))
    cluster.run_kivo("quota", "set", "/sites/blog", "--size", str(2 * LIMIT))
    require_equal("the accepted size after the raise", LIMIT, fill_tenant(blog / "2027/second"))
    # The kernel sends each of these appends in several requests.
    for block, access in ((BLOCK * 24 + b"x", os.O_WRONLY), (BLOCK * 7 + b"x", os.O_RDWR)):
        os.truncate(blog / "2027/second", 0)
        size = fill_tenant(blog / "2027/second", block, access)
        require_equal("the stored size of the appends", size, (cluster.europe / "sites/blog/2027/second").stat().st_size)
        require_equal("the appends' stop at the limit", True, abs(size - LIMIT) <= len(block))
    cluster.run_kivo("quota", "set", "/sites/blog", "--size", "none")


def check_revocation(cluster: DevCluster, blog: Path) -> None:
    cluster.run_kivo("cert", "revoke", "blog-web")
    sessions = json.loads(cluster.run_kivo("sessions", "--json").stdout)
    require_equal("the revoked sessions", [], [row for row in sessions if row["certificate"] == "blog-web"])
    require_equal("the error of a revoked mount", errno.EIO, get_errno((blog / "late").mkdir))
    shutil.rmtree(cluster.directory / "clients/blog-web")
    cluster.run_kivo("cert", "issue", "blog-web", "--region", "west", "--tenant", "blog")
    for name in ("tls.key", "tls.crt"):
        shutil.copy(cluster.directory / "clients/blog-web" / name, cluster.scratch / "blog-web-host")
    is_writable = poll_until(lambda: get_errno((blog / "renewed").mkdir) in (0, errno.EEXIST), timeout=120)
    require_equal("the success with the new certificate", True, is_writable)


def check(is_control: bool) -> None:
    with DevCluster() as cluster, ExitStack() as mounts:
        (cluster.east / "sites/blog/2027").mkdir(parents=True)
        (cluster.east / "sites/blog/2027/old").write_bytes(BLOCK)
        (cluster.east / "sites/shop").mkdir()
        cluster.run_kivo("tenant", "create", "blog", "/sites/blog")
        cluster.run_kivo("quota", "set", "/sites/blog", "--size", "16MiB")
        blog = mounts.enter_context(mount_with_certificate(cluster, "blog-web", "--tenant", "blog"))
        reader = mounts.enter_context(mount_with_certificate(cluster, "blog-cdn", "--tenant", "blog", "--read-only"))
        if not is_control:
            cluster.inject_fault("kill", "east")
        require_equal("the tenant's root", ["2027"], os.listdir(blog))
        require_equal("the content on the read-only mount", BLOCK, (reader / "2027/old").read_bytes())
        require_equal("the error of the read-only mount", errno.EROFS, get_errno((reader / "new").mkdir))
        sites = cluster.europe / "sites"
        error = get_errno(lambda: os.rename(sites / "blog/2027/old", sites / "shop/old"))
        require_equal("the error of a rename across the boundary", errno.EXDEV, error)
        check_quota(cluster, blog)
        check_revocation(cluster, blog)
        if not is_control:
            cluster.inject_fault("start", "east")
        cluster.run_kivo("status", "--wait-healthy", "2m", timeout=150)
        require_equal("the exit status of fsck", 0, cluster.run_kivo("fsck", check=False).returncode)


run_script(check)
