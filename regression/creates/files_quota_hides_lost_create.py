"""Trigger: europe loses the create of a first part, and ignores the error of close. Meanwhile east saves the second part, which reaches a quota on files.
After the heal europe joins the files of the directory, three times.
Expected: each join fails or has the first part (promise 10), and a retry works after `rm`. The control has no partition.
"""

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import lose_create, prepare_directory


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        spool = cluster.europe / "blog/spool"
        prepare_directory(spool)
        cluster.run_kivo("quota", "set", "/blog", "--files", "1000")
        prepare_directory(spool)
        with lose_create(cluster, spool / "part1", is_control) as is_written:
            (cluster.east / "blog/spool/part2").write_text("second")
            cluster.run_kivo("quota", "set", "/blog", "--files", "1")
        if not is_written:
            print("the open has waited for its commit, and has failed")
            return
        for _ in range(3):
            result = cluster.run_command("sh", "-c", f"cat {spool}/*", check=False)
            if result.returncode == 0 and result.stdout != "first,second":
                raise PromiseBroken("an error or both parts", repr(result.stdout))
        cluster.run_kivo("quota", "set", "/blog", "--files", "1000")
        result = cluster.run_command("sh", "-c", f"cd {spool} && rm -f part1 && echo whole >> part1 && mv part1 whole", check=False)
        if result.returncode != 0:
            raise PromiseBroken("a successful retry", result.stderr)


run_script(check)
