"""Trigger: with TZ=Asia/Tokyo, a zip archive without an extended timestamp is written and then extracted.
Expected: "Times and links are kept" (docs/guide/copying.md, Archives). An MS-DOS time is local time, as `unzip` reads it.
With --control the time zone is UTC.
"""

import os
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        source, archive, zone = cluster.scratch / "index.php", cluster.scratch / "site.zip", "TZ=UTC" if is_control else "TZ=Asia/Tokyo"
        expected = int(time.time()) // 2 * 2
        source.write_text("content")
        os.utime(source, (expected, expected))
        cluster.run_command("env", zone, "python3", "-m", "zipfile", "--create", archive, source)
        cluster.run_command("env", zone, "unzip", "-q", archive, "-d", cluster.scratch / "reference")
        assert (cluster.scratch / "reference" / source.name).stat().st_mtime == expected
        cluster.run_command("env", zone, KIVO, "extract", archive, cluster.east / "site")
        if (actual := (cluster.west / "site" / source.name).stat().st_mtime) != expected:
            raise PromiseBroken(f"the modification time {expected}", f"one that is {actual - expected:+.0f} s from it")


run_script(check)
