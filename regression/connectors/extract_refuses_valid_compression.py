"""Trigger: a tar archive is compressed by bzip2 and padded with zeros to 10,240 bytes, as bsdtar writes it to a pipe, or starts with
a skippable zstd frame (RFC 8878, 3.1.2), as pzstd writes it. A zip archive uses the method bzip2.
Expected: `kivo extract` unpacks each (docs/guide/copying.md, Archives), as GNU tar and unzip do.
With --control there is no padding and no skippable frame, and the zip archive uses deflate. It needs bzip2 and zstd.
"""

import struct
import zipfile

from devcluster import DevCluster, PromiseBroken, run_script

RECORD_SIZE = 10240
SKIPPABLE_FRAME_MAGIC = 0x184D2A50


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        (cluster.scratch / "index.php").write_text("content")
        bzip2_path, zstd_path, zip_path = (cluster.scratch / name for name in ("site.tar.bz2", "site.tar.zst", "site.zip"))
        for path in (bzip2_path, zstd_path):
            cluster.run_command("tar", "-caf", path, "-C", cluster.scratch, "index.php")
        if not is_control:
            bzip2_path.write_bytes(bzip2_path.read_bytes().ljust(RECORD_SIZE, b"\0"))
            zstd_path.write_bytes(struct.pack("<III", SKIPPABLE_FRAME_MAGIC, 4, zstd_path.stat().st_size) + zstd_path.read_bytes())
        with zipfile.ZipFile(zip_path, "w", zipfile.ZIP_DEFLATED if is_control else zipfile.ZIP_BZIP2) as archive:
            archive.writestr("index.php", "content")
        errors = []
        for path, *reference_command in ((bzip2_path, "tar", "-tjf"), (zstd_path, "tar", "--zstd", "-tf"), (zip_path, "unzip", "-t")):
            cluster.run_command(*reference_command, path)
            result = cluster.run_kivo("extract", "-q", path, cluster.east / path.name, check=False)
            if result.returncode != 0:
                errors.append(result.stderr.strip().replace(f"{cluster.scratch}/", ""))
        if errors:
            raise PromiseBroken("3 extracted archives", str(errors))


run_script(check)
