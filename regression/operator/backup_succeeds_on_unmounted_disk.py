"""Trigger: the repository is MOUNT_POINT/kivo, as in docs/operations/backups.md, and its file system is not mounted during one `kivo backup create`.
Expected: that run fails, because its exit status is the only alert (the same page).
With --control the file system stays mounted.
"""

import json

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        disk, mount_point, key = cluster.scratch / "disk", cluster.scratch / "backups", cluster.scratch / "backup.key"
        disk.mkdir()
        mount_point.mkdir()
        flags = ("--repository", mount_point / "kivo", "--key", key)
        cluster.run_kivo("backup", "new-key", key)
        success_count = 0
        for is_mounted in (True, is_control, True):
            if is_mounted:
                cluster.run_command("mount", "--bind", disk, mount_point)
            try:
                success_count += cluster.run_kivo("backup", "create", *flags, check=False).returncode == 0
            finally:
                cluster.run_command("umount", mount_point, check=False)
        backup_count = len(json.loads(cluster.run_kivo("backup", "list", "--json", "--repository", disk / "kivo", "--key", key).stdout))
        if backup_count != success_count:
            snapshot_count = cluster.run_kivo("snapshot", "list").stdout.count("backup-")
            raise PromiseBroken(f"{success_count} backups after {success_count} successful runs", f"{backup_count}, and {snapshot_count} snapshots")


run_script(check)
