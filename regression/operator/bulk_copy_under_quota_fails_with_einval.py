"""Trigger: no fault. `kivo import`, `kivo restore`, `kivo backup restore` and `kivo cp` each copy 6 directories with a file of 1 MB into an empty tenant of 12 MiB.
Promise (docs/operations/tenants.md, Quotas; docs/guide/snapshots.md, Restoring): only a call that would exceed a limit fails, and with EDQUOT.
Expected: status 0 and all files. In the control, the tenants have no limit.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script

DIRECTORY_COUNT, FILES_PER_DIRECTORY, FILE_SIZE = 6, 1, 1_000_000


def check(is_control: bool) -> None:
    with DevCluster("--rtt", "east-west=2ms,east-europe=4ms,west-europe=4ms") as cluster:
        source, repository = cluster.scratch / "source", ["--repository", cluster.scratch / "repository"]
        for directory_index in range(DIRECTORY_COUNT):
            (source / f"month-{directory_index}").mkdir(parents=True)
            for file_index in range(FILES_PER_DIRECTORY):
                (source / f"month-{directory_index}/image-{file_index}").write_bytes(os.urandom(FILE_SIZE))
        cluster.run_kivo("import", source, "/original")
        cluster.run_kivo("snapshot", "create", "saved")
        cluster.run_kivo("backup", "create", "--no-encryption", *repository)
        commands = {
            "import": ["import", source, "/import"],
            "restore": ["restore", "--snapshot", "saved", "/original", "--to", "/restore"],
            "backup": ["backup", "restore", *repository, "latest", "/original", "--to", "/backup"],
            "cp": ["cp", "-r", source, cluster.east / "cp"],
        }
        failures = []
        for name, arguments in commands.items():
            (cluster.east / name).mkdir()
            cluster.run_kivo("quota", "set", f"/{name}", "--size", "none" if is_control else "12MiB")
            result = cluster.run_kivo(*arguments, check=False)
            if result.returncode:
                failures.append(f"{name}: {result.stderr.count('invalid argument')} files with EINVAL")
        if failures:
            raise PromiseBroken(f"{DIRECTORY_COUNT * FILES_PER_DIRECTORY} files from each command", "; ".join(failures))


run_script(check)
