"""`kivo snapshot diff` omits the path through which a hard-linked file was modified.

Trigger: no fault. `site/config` is a second link of `store/config`, and is rewritten between two snapshots. So is `site/single`,
whose two earlier links in other directories were removed before the first snapshot.
Promise (docs/guide/snapshots.md, Comparing): the command "lists the paths that were added, removed, modified or renamed between
two snapshots". docs/guide/watching.md recommends it as "a feed without gaps".
Expected: the output has `M /site/config` and `M /site/single`.
Control: each file has only ever had its name in `site`.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        store, staging, site = (cluster.east / name for name in ("store", "staging", "site"))
        for directory in (store, staging, site):
            directory.mkdir()
        for name in ("config", "single"):
            ((site if is_control else store) / name).write_text("old")
            if not is_control:
                os.link(store / name, site / name)
        if not is_control:
            os.link(store / "single", staging / "single")
            (staging / "single").unlink()
            (store / "single").unlink()
        cluster.run_kivo("snapshot", "create", "before")
        for name in ("config", "single"):
            (site / name).write_text("new")
        cluster.run_kivo("snapshot", "create", "after")
        lines = cluster.run_kivo("snapshot", "diff", "before", "after").stdout.splitlines()
        if missing := {"M /site/config", "M /site/single"} - set(lines):
            raise PromiseBroken(f"the lines {sorted(missing)}", f"{lines}")


run_script(check)
