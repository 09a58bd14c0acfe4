"""Restores of one tree that run at once all succeed, and leave temporary hard links.

Trigger: `kivo backup restore` runs three times at once for a tree with hard links. "Any of the commands may run at once."
Expected: if all exit with 0, the tree equals its source. The control runs one after the other.
"""

import os
import subprocess

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

DIRECTORY_COUNT, ATTEMPT_COUNT = 30, 20


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        source, tree = cluster.scratch / "tree", cluster.east / "tree"
        for index in range(DIRECTORY_COUNT):
            (source / str(index)).mkdir(parents=True)
            (source / f"{index}/file").write_bytes(os.urandom(index * 10_000))
            os.link(source / f"{index}/file", source / f"{index}/link")
        repository = ("--repository", cluster.scratch / "repository")
        cluster.run_kivo("cp", "-r", source, cluster.east)
        cluster.run_kivo("backup", "create", "--no-encryption", *repository)
        arguments = ("backup", "restore", "latest", "/tree", *repository)
        for _ in range(ATTEMPT_COUNT):
            cluster.run_kivo("rm", "-r", tree)
            processes = []
            for _ in range(3):
                processes.append(subprocess.Popen([KIVO, *arguments, "-q", "--config", cluster.directory / "admin.yaml"]))
                if is_control:
                    processes[-1].wait()
            if any([process.wait() for process in processes]):
                continue
            extra_names = [str(path.relative_to(tree)) for path in tree.rglob(".kivo-partial-*")]
            separated_count = sum(not (tree / f"{index}/file").samefile(tree / f"{index}/link") for index in range(DIRECTORY_COUNT))
            if extra_names or separated_count:
                raise PromiseBroken("the source's tree", f"{separated_count} separated links and {len(extra_names)} extra names, such as {extra_names[:1]}")


run_script(check)
