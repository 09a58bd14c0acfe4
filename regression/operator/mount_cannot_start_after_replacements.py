"""Trigger: the nodes of east and west are replaced. A client keeps its first cluster.yaml, which has a discovery address for each
region, and whose only remaining node is europe-node-0. Then europe fails.
Expected: a new mount in east works (brief: the volume keeps serving when a region is down, and instances come and go).
The control gives the client the new cluster.yaml, without discovery. --drain only drains all three initial nodes, and kills none.
"""

import contextlib
import json
import re
import socket
import sys
import threading
import time

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_address, reserve_port


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def start_resolver(proxy_address: str, records: dict[str, str]) -> str:
    """Returns the address of a proxy that replaces each CONNECT target by its value in records, and forwards to proxy_address."""
    listener = socket.create_server(("127.0.0.1", 0))
    proxy_host, proxy_port = proxy_address.split(":")

    def serve_tunnel(client: socket.socket) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection((proxy_host, int(proxy_port))) as proxy:
            request = client.recv(4096).decode()
            for name, address in records.items():
                request = request.replace(name, address)
            proxy.sendall(request.encode())
            threading.Thread(target=forward_bytes, args=(client, proxy), daemon=True).start()
            forward_bytes(proxy, client)

    def accept_connections() -> None:
        while True:
            threading.Thread(target=serve_tunnel, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def check(is_control: bool) -> None:
    is_drain = "--drain" in sys.argv
    regions = ("east", "west", "europe") if is_drain else ("east", "west")
    with DevCluster("--shards", "2") as cluster:
        (cluster.east / "file").write_text("saved")
        path = cluster.directory / "clients/east-0/cluster.yaml"
        configuration = path.read_text()
        initial_addresses = dict(re.findall(r"region: (\S+)\s+address: (\S+)", configuration))
        discovery = {region: f"localhost:{reserve_port()}" for region in initial_addresses}
        records = {discovery[region]: address for region, address in initial_addresses.items()}
        configuration += f"discovery: {json.dumps(discovery)}\n"
        for region in regions:
            records[discovery[region]] = reserve_address()
            cluster.run_kivo("node", "add", region, records[discovery[region]])
        if not is_control:
            path.write_text(configuration)
            client_path = path.with_name("client.yaml")
            settings = client_path.read_text()
            proxy_address = re.search(r"proxy: (\S+)", settings)[1]
            client_path.write_text(settings.replace(proxy_address, start_resolver(proxy_address, records)))
        cluster.inject_fault("start", "all")
        for region in regions:
            cluster.run_kivo("node", "drain" if is_drain else "remove", f"{region}-node-0")
        cluster.run_kivo("status", "--wait-healthy", "60s")
        cluster.inject_fault("stop", "east-0")
        if not is_drain:
            cluster.inject_fault("kill", "europe")
            time.sleep(5)
        result = cluster.run_kivo("dev", "fault", "start", "east-0", "--dir", cluster.directory, check=False, timeout=40)
        if result.returncode or (cluster.east / "file").read_text() != "saved":
            raise PromiseBroken("a working mount", repr(result.stderr[-300:]))


run_script(check)
