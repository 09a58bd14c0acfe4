"""Trigger: `kivo extract --strip-components 1 --replace` of an archive from `tar -c -C DIRECTORY .`, whose names start with "./".
Expected: the tree that `tar -x --strip-components 1` gives. GNU tar counts "." as the first component.
With --control the names start with "site/".
"""

from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def read_tree(root: Path) -> dict[str, str]:
    return {str(path.relative_to(root)): path.read_text() for path in sorted(root.rglob("*")) if path.is_file()}


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        source, reference, archive = cluster.scratch / "site", cluster.scratch / "reference", cluster.scratch / "site.tar.gz"
        for name in ("index.php", "config.php", "admin/index.php", "lib/database.php"):
            (source / name).parent.mkdir(parents=True, exist_ok=True)
            (source / name).write_text(name)
        cluster.run_command("tar", "-czf", archive, "-C", *((cluster.scratch, "site") if is_control else (source, ".")))
        reference.mkdir()
        cluster.run_command("tar", "-xf", archive, "-C", reference, "--strip-components", "1")
        cluster.run_kivo("cp", "-r", source, cluster.east)
        cluster.run_kivo("extract", archive, cluster.east / "site", "--strip-components", "1", "--replace")
        if (actual := read_tree(cluster.west / "site")) != (expected := read_tree(reference)):
            raise PromiseBroken(str(sorted(expected)), f"exit status 0 and {actual}")


run_script(check)
