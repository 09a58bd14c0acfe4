"""Trigger: a process on west has its working directory in drafts/book, and east renames that to published/book.
Expected: 5 s later, "../notes" is published/notes, and drafts can be renamed into the working directory.
Actual: ".." is still drafts, so the read and the save use the wrong file, and the valid rename fails with EINVAL.
With --control west makes the first rename itself.
"""

import os
import time
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.east / "drafts" / "book").mkdir(parents=True)
        (cluster.east / "published").mkdir()
        (cluster.east / "drafts" / "notes").write_text("draft notes")
        (cluster.east / "published" / "notes").write_text("published notes")
        violations = []
        os.chdir(cluster.west / "drafts" / "book")
        try:
            renaming_mount = cluster.west if is_control else cluster.east
            os.rename(renaming_mount / "drafts" / "book", renaming_mount / "published" / "book")
            time.sleep(5)
            if os.listdir(cluster.west / "drafts") != ["notes"] or not (cluster.west / "published" / "book").is_dir():
                raise RuntimeError("west does not see the rename by absolute paths")

            content = Path("../notes").read_text()
            if content != "published notes":
                violations.append(f"../notes read {content!r}")
            Path("../notes").write_text("new notes")
            contents = [(cluster.europe / name / "notes").read_text() for name in ("drafts", "published")]
            if contents != ["draft notes", "new notes"]:
                violations.append(f"after a save of ../notes, drafts/notes and published/notes hold {contents}")
            try:
                os.rename(cluster.west / "drafts", "old-drafts")
            except OSError as error:
                violations.append(f"rename of drafts into published/book failed with {error.strerror!r}")
        finally:
            os.chdir("/")
        if violations:
            raise PromiseBroken("relative paths to follow the moved directory", "; ".join(violations))


run_script(check)
