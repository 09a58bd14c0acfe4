"""Trigger: during `kivo backup verify` and `kivo backup prune`, a reverse proxy before the S3 service answers requests for packs
with its own 404 page, as it does while it has no route to the service.
Expected: an error about the service. minio-go reports NoSuchKey for any 404 whose body is no S3 error.
With --control the proxy answers 502.
"""

from collections.abc import Callable

from devcluster import DevCluster, PromiseBroken, run_script
from s3_server import Reply, run_s3_server


def check(is_control: bool) -> None:
    def intercept_request(_: str, path: str, forward_request: Callable[[], Reply]) -> Reply:
        return (502 if is_control else 404, {"Content-Type": "text/plain"}, b"no route\n") if "/packs/" in path else forward_request()

    with DevCluster("--shards", "2") as cluster, run_s3_server(cluster) as server:
        (cluster.east / "file").write_text("content")
        server.run_backup("create", "--no-encryption")
        server.interceptor = intercept_request
        errors = [server.run_backup(*arguments, "-q", check=False).stderr.splitlines()[-1] for arguments in (["verify"], ["prune", "--keep", "1"])]
        server.interceptor = None
        server.run_backup("verify")
        if any("damaged" in error for error in errors):
            raise PromiseBroken("no report of damage for an intact backup", str(errors))


run_script(check)
