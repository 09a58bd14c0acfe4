"""An administrative command succeeds beside unrelated commands in another region.

Trigger: europe's links have 500 ms of delay. Four loops in east change the quotas of four tenants, as a bulk update with `xargs -P 4` does.
An operator in europe revokes a certificate.
Expected: the revocation succeeds within 30 s.
--control: the loops run `kivo quota list`.
"""

import subprocess
import threading
import time

from devcluster import KIVO, DevCluster, PromiseBroken, run_script

LOOP_COUNT = 4


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "1") as cluster:
        settings = [line for line in (cluster.directory / "admin.yaml").read_text().splitlines() if not line.startswith("region:")]
        for region in ("east", "europe"):
            # The proxy of the region's clients adds the round trips between regions.
            client_settings = (cluster.directory / f"clients/{region}/client.yaml").read_text().splitlines()
            location = [line for line in client_settings if line.startswith(("region:", "proxy:"))]
            (cluster.directory / f"admin-{region}.yaml").write_text("\n".join([*settings, *location, ""]))
        for index in range(LOOP_COUNT):
            (cluster.east / f"site{index}").mkdir()
        creations = [subprocess.Popen([KIVO, "tenant", "create", f"site{index}", f"/site{index}", "--config", cluster.directory / "admin-east.yaml"],
                                      stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for index in range(LOOP_COUNT)]
        if any(creation.wait() for creation in creations):
            raise RuntimeError("kivo tenant create failed")
        cluster.run_kivo("cert", "issue", "leaked", "--region", "west")
        cluster.inject_fault("delay", "europe", "500ms")
        is_stopping, statuses = threading.Event(), []

        def change_quotas(index: int) -> None:
            while not is_stopping.is_set():
                arguments = ["list"] if is_control else ["set", f"/site{index}", "--files", str(1_000_000 + len(statuses))]
                command = [KIVO, "quota", *arguments, "--config", cluster.directory / "admin-east.yaml"]
                statuses.append(subprocess.run(command, capture_output=True).returncode)

        for index in range(LOOP_COUNT):
            threading.Thread(target=change_quotas, args=(index,), daemon=True).start()
        time.sleep(2)
        start = time.monotonic()
        result = cluster.run_kivo("cert", "revoke", "leaked", "--config", cluster.directory / "admin-europe.yaml", check=False, timeout=90)
        duration = time.monotonic() - start
        is_stopping.set()
        print(f"revocation: {duration:.1f} s; east ran {len(statuses)} commands, of which {sum(map(bool, statuses))} failed")
        if result.returncode != 0 or duration > 30:
            raise PromiseBroken("the revocation to succeed within 30 s", f"status {result.returncode} after {duration:.0f} s: {result.stderr.strip()}")


run_script(check)
