"""`kivo rm -r` fails with ENOTEMPTY for paths that no longer exist and leaves the tree, instead of skipping a directory that was moved out.

Trigger: `tree/project`, whose subdirectories are in several shards, is moved out while the command is stopped.
Expected: exit status 0 and no tree. With --control nothing is moved.
"""

import signal
import subprocess
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=10ms,east-europe=10ms,west-europe=10ms") as cluster:
        for index in range(60):
            (leaf := cluster.scratch / f"tree/project/{index:02}").mkdir(parents=True)
            (leaf / "file").write_text("content")
        cluster.run_kivo("cp", "-rq", cluster.scratch / "tree", tree := cluster.east / "tree")
        arguments = [KIVO, "rm", "-rv", "--parallelism", "1", cluster.west / "tree"]
        command = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            assert command.stdout and command.stdout.readline()
            command.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            if not is_control:
                (tree / "project").rename(cluster.east / "kept")
            command.send_signal(signal.SIGCONT)
            messages = command.communicate(timeout=100)[1]
        finally:
            command.kill()
            command.wait()
        if command.returncode != 0 or tree.exists():
            actual = f"{command.returncode}, ENOTEMPTY {messages.count('not empty')} times, tree present: {tree.exists()}"
            raise PromiseBroken("exit status 0 and no tree", actual)


run_script(check)
