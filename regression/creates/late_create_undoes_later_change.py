"""Trigger: europe opens new files just as it is cut off, and writes to each. After its lease has expired, east takes each name: by link,
by an exclusive create, by a rename, or by a save that it then unlinks. Europe returns while its session lives, so its creates arrive late.
Expected: on every mount each name has east's content, and the unlinked one is absent (promise 9). The control has no partition.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import (
    FIRST_PART, TriggerMissed, open_during_partition, prepare_directory, repeat_missed_trigger, require_agreement, require_tree, start_first_write,
)
from saves import CREATE_FLAGS, save_file

CONTENT = b"saved by east"


def save_and_unlink(path: Path) -> None:
    save_file(path, CONTENT, CREATE_FLAGS)
    path.unlink()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        europe, east, west = (mount / "directory" for mount in (cluster.europe, cluster.east, cluster.west))
        changes = {
            "linked": lambda path: os.link(cluster.east / "link_source", path),
            "exclusive": lambda path: save_file(path, CONTENT, CREATE_FLAGS | os.O_EXCL),
            "renamed": lambda path: os.rename(cluster.east / "rename_source", path),
            "unlinked": save_and_unlink,
        }
        for name in ("link_source", "rename_source"):
            save_file(cluster.east / name, CONTENT, CREATE_FLAGS)
        prepare_directory(europe)
        names = ["untouched", *changes]
        writes = [start_first_write(descriptor) for descriptor in open_during_partition(cluster, (europe / name for name in names), is_control)]
        if is_control:
            for name, write in zip(changes, writes[1:]):
                write.result(60)
                (east / name).unlink()
        try:
            with ThreadPoolExecutor(len(changes)) as executor:
                list(executor.map(lambda name: changes[name](east / name), changes))
        except FileExistsError as error:
            raise PromiseBroken("no file in east from a create in a region that is cut off", str(error)) from error
        finally:
            cluster.inject_fault("heal", "all")
        is_untouched_written, *_ = [write.result(60) for write in writes]
        expected = {name: CONTENT for name in changes if name != "unlinked"}
        if not is_untouched_written:
            raise TriggerMissed("the partition has ended europe's session, so no create has arrived late")
        require_tree(expected | {"untouched": FIRST_PART}, east, west)
        require_agreement(east, europe)


run_script(repeat_missed_trigger(check))
