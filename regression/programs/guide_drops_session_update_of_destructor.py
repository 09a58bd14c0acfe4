"""With the check-volume.php of docs/guide/web-servers.md, a session update that an object makes in its destructor is dropped, with 200 and no fault.

Trigger: a script keeps its cart in an object that stores it in $_SESSION in __destruct. PHP's own handler writes the session after all destructors.
Expected: the requests answer 1, 2 and 3, as without check-volume.php.
The control runs the same script without check-volume.php.
"""

from contextlib import ExitStack

from devcluster import DevCluster, PromiseBroken, run_script
from web_guide import create_site, start_web_host

INDEX_SOURCE = """<?php
final class Cart {
    public int $itemCount;
    public function __construct() { $this->itemCount = $_SESSION['item_count'] ?? 0; }
    public function __destruct() { $_SESSION['item_count'] = $this->itemCount; }
}
session_start();
$cart = new Cart();
echo ++$cart->itemCount;
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ExitStack() as cleanup:
        create_site(cluster, INDEX_SOURCE)
        host = start_web_host(cluster, cluster.east, cleanup)
        if is_control:
            (cluster.scratch / "web-east-0/check-volume.php").write_text("<?php\n")
        responses = [host.send_request("/") for _ in range(3)]
        if responses != (expected := [(200, b"1"), (200, b"2"), (200, b"3")]):
            raise PromiseBroken(str(expected), str(responses))


run_script(check)
