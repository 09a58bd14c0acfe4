"""Loopback ports that the kernel assigns to no other socket while the script runs."""

import socket

RESERVING_SOCKETS: list[socket.socket] = []


def reserve_port() -> int:
    """Returns a port on which a server that sets SO_REUSEADDR, as Go and PHP do, can listen, also after a restart.

    The reserving socket stays bound and never listens. So bind to port 0 and connect skip the port, and connections to
    it are refused while no server listens.
    """
    reserving_socket = socket.socket()
    reserving_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserving_socket.bind(("127.0.0.1", 0))
    RESERVING_SOCKETS.append(reserving_socket)
    return reserving_socket.getsockname()[1]


def reserve_address() -> str:
    return f"127.0.0.1:{reserve_port()}"
