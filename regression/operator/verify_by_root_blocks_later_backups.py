"""Trigger: an unprivileged user owns a repository in a directory, and root runs `kivo backup verify` on it once.
Expected: that user's next backup succeeds, since "any of the commands may run at once" (docs/operations/backups.md).
With --control the owner verifies. With --restore root runs `kivo backup restore --to-local`.
"""

import shutil
import sys

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

USER_ID = 65534


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        home = cluster.scratch / "home"
        home.mkdir()
        for name in ("admin.yaml", "cluster.yaml", "ca.crt", "tls.crt", "tls.key"):
            shutil.copy(cluster.directory / name, home)
        shutil.copy(KIVO, home / "kivo")
        cluster.run_command("chown", "-R", f"{USER_ID}:{USER_ID}", home)
        as_owner = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups", home / "kivo")
        repository = ("--repository", home / "repository")
        create = (*as_owner, "backup", "create", "--no-encryption", "--config", home / "admin.yaml", *repository)
        (cluster.east / "file").write_text("content")
        cluster.run_command(*create)
        read = ("restore", "latest", "/", "--to-local", home / "copy") if "--restore" in sys.argv else ("verify",)
        cluster.run_command(*(as_owner if is_control else (KIVO,)), "backup", *read, *repository)
        if (result := cluster.run_command(*create, check=False)).returncode != 0:
            raise PromiseBroken("a second backup", result.stderr.strip())


run_script(check)
