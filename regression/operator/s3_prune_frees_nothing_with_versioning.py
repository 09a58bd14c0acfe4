"""Trigger: the bucket has versioning, and `kivo backup prune` deletes a backup of 32 MiB.
Expected: it reports the bytes that it has freed, and says why if those are none.
With --control the bucket has no versioning.
"""

import json
import os
import re

from devcluster import DevCluster, PromiseBroken, run_script
from s3_server import BUCKET, S3Server, run_s3_server

FILE_SIZE = 32 << 20
VERSIONING = b'<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>Enabled</Status></VersioningConfiguration>'


def get_stored_size(server: S3Server) -> int:
    status, _, body = server.send_request("GET", f"/{BUCKET}?versions&prefix=kivo/")
    assert status == 200, body
    return sum(map(int, re.findall(rb"<Size>(\d+)</Size>", body)))


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster, run_s3_server(cluster) as server:
        assert is_control or server.send_request("PUT", f"/{BUCKET}?versioning", VERSIONING)[0] == 200
        (cluster.east / "file").write_bytes(os.urandom(FILE_SIZE))
        server.run_backup("create", "--no-encryption")
        (cluster.east / "file").unlink()
        server.run_backup("create")
        previous_size = get_stored_size(server)
        result = server.run_backup("prune", "--keep", "1", "--json")
        reported_size, freed_size = json.loads(result.stdout)["freed_bytes"], previous_size - get_stored_size(server)
        if abs(reported_size - freed_size) > FILE_SIZE // 32:
            raise PromiseBroken(f"{reported_size} freed bytes, as reported", str(freed_size))
        if freed_size < FILE_SIZE // 2 and "version" not in result.stderr:
            raise PromiseBroken("freed space, or a message about versions", result.stderr.strip())


run_script(check)
