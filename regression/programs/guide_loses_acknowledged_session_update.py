"""With the settings of docs/guide/web-servers.md, a request is answered with 200 and its session update is lost.

Triggers, one request each: europe is cut off for 20 s while a request there runs, so that the check of `ready` passes under the lease;
and its daemon is killed while PHP saves the session, after the script has flushed the output buffers at shutdown, as WordPress does.
Expected: a server error, or the next counter from the next request in west. The control has no fault.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until, wait_until
from web_guide import WebHost, create_site, start_web_host

PARTITION_DURATION = 20
# The wait for the file `resume` stands for the time in which an application renders its page.
INDEX_SOURCE = """<?php
if (!session_start()) { http_response_code(500); exit; }
echo $_SESSION['counter'] = ($_SESSION['counter'] ?? 0) + 1;
if (isset($_GET['flush'])) register_shutdown_function('ob_end_flush');
if (isset($_GET['wait'])) {
    file_get_contents(getenv('SITE') . '/ready');
    touch(getenv('CONTROL') . '/started');
    for ($count = 0; $count < 4000 && !@unlink(getenv('CONTROL') . '/resume'); $count++) usleep(10000);
}
"""


def increment_counter(host: WebHost, session_id: str) -> int:
    """Returns the counter of the first request that has no server error."""
    body = poll_until(lambda: (response := host.send_request("/", session_id))[0] == 200 and response[1], timeout=30)
    if not body:
        raise PromiseBroken("a successful request within 30 s", "server errors")
    return int(body)


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor() as executor, ExitStack() as cleanup:
        create_site(cluster, INDEX_SOURCE)
        europe, west = (start_web_host(cluster, mount, cleanup) for mount in (cluster.europe, cluster.west))
        started_path, resume_path = (cluster.scratch / "web-europe-0" / name for name in ("started", "resume"))

        def kill_saving_daemon() -> None:
            # PHP's fsync begins with an fstat, which commits the buffered data.
            europe.wait_until_blocked("fuse_flush|fuse_fsync|fuse_update_get_attr")
            cluster.inject_fault("kill", "europe-0")

        for session_id, query, target, prolong_fault in (
            ("killed", "wait&flush", "europe-0", kill_saving_daemon),
            ("partitioned", "wait", "europe", lambda: time.sleep(PARTITION_DURATION)),
        ):
            if (counters := [increment_counter(host, session_id) for host in (west, europe)]) != [1, 2]:
                raise PromiseBroken("the counters 1 and 2", str(counters))
            request = executor.submit(europe.send_request, f"/?{query}", session_id)
            wait_until(started_path.exists, "the request has read its session")
            started_path.unlink()
            if not is_control:
                cluster.inject_fault("partition", target)
            resume_path.touch()
            if not is_control:
                prolong_fault()
                cluster.inject_fault("heal", target)
            response, counter = request.result(), increment_counter(west, session_id)
            expected_counters = [4] if response[0] < 500 or is_control else [3, 4]
            if counter not in expected_counters:
                raise PromiseBroken(f"a counter in {expected_counters} in west after {response} for the session {session_id}", str(counter))


run_script(check)
