"""PHP acknowledges an upload whose writes were lost, and replaces a saved file with it, if any lock was lost too (promise 10).

Trigger: the daemon is killed while several PHP uploads are in progress, and while another process holds a lock, as a PHP session does.
A rename fails because of the lost lock, which records no refusal. The holder then closes its file, and PHP's copy succeeds.
Expected: each destination has its saved content or the whole upload. The control kills the daemon too, but holds no lock. It needs php-cli.
"""

import contextlib
import fcntl
import os
import subprocess
import time
from http.client import HTTPConnection

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_port

UPLOAD_SIZE, SERVER_COUNT = 50000, 24
RELEASE_DELAYS = (0.03, 0.06, 0.1, 0.13, 0.16, 0.2, 0.25, 0.3)
HANDLER_SOURCE = """<?php
$signal = fopen(getenv("SIGNAL_PATH"), "r");
flock($signal, LOCK_SH); // A local file. It stands for the work of a request before it moves its upload.
echo @move_uploaded_file($_FILES["image"]["tmp_name"], getenv("DESTINATION")) ? "stored" : "failed";
"""


def start_upload(port: int, content: bytes) -> HTTPConnection:
    header = b'--separator\r\nContent-Disposition: form-data; name="image"; filename="cover"\r\n\r\n'
    connection = HTTPConnection("127.0.0.1", port, timeout=90)
    connection.request("POST", "/", header + content + b"\r\n--separator--\r\n", {"Content-Type": "multipart/form-data; boundary=separator"})
    return connection


def is_flushing(process_id: int) -> bool:
    with open(f"/proc/{process_id}/stack") as stack:
        return "fuse_flush" in stack.read()


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, contextlib.ExitStack() as cleanup:
        saved_content, uploaded_content = os.urandom(UPLOAD_SIZE), os.urandom(UPLOAD_SIZE)
        handler, signal_path = cluster.scratch / "upload.php", cluster.scratch / "signal"
        handler.write_text(HANDLER_SOURCE)
        signal_file = cleanup.enter_context(open(signal_path, "w"))
        servers = {}
        for _ in range(SERVER_COUNT):
            port = reserve_port()
            directory = cluster.europe / str(port)
            directory.mkdir()
            servers[port] = subprocess.Popen(
                ["php", "-d", f"upload_tmp_dir={directory}", "-S", f"127.0.0.1:{port}", handler],
                env=os.environ | {"DESTINATION": str(directory / "cover"), "SIGNAL_PATH": str(signal_path)},
                stderr=subprocess.DEVNULL,
            )
            cleanup.callback(servers[port].wait)
            cleanup.callback(servers[port].kill)
            (cluster.east / str(port) / "cover").write_bytes(saved_content)
        time.sleep(2)
        if any(server.poll() is not None for server in servers.values()):
            raise RuntimeError("a PHP server did not start")
        for release_delay in RELEASE_DELAYS:
            lock_descriptor = os.open(cluster.europe / "session", os.O_RDWR | os.O_CREAT)
            if not is_control:
                fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
            fcntl.flock(signal_file, fcntl.LOCK_EX)
            connections = {port: start_upload(port, uploaded_content) for port in servers}
            deadline = time.monotonic() + 5
            while sum(is_flushing(server.pid) for server in servers.values()) < SERVER_COUNT // 2 and time.monotonic() < deadline:
                pass
            cluster.inject_fault("kill", "europe-0")
            time.sleep(4)
            fcntl.flock(signal_file, fcntl.LOCK_UN)
            time.sleep(release_delay)
            with contextlib.suppress(OSError):
                os.close(lock_descriptor)
            for port, connection in connections.items():
                response = connection.getresponse().read()
                content = (cluster.west / str(port) / "cover").read_bytes()
                if content not in (saved_content, uploaded_content):
                    raise PromiseBroken(f"the previous or the uploaded {UPLOAD_SIZE} bytes", f"{len(content)} bytes after the response {response!r} with release_delay {release_delay}")


run_script(check)
