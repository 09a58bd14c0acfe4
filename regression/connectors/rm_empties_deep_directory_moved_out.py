"""`kivo rm -r` keeps deleting the deep files of a directory after that directory was moved out of the tree.

Trigger: `tree/project` has files 70 levels deep. While `kivo rm -r tree` is stopped, to fix the order, a user moves `project` out,
and a worker then saves a file through its descriptor of the deep directory.
Expected: the files that existed at the move, and the later one, are below the new path. With --control they are 50 levels deep.
--top moves `tree` itself, and --deep puts `project` at level 80.
"""

import os
import signal
import subprocess
import sys
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

DIRECTORY_COUNT = 60
PROJECT = "p/" * (79 if "--deep" in sys.argv else 0) + "project"


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--rtt", "east-west=10ms,east-europe=10ms,west-europe=10ms") as cluster:
        chain, tree, kept = "d/" * (50 if is_control else 70), cluster.east / "tree", cluster.east / "kept"
        for index in range(DIRECTORY_COUNT):
            (leaf := cluster.scratch / f"tree/{PROJECT}/{chain}{index:02}").mkdir(parents=True)
            (leaf / "file").write_text("content")
        cluster.run_kivo("cp", "-rq", cluster.scratch / "tree", tree)
        descriptor = os.open(tree / PROJECT / chain, os.O_RDONLY)
        command = subprocess.Popen([KIVO, "rm", "-rv", "--parallelism", "1", cluster.west / "tree"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            assert command.stdout and command.stdout.readline()
            command.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            (tree if "--top" in sys.argv else tree / PROJECT).rename(kept)
            upload = os.open(f"{DIRECTORY_COUNT - 1}/upload", os.O_WRONLY | os.O_CREAT, dir_fd=descriptor)
            os.write(upload, b"saved after the move")
            os.fsync(upload)
            os.close(upload)
            os.close(descriptor)
            command.send_signal(signal.SIGCONT)
            print(command.communicate(timeout=100)[1].replace("d/", "")[-400:])
        finally:
            command.kill()
            command.wait()
        leaf = kept / (PROJECT if "--top" in sys.argv else "") / chain
        file_count, has_upload = len(list(leaf.glob("*/file"))), any(leaf.glob("*/upload"))
        print(f"exit status {command.returncode}, {file_count} files, kept has {os.listdir(kept)}, tree present: {tree.exists()}")
        if not has_upload or file_count == 0:
            raise PromiseBroken("the upload and the remaining files at their paths", f"{file_count} files, upload present: {has_upload}")


run_script(check)
