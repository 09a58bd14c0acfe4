"""After an O_APPEND write, the descriptor's offset is not the end of its record.

Trigger: east has a log open for appending, west appends and closes, and east appends. Expected: the offset is the file's size.
Actual: it lacks west's record, because the reply to a WRITE holds only a count. With --control west appends before east opens the log.
"""

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        (cluster.west / "log").write_bytes(b"west " if is_control else b"")
        with open(cluster.east / "log", "ab", buffering=0) as log:
            if not is_control:
                with open(cluster.west / "log", "ab") as other_log:
                    other_log.write(b"west ")
            log.write(b"east")
            offset = log.tell()
        if offset != (size := len((cluster.europe / "log").read_bytes())):
            raise PromiseBroken(f"offset {size}", str(offset))


run_script(check)
