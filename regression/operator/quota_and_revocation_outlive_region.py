"""Trigger: east, which leads the logs, is cut off while a tenant's mount and a mount in europe fill the tenant. Then the tenant's
certificate is revoked while its mount is frozen and holds a lock.
Expected: both writers get EDQUOT within the stated overshoot, and lose no accepted byte. When the revocation returns, the lock is
free, and the revoked mount's writes do not land, also after east is back. The control keeps every region connected.
"""

import fcntl
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, run_script
from extra_mount import list_children
from tenant_mounts import BLOCK, LIMIT, fill_tenant, get_errno, mount_with_certificate, require_equal

ALLOWANCE = 1 << 20


def check_quota(cluster: DevCluster, blog: Path, is_control: bool) -> None:
    paths = [blog / "2026/file", cluster.europe / "blog/2027/file"]
    for path in paths:
        path.write_bytes(BLOCK)
    if not is_control:
        cluster.inject_fault("partition", "east")
    # The writers start before the other regions have noticed the fault.
    with ThreadPoolExecutor() as writers:
        sizes = [len(BLOCK) + size for size in writers.map(fill_tenant, paths)]
    require_equal("the stored sizes", sizes, [(cluster.west / f"blog/{year}/file").stat().st_size for year in (2026, 2027)])
    require_equal(f"the stop of {sizes} near the limit", True, abs(sum(sizes) - LIMIT) <= len(paths) * ALLOWANCE)


def find_daemon_pid(mount: Path) -> int:
    def is_supervisor(process: Path) -> bool:
        try:
            arguments = (process / "cmdline").read_bytes().split(b"\0")
        except OSError:
            return False
        return arguments[1:2] == [b"mount"] and bytes(mount) in arguments

    (supervisor,) = filter(is_supervisor, Path("/proc").glob("[0-9]*"))
    (daemon_pid,) = list_children(int(supervisor.name))
    return daemon_pid


def check_revocation(cluster: DevCluster, blog: Path) -> None:
    daemon_pid, held = find_daemon_pid(blog), os.open(blog / "2026/file", os.O_WRONLY)
    fcntl.flock(held, fcntl.LOCK_EX)
    os.kill(daemon_pid, signal.SIGSTOP)
    try:
        cluster.run_kivo("cert", "revoke", "blog-web")
        with open(cluster.europe / "blog/2026/file", "rb") as successor:
            require_equal("the error of the next lock", 0, get_errno(lambda: fcntl.flock(successor, fcntl.LOCK_EX | fcntl.LOCK_NB)))
    finally:
        get_errno(lambda: os.kill(daemon_pid, signal.SIGCONT))  # The supervisor may have replaced the daemon.
    require_equal("the success of a revoked write", False, get_errno(lambda: (os.pwrite(held, b"late", 0), os.fsync(held))) == 0)
    get_errno(lambda: os.close(held))


def check(is_control: bool) -> None:
    with DevCluster() as cluster:
        for year in (2026, 2027):
            (cluster.west / f"blog/{year}").mkdir(parents=True)
        cluster.run_kivo("quota", "set", "/blog", "--size", str(LIMIT))
        with mount_with_certificate(cluster, "blog-web", "--tenant", "blog") as blog:
            check_quota(cluster, blog, is_control)
            check_revocation(cluster, blog)
        if not is_control:
            cluster.inject_fault("heal", "east")
        cluster.run_kivo("status", "--wait-healthy", "2m", timeout=150)
        require_equal("the start of the locked file", BLOCK[:4], (cluster.west / "blog/2026/file").read_bytes()[:4])
        require_equal("the exit status of fsck --repair", 0, cluster.run_kivo("fsck", "--repair", check=False).returncode)
        require_equal("the tenant's root", ["2026", "2027"], sorted(os.listdir(cluster.west / "blog")))


run_script(check)
