"""Trigger: while europe is down, east and west save a file, and then both lose `metadata/state`. Then all nodes start.
Expected: the volume is repaired, because europe's state and the logs of the other two hold all of it.
Actual: europe lacks entries and the other two lack a state, so none is elected. The control keeps west's state.
"""

import json
import shutil

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as cluster:
        cluster.inject_fault("kill", "europe")
        (cluster.east / "file").write_text("content")
        cluster.inject_fault("kill", "all")
        for region in ["east"] if is_control else ["east", "west"]:
            shutil.rmtree(cluster.directory / f"nodes/{region}-node-0/data/metadata/state")
        cluster.inject_fault("start", "all")
        status = json.loads(cluster.run_kivo("status", "--json", "--wait-healthy", "45s", check=False).stdout)
        if not status["healthy"]:
            raise PromiseBroken("a healthy volume", str(status["problems"][:3]))


run_script(check)
