"""`kivo cert revoke NAME` misses a certificate that version 3 has renewed, since each such renewal had an ID of its own.

Trigger: openssl signs an earlier renewal as version 3 did, with the same name and no ID in its subject. It needs openssl.
Expected: that certificate is refused too, and a new one of the same name is not. With --control, this build has made the earlier renewal.
"""

import shutil
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2", "--mounts-per-region", "0") as cluster:
        source = cluster.scratch / "file"
        source.write_text("content")

        def can_save(configuration: Path) -> bool:
            return cluster.run_kivo("cp", "--config", configuration, source, "kivo:/file", check=False, timeout=30).returncode == 0

        issued = Path(cluster.run_kivo("cert", "issue", "web", "--region", "east").stdout.strip())
        earlier = Path(shutil.copytree(issued.parent, cluster.scratch / "earlier")) / issued.name
        if not is_control:
            uri = cluster.run_command("openssl", "x509", "-in", issued.parent / "tls.crt", "-noout", "-ext", "subjectAltName").stdout.split()[-1]
            cluster.run_command(
                "openssl", "req", "-x509", "-config", "/dev/null", "-key", issued.parent / "tls.key", "-subj", "/CN=web", "-addext", f"subjectAltName={uri}",
                "-CA", cluster.directory / "ca.crt", "-CAkey", cluster.directory / "ca.key", "-out", earlier.parent / "tls.crt",
            )
        cluster.run_kivo("cert", "renew")
        if not can_save(earlier):
            raise RuntimeError("the earlier renewal is refused before its revocation")
        cluster.run_kivo("cert", "revoke", "web")
        if can_save(issued):
            raise PromiseBroken("a refusal of the latest renewal", "a saved file")
        shutil.rmtree(issued.parent)
        if can_save(earlier):
            raise PromiseBroken("a refusal of the earlier renewal", "a saved file")
        cluster.run_kivo("cert", "issue", "web", "--region", "east")
        if not can_save(issued):
            raise PromiseBroken("a save with the new certificate", "an error")


run_script(check)
