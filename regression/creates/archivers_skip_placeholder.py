"""Trigger: europe loses the create of site/a/part1, and ignores the error of close. Meanwhile east removes the empty directory, and makes it again.
Expected: git, zip and Python's make_archive fail or include part1 (promise 10). The control has no partition.
"""

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import lose_create, prepare_directory

COMMANDS = (
    "export GIT_DIR=$0/git GIT_WORK_TREE=. && git init -q && git add -A && git ls-files",
    "zip -qr $0/zip.zip . && python3 -m zipfile -l $0/zip.zip",
    "python3 -c \"import shutil; shutil.make_archive('$0/python', 'zip', '.')\" && python3 -m zipfile -l $0/python.zip",
)


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        site, east = cluster.europe / "directory/site", cluster.east / "directory/site"
        prepare_directory(site / "a")
        with lose_create(cluster, site / "a/part1", is_control) as is_written:
            cluster.run_command("find", east, "-mindepth", "1", "-type", "d", "-empty", "-delete")
            (east / "a").mkdir(exist_ok=True)
            (east / "a/part2").write_text("second")
        if not is_written:
            print("the open has waited for its commit, and has failed")
            return
        results = {command: cluster.run_command("sh", "-c", f"cd {site} && {command}", cluster.scratch, check=False) for command in COMMANDS}
        if incomplete := [command for command, result in results.items() if result.returncode == 0 and "part1" not in result.stdout]:
            raise PromiseBroken("an error or part1 from each command", f"status 0 without part1 from {incomplete}")


run_script(check)
