"""Trigger: europe loses the create of site/a/part1, and ignores the error of close. Meanwhile east removes the empty directory.
Expected: `find -name 'part*'` on europe fails or prints the file (promise 10). The control has no partition.
"""

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import lose_create, prepare_directory


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        site = cluster.europe / "directory/site"
        prepare_directory(site / "a")
        with lose_create(cluster, site / "a/part1", is_control) as is_written:
            cluster.run_command("find", cluster.east / "directory/site", "-mindepth", "1", "-type", "d", "-empty", "-delete")
        if not is_written:
            print("the open has waited for its commit, and has failed")
            return
        result = cluster.run_command("find", site, "-name", "part*", check=False)
        if result.returncode == 0 and "part1" not in result.stdout:
            raise PromiseBroken("an error or part1 from find", f"status 0 and {result.stdout!r}")


run_script(check)
