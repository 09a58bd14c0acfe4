"""Trigger: a mount with --subdir in europe loses the create of batch/part1, and ignores the error of close. Meanwhile east removes the empty directory.
Expected: `tar` of the mount's root fails or has the first part (promise 10). The control has no partition.
"""

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import lose_create, prepare_directory
from polling import wait_until


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        mount = cluster.scratch / "site"
        mount.mkdir()
        prepare_directory(cluster.europe / "directory/site")
        configuration_path = cluster.directory / "clients/europe/client.yaml"
        cluster.run_kivo("mount", "--config", configuration_path, "--subdir", "/directory/site", "--detach", "--log-file", cluster.scratch / "log", mount)
        try:
            prepare_directory(mount / "batch")
            with lose_create(cluster, mount / "batch/part1", is_control) as is_written:
                cluster.run_command("find", cluster.east / "directory/site", "-mindepth", "1", "-type", "d", "-empty", "-delete")
            if not is_written:
                print("the open has waited for its commit, and has failed")
                return
            wait_until(lambda: cluster.run_command("mktemp", "-p", mount, check=False).returncode == 0, "the mount has a session")
            result = cluster.run_command("tar", "c", "-C", mount, ".", check=False)
            if result.returncode == 0 and "first," not in result.stdout:
                raise PromiseBroken("an error or the first part from tar", f"status 0, and the listing {cluster.run_command('ls', mount).stdout!r}")
        finally:
            cluster.run_command("umount", "--lazy", mount, check=False)


run_script(check)
