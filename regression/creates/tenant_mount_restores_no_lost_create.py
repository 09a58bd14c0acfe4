"""Trigger: a mount with a tenant's certificate is cut off until its session ends, while it saves the first part of two uploads.
It ignores the error of close. No name is removed. After the heal west appends the second part of one, and renames it.
Expected: as for any other mount, both creates are restored, and west publishes no second part alone (promise 10).
The control uses an unrestricted certificate.
"""

import contextlib
import os
import re
import time

from devcluster import DevCluster, PromiseBroken, run_script
from extra_mount import ExtraMount
from polling import wait_until

NAMES = ("continued", "listed")


def issue_configuration(cluster):
    """Returns the path of a tenant's client.yaml that uses the proxy of europe."""
    cluster.run_kivo("tenant", "create", "blog", "/blog")
    cluster.run_kivo("cert", "issue", "blog-web", "--tenant", "blog", "--region", "europe")
    (path,) = cluster.directory.glob("**/blog-web/client.yaml")
    proxy = re.search("^proxy:.*", (cluster.directory / "clients/europe/client.yaml").read_text(), re.MULTILINE)[0]
    path.write_text(re.sub("^proxy:.*\n", "", path.read_text(), flags=re.MULTILINE) + proxy + "\n")
    return path


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(9)
        (cluster.europe / "blog").mkdir()
        mount = ExtraMount(cluster)
        tenant_path = issue_configuration(cluster)
        mount.arguments[2] = cluster.directory / "clients/europe/client.yaml" if is_control else tenant_path
        with mount:
            directory, west = (mount.path / "blog" if is_control else mount.path) / "spool", cluster.west / "blog/spool"
            directory.mkdir()
            for index in range(3):
                (directory / f"earlier{index}").write_text("earlier")
            cluster.inject_fault("partition", "europe")
            descriptors = []
            try:
                descriptors.extend(os.open(directory / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644) for name in NAMES)
            except OSError as error:
                print(f"an open has waited for its commit, and has failed with {error}")
                cluster.inject_fault("heal", "all")
                for descriptor in descriptors:
                    with contextlib.suppress(OSError):
                        os.close(descriptor)
                return
            for descriptor in descriptors:
                os.write(descriptor, b"first,")
            for descriptor in descriptors:
                with contextlib.suppress(OSError):
                    os.close(descriptor)
            # The cluster ends the session some seconds after the mount has.
            time.sleep(10)
            cluster.inject_fault("heal", "all")
            # This listing waits for the marks.
            wait_until(lambda: cluster.run_command("ls", directory, check=False).returncode == 0, "the mount has a session")
            names = sorted(os.listdir(directory))
            print(f"listing: {names}")
            with open(west / "continued", "a") as file:
                file.write("second")
            with contextlib.suppress(OSError):
                os.rename(west / "continued", west / "published")
            if (west / "published").exists():
                raise PromiseBroken("a failed rename", f"the published content {(west / 'published').read_text()!r}, after the listing {names}")
            if "listed" not in names:
                raise PromiseBroken("a restored file", f"the listing {names}")


run_script(check)
