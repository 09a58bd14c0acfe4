"""With the check-volume.php of docs/guide/web-servers.md, a session change that the script discards is saved, with 200 and no fault.

Trigger: an error handler calls ob_clean, and then session_abort to discard a half-made change.
Expected: each request sees a balance of 100, as without check-volume.php, which the control leaves out.
"""

from contextlib import ExitStack

from devcluster import DevCluster, PromiseBroken, run_script
from web_guide import create_site, start_web_host

INDEX_SOURCE = """<?php
session_start();
$balance = $_SESSION['balance'] ?? 100;
try {
    $_SESSION['balance'] = $balance - 30;
    throw new RuntimeException('the order failed');
} catch (RuntimeException) {
    if (ob_get_level()) ob_clean();
    session_abort();
}
echo $balance;
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, ExitStack() as cleanup:
        create_site(cluster, INDEX_SOURCE)
        host = start_web_host(cluster, cluster.east, cleanup)
        if is_control:
            (cluster.scratch / "web-east-0/check-volume.php").write_text("<?php\n")
        responses = [host.send_request("/") for _ in range(3)]
        if responses != (expected := [(200, b"100")] * 3):
            raise PromiseBroken(str(expected), str(responses))


run_script(check)
