#!/usr/bin/env python3
"""Times a save's path with bare TCP and fdatasync, as the floor of a run on many machines.

A client sends 10 KiB to a node of its region. That node syncs them and forwards them to a node of the nearest region,
which syncs them too. The server has no authentication, so run it on a private network only.

    scripts/scale_probe.py serve --listen 0.0.0.0:7402 --file /data/probe --peer west-0:7402
    scripts/scale_probe.py measure --start 1800000000 --duration 600 east-0:7402 east-1:7402 > probe.json
"""

import argparse
import itertools
import json
import os
import socket
import sys
import threading
import time

PAYLOAD_SIZE = 10 << 10
PERIOD_SECONDS = 0.25
TIMEOUT_SECONDS = 5
# The first byte of a request. A ping has no payload, and a copy is not forwarded.
PING, SAVE, COPY = b"p", b"s", b"c"


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def connect(address: tuple[str, int]) -> socket.socket:
    connection = socket.create_connection(address, TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def receive(connection: socket.socket, byte_count: int) -> bytes:
    content = b""
    while len(content) < byte_count:
        if not (part := connection.recv(byte_count - len(content))):
            raise ConnectionError(f"the connection ended after {len(content)} of {byte_count} bytes")
        content += part
    return content


def serve_connection(connection: socket.socket, descriptor: int, peer_address: tuple[str, int]) -> None:
    peer = None
    try:
        while True:
            if (kind := receive(connection, 1)) != PING:
                payload = receive(connection, PAYLOAD_SIZE)
                if kind == SAVE:
                    peer = peer or connect(peer_address)
                    peer.sendall(COPY + payload)
                os.pwrite(descriptor, payload, 0)
                os.fdatasync(descriptor)
                if peer and kind == SAVE:
                    receive(peer, 1)
            connection.sendall(kind)
    except OSError:
        connection.close()


def serve(arguments: argparse.Namespace) -> None:
    descriptor = os.open(arguments.file, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    os.unlink(arguments.file)
    with socket.create_server(arguments.listen, backlog=1024) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            threading.Thread(target=serve_connection, args=(listener.accept()[0], descriptor, arguments.peer), daemon=True).start()


def measure(arguments: argparse.Namespace) -> None:
    """Prints [second, milliseconds] pairs by kind. The first exchange of a connection is not timed, and one that fails is counted."""
    connections: dict[tuple[str, int], socket.socket] = {}
    samples: dict[str, list[tuple[float, float]]] = {"ping": [], "save": [], "failed": []}
    requests = {"save": SAVE + os.urandom(PAYLOAD_SIZE), "ping": PING}
    for index, address in enumerate(itertools.cycle(arguments.addresses)):
        time.sleep(max(0, arguments.start + index * PERIOD_SECONDS - time.time()))
        if (second := round(time.time() - arguments.start, 2)) >= arguments.duration:
            break
        try:
            if is_new := address not in connections:
                connections[address] = connect(address)
            for name, request in requests.items():
                start_time = time.monotonic()
                connections[address].sendall(request)
                receive(connections[address], 1)
                if not is_new:
                    samples[name].append((second, round(1000 * (time.monotonic() - start_time), 2)))
        except OSError:
            connections.pop(address, None)
            samples["failed"].append((second, 0))
    json.dump(samples, sys.stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    server = commands.add_parser("serve")
    server.add_argument("--listen", type=parse_address, required=True)
    server.add_argument("--file", required=True, help="a new file on the node's disk")
    server.add_argument("--peer", type=parse_address, required=True, help="the server on a node of the nearest region")
    server.set_defaults(run=serve)
    client = commands.add_parser("measure")
    client.add_argument("--start", type=float, required=True, help="Unix time")
    client.add_argument("--duration", type=int, required=True, help="seconds")
    client.add_argument("addresses", type=parse_address, nargs="+", help="the servers of this region")
    client.set_defaults(run=measure)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
