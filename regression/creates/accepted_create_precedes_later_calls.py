"""Trigger: europe creates a file in its own directory. Right after open returns, another mount changes the name or the directory.
Then europe is cut off just before three more creates. East saves two of their names, and unlinks one of those.
Expected: each call follows the create. After the partition, only the creates of those two names fail, so does the fsync of their
directory, and east's changes stay. The control calls fsync after each open, and has no partition.
"""

import errno
import os
import time

from devcluster import DevCluster, PromiseBroken, run_script

CREATE_FLAGS = os.O_WRONLY | os.O_CREAT


def get_outcome(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def read_content(path):
    return path.read_bytes() if path.exists() else None


def start_save(path, is_control):
    start_time = time.monotonic()
    descriptor = os.open(path, CREATE_FLAGS, 0o644)
    print(f"open of {path.parent.name}/{path.name} took {(time.monotonic() - start_time) * 1000:.0f} ms")
    os.write(descriptor, b"first")
    if is_control:
        os.fsync(descriptor)
    return descriptor


# Each case has a call on the directory, its expected outcome, and the expected content of the file.
CASES = {
    "rmdir": (os.rmdir, "ENOTEMPTY", b"first"),
    "replace-directory": (lambda directory: os.rename(f"{directory}.empty", directory), "ENOTEMPTY", b"first"),
    "link": (lambda directory: os.link(f"{directory}.source", directory / "file"), "EEXIST", b"first"),
    "mkdir": (lambda directory: os.mkdir(directory / "file"), "EEXIST", b"first"),
    "exclusive": (lambda directory: os.open(directory / "file", CREATE_FLAGS | os.O_EXCL), "EEXIST", b"first"),
    "save": (lambda directory: (directory / "file").write_bytes(b"2nd"), "success", b"2nd"),
    "replace": (lambda directory: os.rename(f"{directory}.source", directory / "file"), "success", b"source"),
}


def make_owned_directory(path):
    """A new directory's listing is not leased once it has received a file, so no other mount's cache prevents an acceptance."""
    path.mkdir()
    (path / "earlier").write_bytes(b"earlier")
    (path / "earlier").unlink()


def check_races(cluster, mount_name, is_control):
    for case_name, (call, expected_outcome, expected_content) in CASES.items():
        name, other = f"{mount_name}-{case_name}", cluster.get_mount(mount_name)
        (other / f"{name}.empty").mkdir()
        (other / f"{name}.source").write_bytes(b"source")
        make_owned_directory(cluster.europe / name)
        (other / name).stat()
        descriptor = start_save(cluster.europe / name / "file", is_control)
        actual = get_outcome(call, other / name), get_outcome(os.close, descriptor), read_content(other / name / "file")
        if actual != (expected_outcome, "success", expected_content):
            raise PromiseBroken(f"{expected_outcome} and {expected_content!r} for {name}", repr(actual))


def check_partition(cluster):
    names, europe, east = ("untouched", "saved", "unlinked"), cluster.europe / "partition", cluster.east / "partition"
    make_owned_directory(europe)
    (europe / "unrelated").write_bytes(b"unrelated")
    directory_descriptor = os.open(europe, os.O_RDONLY)
    cluster.inject_fault("partition", "europe")
    descriptors = [start_save(europe / name, False) for name in names]
    for name in names[1:]:
        (east / name).write_bytes(b"2nd")
    (east / "unlinked").unlink()
    (east / "unrelated").rename(east / "renamed")
    cluster.inject_fault("heal", "europe")
    actual = [get_outcome(os.fsync, directory_descriptor)]
    actual += [(get_outcome(os.close, descriptor), read_content(east / name)) for name, descriptor in zip(names, descriptors)]
    expected = ["EIO", ("success", b"first"), ("EIO", b"2nd"), ("EIO", None)]
    if actual != expected:
        raise PromiseBroken(repr(expected), repr(actual))
    (east / "saved").rename(east / "published")
    os.close(directory_descriptor)


def check(is_control):
    with DevCluster("--shards", "4", "--mounts-per-region", "2") as cluster:
        # Europe owns its directories only after its failback.
        time.sleep(8)
        for mount_name in ("east-0", "west-0", "europe-1"):
            check_races(cluster, mount_name, is_control)
        if not is_control:
            check_partition(cluster)


run_script(check)
