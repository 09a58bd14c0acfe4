"""In a full tenant, an overwrite that keeps a header destroys the rest of the saved file, and then fails with EDQUOT.

Trigger: the limit is below the usage. `dd seek=1` truncates a file to its first 128 KiB, and 5 s later writes as many bytes as it has removed.
Promise: a quota refuses only growth, so an overwrite of the same size succeeds.
Expected: the file has its previous size.
With --control, dd has seek=0, and so truncates the file to 0.
"""

from devcluster import DevCluster, PromiseBroken, run_script

MIB = 1 << 20
FILE_SIZE = 4 * MIB  # Above the allowance.


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        directory = cluster.east / "blog"
        directory.mkdir()
        (directory / "image").write_bytes(b"o" * FILE_SIZE)
        (directory / "archive").write_bytes(b"a" * (12 * MIB))
        cluster.run_kivo("quota", "set", "/blog", "--size", "8MiB")
        offset = 0 if is_control else 128 << 10
        pipeline = f'{{ sleep 5; head -c {FILE_SIZE - offset} /dev/zero; }} | dd of="$0" bs=128K seek={offset >> 17}'
        result = cluster.run_command("sh", "-c", pipeline, directory / "image", check=False)
        if (size := (cluster.west / "blog/image").stat().st_size) != FILE_SIZE:
            raise PromiseBroken(f"an overwrite that leaves {FILE_SIZE} bytes", f"{size} bytes after {result.stderr.splitlines()[0]!r}")


run_script(check)
