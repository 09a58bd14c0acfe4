"""Trigger: europe opens a new file just as it is cut off for about 4 s, so its session lives. East then opens the same name with O_CREAT.
Expected: europe's write succeeds after the heal, because racing creates open one file (promise 7). The control has no partition.
"""

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import FIRST_PART, open_during_partition, prepare_directory, repeat_missed_trigger, require_tree, start_first_write


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        prepare_directory(cluster.europe / "directory")
        (descriptor,) = open_during_partition(cluster, [cluster.europe / "directory/file"], is_control)
        write = start_first_write(descriptor)
        open(cluster.east / "directory/file", "a").close()
        cluster.inject_fault("heal", "all")
        if not write.result(60):
            raise PromiseBroken("a successful write", "an error")
        require_tree({"file": FIRST_PART}, cluster.west / "directory")


run_script(repeat_missed_trigger(check))
