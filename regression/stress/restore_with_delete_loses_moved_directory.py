"""Trigger: no fault. A directory of 1,500 files, which fills 95% of its tenant, has been moved DEPTH levels down since the snapshot. The depth only delays the removal.
`kivo restore --delete` restores the tenant.
Promise (CHANGELOG.md): a restore "needs quota only for its result".
Expected: status 0, and every file at its former path. In the control, the directory has 600 files, which fill the same share.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script

FILE_COUNT, CONTROL_FILE_COUNT, FILE_SIZE = int(os.environ.get("FILE_COUNT", "1500")), 600, 4096
DEPTH = int(os.environ.get("DEPTH", "400"))


def check(is_control: bool) -> None:
    file_count = CONTROL_FILE_COUNT if is_control else FILE_COUNT
    with DevCluster("--shards", "4") as cluster:
        source, site = cluster.scratch / "source", cluster.east / "site"
        source.joinpath(*["z"] * DEPTH).mkdir(parents=True)
        (source / "images").mkdir()
        for index in range(file_count):
            (source / f"images/{index}").write_bytes(os.urandom(FILE_SIZE))
        cluster.run_kivo("import", source, "/site")
        cluster.run_kivo("quota", "set", "/site", "--size", f"{file_count * FILE_SIZE * 21 // 20}B")
        cluster.run_kivo("snapshot", "create", "saved")
        (site / "images").rename(site.joinpath(*["z"] * DEPTH, "images"))
        result = cluster.run_kivo("restore", "--snapshot", "saved", "--delete", "/site", check=False, timeout=240)
        restored_count = len(os.listdir(site / "images"))
        total_count = sum(len(names) for _, _, names in os.walk(site))
        print(result.stdout, result.stderr[-300:])
        if result.returncode or restored_count != file_count:
            raise PromiseBroken(
                f"status 0 and {file_count} restored files", f"status {result.returncode}, {restored_count} restored files and {total_count} in the tenant"
            )


run_script(check)
