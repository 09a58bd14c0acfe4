"""PHP acknowledges an upload whose writes were lost, and replaces a saved file with it, despite the refused rename (promise 10).

Trigger: upload_tmp_dir is on the volume, and the mount's daemon is killed after PHP's last write of an upload. It needs php-cli.
Expected: the request fails and the destination keeps its saved content, or it succeeds and the destination has the whole upload.
Actual: rename fails with EIO, so move_uploaded_file copies the incomplete file, which reads without an error, and returns true.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from devcluster import DevCluster, PromiseBroken, run_script
from ports import reserve_port

UPLOAD_SIZE = 50000
HANDLER_SOURCE = """<?php echo move_uploaded_file($_FILES["image"]["tmp_name"], getenv("DESTINATION")) ? "stored" : "failed";"""


def send_upload(port: int, content: bytes) -> bytes:
    header = b'--separator\r\nContent-Disposition: form-data; name="image"; filename="cover"\r\n\r\n'
    connection = HTTPConnection("127.0.0.1", port, timeout=90)
    connection.request("POST", "/", header + content + b"\r\n--separator--\r\n", {"Content-Type": "multipart/form-data; boundary=separator"})
    return connection.getresponse().read()


def is_flushing(process_id: int) -> bool:
    with open(f"/proc/{process_id}/stack") as stack:
        return "fuse_flush" in stack.read()


def find_daemon_process_id(cluster: DevCluster, mount_name: str) -> int:
    """Returns the child of the supervisor of mount_name."""
    rows = [line.split(None, 2) for line in cluster.run_command("ps", "-eww", "-o", "pid=,ppid=,args=").stdout.splitlines()]
    supervisors = {row[0] for row in rows if str(cluster.get_mount(mount_name)) in row[2].split()}
    return next(int(row[0]) for row in rows if row[1] in supervisors)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor() as executor:
        daemon_process_id = find_daemon_process_id(cluster, "europe-0")
        saved_content, uploaded_content = os.urandom(UPLOAD_SIZE), os.urandom(UPLOAD_SIZE)
        (cluster.europe / "tmp").mkdir()
        (cluster.europe / "cover").write_bytes(saved_content)
        handler = cluster.scratch / "upload.php"
        handler.write_text(HANDLER_SOURCE)
        port = reserve_port()
        server = subprocess.Popen(
            ["php", "-d", f"upload_tmp_dir={cluster.europe / 'tmp'}", "-S", f"127.0.0.1:{port}", handler],
            env=os.environ | {"DESTINATION": str(cluster.europe / "cover")},
        )
        try:
            time.sleep(2)
            upload = executor.submit(send_upload, port, uploaded_content)
            while not is_control and not upload.done():
                if is_flushing(server.pid):
                    os.kill(daemon_process_id, signal.SIGKILL)
                    break
            response = upload.result()
        finally:
            server.kill()
            server.wait()
        content = (cluster.west / "cover").read_bytes()
        if content != uploaded_content and (response == b"stored" or content != saved_content):
            raise PromiseBroken(f"the previous or the uploaded {UPLOAD_SIZE} bytes", f"{len(content)} bytes after the response {response!r}")


run_script(check)
