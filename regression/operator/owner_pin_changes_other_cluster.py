"""Trigger: `kivo owner pin MOUNT europe`, where MOUNT belongs to one cluster and KIVO_CONFIG to another.
Expected: a refusal, or a pin of MOUNT. Actual: exit status 0. MOUNT stays unpinned, and the whole other volume is pinned to europe.
The control uses the configuration of the mount's cluster.
"""

import json

from devcluster import DevCluster, PromiseBroken, run_script


def is_root_pinned(cluster: DevCluster) -> bool:
    return json.loads(cluster.run_kivo("owner", cluster.east, "--json").stdout)["pinned"]


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4") as staging, DevCluster("--shards", "4") as production:
        configured = staging if is_control else production
        status = configured.run_kivo("owner", "pin", staging.east, "europe", check=False).returncode
        is_staging_pinned, is_production_pinned = is_root_pinned(staging), is_root_pinned(production)
        if is_production_pinned or is_staging_pinned != (status == 0):
            raise PromiseBroken("a refusal or a pin of staging", f"{status=}, {is_staging_pinned=}, {is_production_pinned=}")


run_script(check)
