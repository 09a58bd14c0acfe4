"""Trigger: the S3 service answers 503 SlowDown for 15 s, from the first upload of a pack on.
Expected: the backup continues. S3 asks clients to back off while it scales, and requestTimeout gives a transfer 15 minutes "with its retries".
With --control the throttling lasts 0.5 s.
"""

import time
from collections.abc import Callable

from devcluster import DevCluster, PromiseBroken, run_script
from s3_server import Reply, build_error_reply, run_s3_server


def check(is_control: bool) -> None:
    throttled_times: list[float] = []

    def intercept_request(_: str, path: str, forward_request: Callable[[], Reply]) -> Reply:
        now = time.monotonic()
        if now - throttled_times[0] < (0.5 if is_control else 15) if throttled_times else "/packs/" in path:
            throttled_times.append(now)
            return build_error_reply(503, "SlowDown")
        return forward_request()

    with DevCluster("--shards", "2") as cluster, run_s3_server(cluster) as server:
        (cluster.east / "file").write_text("content")
        server.interceptor = intercept_request
        if (result := server.run_backup("create", "--no-encryption", "-q", check=False)).returncode != 0:
            raise PromiseBroken("a backup", f"a last attempt after {throttled_times[-1] - throttled_times[0]:.1f} s: {result.stderr.strip()}")


run_script(check)
