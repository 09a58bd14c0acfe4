"""Trigger: europe is cut off as a program creates the file of a chunked upload, and the program ignores the error of the close that makes its only write.
After the heal, on the same mount and daemon, `dd seek=1 conv=notrunc && mv` adds the second part and publishes the file.
Promise (docs/design/creates.md, Lost creates): the mount keeps such a program from going on with the next part. GNU dd repeats a failed open with O_WRONLY if it has seek=.
Expected: the command fails, or the published file has both parts. The upload then succeeds if it starts again with the same commands.
In the control, dd appends without seek=, and so opens the file once.
"""

import contextlib
import time

from devcluster import DevCluster, PromiseBroken, run_script
from lost_uploads import open_during_partition, prepare_directory, repeat_missed_trigger, wait_for_session


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        directory = cluster.europe / "directory"
        prepare_directory(directory)
        (directory / "upload").write_text("old")
        (descriptor,) = open_during_partition(cluster, [directory / "upload.tmp"], False)
        with contextlib.suppress(OSError), open(descriptor, "w") as file:
            file.write("first,")
        time.sleep(10)  # The cluster ends the session some seconds after the mount has.
        cluster.inject_fault("heal", "all")
        wait_for_session(cluster, cluster.europe)
        write_part = f"dd of={directory}/upload.tmp bs=6 conv=notrunc,fsync"
        finish_upload = f"printf second | {write_part} {'oflag=append' if is_control else 'seek=1'} && mv {directory}/upload.tmp {directory}/upload"
        cluster.run_command("sh", "-c", finish_upload, check=False)
        if (content := (cluster.west / "directory/upload").read_text()) not in ("old", "first,second"):
            raise PromiseBroken("the old content or both parts", repr(content))
        result = cluster.run_command("sh", "-c", f"printf first, | {write_part} && {finish_upload}", check=False)
        if (content := (cluster.west / "directory/upload").read_text()) != "first,second":
            raise PromiseBroken("both parts after a retry", f"{content!r}: {result.stderr}")


run_script(repeat_missed_trigger(check))
