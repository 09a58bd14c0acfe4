"""With the check-volume.php of docs/guide/web-servers.md, a script that sets its own session handler always gets 503, with no fault.

Trigger: a script stores its sessions elsewhere, as in a database. The guide allows that: such a script "must check its own writes".
Expected: the requests answer 1, 2 and 3. The control runs the same script without check-volume.php.
"""

from contextlib import ExitStack

from devcluster import DevCluster, PromiseBroken, run_script
from web_guide import create_site, start_web_host

INDEX_SOURCE = """<?php
final class OwnHandler implements SessionHandlerInterface {
    public function open(string $path, string $name): bool { return true; }
    public function close(): bool { return true; }
    public function read(string $id): string { return (string) @file_get_contents(getenv('CONTROL') . "/$id"); }
    public function write(string $id, string $data): bool { return file_put_contents(getenv('CONTROL') . "/$id", $data) !== false; }
    public function destroy(string $id): bool { return true; }
    public function gc(int $lifetime): int { return 0; }
}
session_set_save_handler(new OwnHandler(), false);
session_start();
echo $_SESSION['count'] = ($_SESSION['count'] ?? 0) + 1;
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, ExitStack() as cleanup:
        create_site(cluster, INDEX_SOURCE)
        host = start_web_host(cluster, cluster.east, cleanup)
        if is_control:
            (cluster.scratch / "web-east-0/check-volume.php").write_text("<?php\n")
        responses = [host.send_request("/") for _ in range(3)]
        if responses != (expected := [(200, b"1"), (200, b"2"), (200, b"3")]):
            raise PromiseBroken(str(expected), str(responses))


run_script(check)
