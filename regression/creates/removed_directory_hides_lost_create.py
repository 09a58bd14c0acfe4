"""Trigger: europe loses the create of site/a/b/part1, and ignores the error of close. Meanwhile east removes the empty directories.
After the heal and a restart of its daemon, europe copies and moves site. Then west makes the directories again, and europe joins their files.
Expected: each of those fails or has the first part, however often it is repeated (promise 10), and works again after `rm -r`. The control has no partition.
"""

import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import lose_create, prepare_directory


def check(is_control):
    with DevCluster("--shards", "4") as cluster:
        site = cluster.europe / "directory/site"
        prepare_directory(site / "a/b")
        with lose_create(cluster, site / "a/b/part1", is_control) as is_written:
            cluster.run_command("find", cluster.east / "directory/site", "-mindepth", "1", "-type", "d", "-empty", "-delete")
        if not is_written:
            print("the open has waited for its commit, and has failed")
            return

        def run_shell(command):
            return cluster.run_command("sh", "-c", f"cd {site.parent} && {command}", check=False)

        def require_first_part(*commands):
            for command in 2 * commands:
                result = run_shell(command)
                if result.returncode == 0 and "first," not in result.stdout:
                    raise PromiseBroken(f"an error or the first part from `{command}`", repr(result.stdout.replace("\0", "")))

        copy, move = "tar c site", "mv site published && mv published site && find site -type f -exec cat {} +"
        require_first_part(copy, move)
        # The daemon updates the slots of closed files twice a second.
        time.sleep(1)
        cluster.restart_daemon("europe-0")
        require_first_part(copy, move)
        (cluster.west / "directory/site/a/b").mkdir(parents=True, exist_ok=True)
        (site / "a/b/part2").write_text("second")
        require_first_part("cat site/a/b/*", copy, move)
        result = run_shell("rm -rf site && mkdir -p site/a/b && echo whole >> site/a/b/part1 && mv site/a/b/part1 site/whole && mv site published")
        if result.returncode != 0:
            raise PromiseBroken("a successful retry", result.stderr)


run_script(check)
