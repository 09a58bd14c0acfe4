"""Trigger: europe loses the create of site/a/part1, and ignores the error of close. Meanwhile east removes the empty directory, and makes it again.
Expected: Python's make_archive fails or includes part1. It ignores the EIO of stat, so this is a limit. The control has no partition.
"""

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import lose_create, prepare_directory

COMMAND = "python3 -c \"import shutil; shutil.make_archive('$0/python', 'zip', '.')\" && python3 -m zipfile -l $0/python.zip"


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
        result = cluster.run_command("sh", "-c", f"cd {site} && {COMMAND}", cluster.scratch, check=False)
        if result.returncode == 0 and "part1" not in result.stdout:
            raise PromiseBroken("an error or part1 in the archive", f"status 0 and {result.stdout!r}")


run_script(check)
