"""With the settings of docs/guide/web-servers.md, a script gets an empty request body after a daemon's death, and its 200 is sent.

Trigger: PHP keeps each request body of over 16 KiB in upload_tmp_dir. The daemon dies before the script reads php://input.
The script replaces a saved document with that body, and checks fwrite, fsync and rename.
Expected: a server error, or the whole body in the document.
The control kills nothing.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPConnection

import web_guide
from devcluster import DevCluster, PromiseBroken, run_script
from polling import wait_until

# The wait for the file `resume` stands for the start of an application.
INDEX_SOURCE = """<?php
touch(getenv('CONTROL') . '/started');
for ($count = 0; $count < 40000 && !@unlink(getenv('CONTROL') . '/resume'); $count++) usleep(1000);
$body = file_get_contents('php://input');
$path = getenv('SITE') . '/uploads/document';
$file = fopen("$path.new", 'w');
if ($body !== false && $file && fwrite($file, $body) === strlen($body) && fsync($file) && rename("$path.new", $path)) echo 'stored';
else http_response_code(500);
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster, ThreadPoolExecutor() as executor, ExitStack() as cleanup:
        web_guide.create_site(cluster, INDEX_SOURCE)
        (cluster.east / "uploads/document").write_bytes(b"saved version")
        host, content = web_guide.start_web_host(cluster, cluster.europe, cleanup), os.urandom(200_000)

        def send_body() -> int:
            connection = HTTPConnection("127.0.0.1", host.port, timeout=90)
            connection.request("POST", "/", content, {"Content-Type": "application/octet-stream"})
            return connection.getresponse().status

        request = executor.submit(send_body)
        wait_until((cluster.scratch / "web-europe-0/started").exists, "the script runs", interval=0.001)
        if not is_control:
            cluster.restart_daemon("europe-0")
        (cluster.scratch / "web-europe-0/resume").touch()
        status, actual = request.result(), (cluster.west / "uploads/document").read_bytes()
        if status < 500 and actual != content:
            raise PromiseBroken(f"the {len(content)} bytes of the request after status {status}", f"{len(actual)} bytes")


run_script(check)
