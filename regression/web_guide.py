"""nginx and PHP-FPM, configured by the code blocks of docs/guide/web-servers.md. Only paths and the port are replaced."""

import re
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path

from devcluster import DevCluster
from polling import wait_until
from ports import reserve_port

GUIDE_PATH = Path("docs/guide/web-servers.md")


@dataclass(frozen=True)
class WebHost:
    port: int
    fpm_process_id: int

    def send_request(self, path: str, session_id: str = "visitor", upload: bytes | None = None) -> tuple[int, bytes]:
        """Returns the status and the body. An upload is sent as the field `image`."""
        headers, body = {"Cookie": f"PHPSESSID={session_id}"}, None
        if upload is not None:
            headers["Content-Type"] = "multipart/form-data; boundary=separator"
            body = b'--separator\r\nContent-Disposition: form-data; name="image"; filename="image"\r\n\r\n' + upload + b"\r\n--separator--\r\n"
        connection = HTTPConnection("127.0.0.1", self.port, timeout=90)
        connection.request("GET" if upload is None else "POST", path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()

    def wait_until_blocked(self, function_pattern: str) -> None:
        """Waits until the PHP worker stays for 0.1 s in a kernel function that matches function_pattern."""
        worker_process_id = int(Path(f"/proc/{self.fpm_process_id}/task/{self.fpm_process_id}/children").read_text())

        def is_blocked() -> bool:
            for _ in range(5):
                if not re.search(function_pattern, Path(f"/proc/{worker_process_id}/stack").read_text()):
                    return False
                time.sleep(0.025)
            return True

        wait_until(is_blocked, f"PHP waits in {function_pattern}", interval=0.005)


def read_code_block(language: str, site: Path) -> str:
    """Returns the guide's first block of language, with site in place of /srv/blog."""
    block = re.search(rf"```{language}\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL)
    if not block:
        raise RuntimeError(f"{GUIDE_PATH} has no block of {language}")
    return block[1].replace("/srv/blog", str(site))


def create_site(cluster: DevCluster, index_source: str) -> None:
    """Runs the guide's first commands in the root of the volume, and publishes index_source as index.php."""
    cluster.run_command("sh", "-ec", read_code_block("sh", cluster.east))
    (cluster.east / "releases/1").mkdir()
    (cluster.east / "releases/1/index.php").write_text(index_source)
    (cluster.east / "current").symlink_to("releases/1")


def is_listening(family: socket.AddressFamily, address: str | tuple[str, int]) -> bool:
    with socket.socket(family) as probe:
        return probe.connect_ex(address) == 0


def start_web_host(cluster: DevCluster, mount: Path, cleanup: ExitStack) -> WebHost:
    """Starts both servers on mount, with one PHP worker. Scripts get SITE, and CONTROL, a local directory that they can write."""
    directory, port = cluster.scratch / f"web-{mount.name}", reserve_port()
    directory.mkdir()
    shutil.chown(directory, "www-data")
    for parent in (cluster.directory, mount.parent):
        parent.chmod(0o755)
    socket_path = directory / "php-fpm.sock"
    (directory / "check-volume.php").write_text(read_code_block("php", mount))
    (directory / "php-fpm.conf").write_text(
        f"[global]\nerror_log = {directory}/php-fpm.log\n"
        f"[www]\nuser = www-data\nlisten = {socket_path}\nlisten.owner = www-data\npm = static\npm.max_children = 1\n"
        f"env[SITE] = {mount}\nenv[CONTROL] = {directory}\n" + read_code_block("ini", mount).replace("/etc/php", str(directory))
    )
    server = read_code_block("nginx", mount).replace("listen 80", f"listen 127.0.0.1:{port}").replace("/run/php", str(directory))
    shutil.copy("/etc/nginx/fastcgi_params", directory)
    temporary_paths = "".join(f"{module}_temp_path {directory}/{module};\n" for module in ("client_body", "fastcgi", "proxy", "scgi", "uwsgi"))
    (directory / "nginx.conf").write_text(
        f"daemon off;\nuser www-data;\npid {directory}/nginx.pid;\nevents {{}}\nhttp {{\naccess_log off;\n{temporary_paths}{server}}}\n"
    )

    def start_server(*arguments: str | Path) -> int:
        process = subprocess.Popen(arguments)
        cleanup.callback(process.wait, 60)
        cleanup.callback(process.terminate)
        return process.pid

    fpm_process_id = start_server("/usr/sbin/php-fpm8.2", "--nodaemonize", "--fpm-config", directory / "php-fpm.conf")
    start_server("/usr/sbin/nginx", "-e", "stderr", "-c", directory / "nginx.conf")
    wait_until(lambda: is_listening(socket.AF_UNIX, str(socket_path)) and is_listening(socket.AF_INET, ("127.0.0.1", port)), "both servers listen")
    return WebHost(port, fpm_process_id)
