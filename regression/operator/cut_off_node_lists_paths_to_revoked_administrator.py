"""Trigger: east is cut off, and an administrator's certificate is then revoked.
Expected: once the revocation has returned, "no node serves it, even one that is cut off", so `kivo top` shows it no path. The control has no partition.
"""

from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        configuration = Path(cluster.run_kivo("cert", "issue", "leaked", "--role", "admin", "--region", "east").stdout.strip())
        # The proxy of east's clients applies the faults of that region.
        proxy = [line for line in (cluster.directory / "clients/east/client.yaml").read_text().splitlines() if line.startswith("proxy:")]
        settings = [line for line in configuration.read_text().splitlines() if not line.startswith("proxy:")]
        configuration.write_text("\n".join([*settings, *proxy, ""]))
        (cluster.east / "secret").mkdir()
        (cluster.east / "secret/file").write_text("content")
        if not is_control:
            cluster.inject_fault("partition", "east")
        cluster.run_kivo("cert", "revoke", "leaked")
        result = cluster.run_kivo("top", "--config", configuration, check=False, timeout=30)
        cluster.inject_fault("heal", "all")
        if "/secret" in result.stdout:
            raise PromiseBroken("a refusal", f"exit status {result.returncode} and paths of the volume")


run_script(check)
