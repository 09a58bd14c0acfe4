"""Trigger: a prune has compacted a pack, and a restore has credentials with s3:GetObject alone. For those, Amazon S3 answers 403
and not 404 if a key is absent (API reference, GetObject). The proxy applies that rule.
Expected: the restore succeeds with "only read access" (docs/operations/backups.md, Pruning), as it does before the prune.
With --control there is no prune.
"""

import os
from collections.abc import Callable

from devcluster import DevCluster, PromiseBroken, run_script
from s3_server import Reply, build_error_reply, run_s3_server


def allow_only_get_object(method: str, path: str, forward_request: Callable[[], Reply]) -> Reply:
    if method == "GET" and "list-type=" not in path and (reply := forward_request())[0] != 404:
        return reply
    return build_error_reply(403, "AccessDenied")


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, run_s3_server(cluster) as server:
        (cluster.east / "kept").write_bytes(os.urandom(2 << 20))
        (cluster.east / "deleted").write_bytes(os.urandom(10 << 20))
        server.run_backup("create", "--no-encryption")
        (cluster.east / "deleted").unlink()
        server.run_backup("create")
        if not is_control:
            server.run_backup("prune", "--keep", "1")
        server.interceptor = allow_only_get_object
        if (result := server.run_backup("restore", "latest", "/", "--to-local", cluster.scratch / "copy", "-q", check=False)).returncode != 0:
            raise PromiseBroken("a restored file", str(result.stderr.splitlines()[1:]))


run_script(check)
