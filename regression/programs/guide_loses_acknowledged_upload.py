"""With the settings of docs/guide/web-servers.md, an upload is answered with 200 and no region can serve it.

Trigger: the mount's daemon is killed while PHP waits in the close of the upload, whose error PHP ignores. The check of `ready`
succeeds under the new daemon. A delay on europe's links keeps that close from returning before it is seen.
Expected: a server error, or the whole upload in every region. The next upload succeeds, and one that PHP had to put on the local disk is refused.
The control kills nothing.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from devcluster import DevCluster, PromiseBroken, run_script
from polling import poll_until
from web_guide import create_site, start_web_host

INDEX_SOURCE = """<?php
if (move_uploaded_file($_FILES['image']['tmp_name'], getenv('SITE') . '/uploads/' . $_GET['name'])) echo 'stored';
else http_response_code(500);
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor() as executor, ExitStack() as cleanup:
        create_site(cluster, INDEX_SOURCE)
        host, content = start_web_host(cluster, cluster.europe, cleanup), os.urandom(1_500_000)

        def send_upload(name: str) -> bool:
            """Reports whether the upload was acknowledged."""
            response = host.send_request(f"/?name={name}", upload=content)
            if response[0] >= 500:
                return False
            for mount in (cluster.east, cluster.west, cluster.europe):
                try:
                    saved_content = (mount / "uploads" / name).read_bytes()
                except OSError as error:
                    raise PromiseBroken(f"the upload in {mount.name} after {response}", str(error)) from error
                if saved_content != content:
                    raise PromiseBroken(f"the upload in {mount.name} after {response}", f"{len(saved_content)} other bytes")
            return True

        if not send_upload("first"):
            raise PromiseBroken("a successful upload without a fault", "a server error")
        cluster.inject_fault("delay", "europe", "200ms")
        is_acknowledged = executor.submit(send_upload, "second")
        if not is_control:
            host.wait_until_blocked("fuse_flush")
            os.kill(cluster.get_daemon_pid("europe-0"), signal.SIGKILL)
        is_acknowledged.result()
        cluster.inject_fault("heal", "europe")
        if not poll_until(lambda: send_upload("third"), timeout=30):
            raise PromiseBroken("a successful upload within 30 s of the fault", "server errors")
        (cluster.east / "incoming").chmod(0)
        if send_upload("fourth"):
            raise PromiseBroken("a server error for an upload on the local disk", "200")


run_script(check)
