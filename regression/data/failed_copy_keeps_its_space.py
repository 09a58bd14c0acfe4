"""After a copy has failed because it does not fit, a much smaller one fails too, for about a minute.

Trigger: no fault. `kivo cp` copies 400 MiB to a volume with 230 MiB of space, and fails. Another then copies 160 MiB.
Expected: the second copy succeeds, since the volume is empty. The control leaves out the first.
Actual: the chunks that the failed commit has stored keep their space until the sweep finds them.
"""

import os

from devcluster import DevCluster, PromiseBroken, run_script

LARGE_SIZE_MIB, SMALL_SIZE_MIB = 400, 160


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--capacity", "256MiB") as cluster:
        content = os.urandom(1 << 20)
        large, small = cluster.directory / "large", cluster.directory / "small"
        large.write_bytes(content * LARGE_SIZE_MIB)
        small.write_bytes(content * SMALL_SIZE_MIB)
        if not is_control:
            result = cluster.run_kivo("cp", large, "kivo:/large", check=False)
            if "no space" not in result.stderr:
                raise RuntimeError(f"the first copy did not fail for lack of space: {result.stderr}")
        result = cluster.run_kivo("cp", small, "kivo:/small", check=False)
        if result.returncode:
            raise PromiseBroken("a copy to the empty volume", " ".join(result.stderr.split()))
        if (cluster.west / "small").read_bytes() != small.read_bytes():
            raise PromiseBroken("the copied content", "other bytes")


run_script(check)
