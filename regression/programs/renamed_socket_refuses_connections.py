"""A listening Unix socket refuses connections, and a FIFO loses its reader, just after another mount renames them.

Trigger: west listens on a socket, reads a FIFO and has just used both names. East renames them. There is no fault.
Expected: on west, connect and a non-blocking open for writing succeed by the new names, as in the control, which renames on west.
Actual: ECONNREFUSED and ENXIO, because for 2 s each lookup of the new name gives the kernel a second inode.
"""

import errno
import os
import socket

from devcluster import DevCluster, PromiseBroken, run_script


def connect_socket(path: str) -> None:
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(path)


def open_fifo(path: str) -> None:
    os.close(os.open(path, os.O_WRONLY | os.O_NONBLOCK))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, socket.socket(socket.AF_UNIX) as listener:
        renaming_mount = cluster.west if is_control else cluster.east
        errors = []
        os.chdir(cluster.west)
        try:
            listener.bind("socket.new")
            listener.listen(8)
            os.mkfifo("fifo.new")
            reader = os.open("fifo.new", os.O_RDONLY | os.O_NONBLOCK)
            for name, open_endpoint in (("socket", connect_socket), ("fifo", open_fifo)):
                open_endpoint(f"{name}.new")
                os.rename(renaming_mount / f"{name}.new", renaming_mount / name)
                try:
                    open_endpoint(name)
                except OSError as error:
                    errors.append(f"{errno.errorcode[error.errno]} for the {name}")
            os.close(reader)
        finally:
            os.chdir("/")
        if errors:
            raise PromiseBroken("both endpoints to be reachable by their new names", " and ".join(errors))


run_script(check)
