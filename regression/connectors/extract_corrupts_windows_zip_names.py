"""Trigger: a zip archive from Windows has names in an OEM code page, and their UTF-8 form in the Unicode Path field (0x7075).
Expected: the names that `unzip` gives (APPNOTE.TXT, 4.6.9 and appendix D).
With --control the names are UTF-8, and have the flag for it.
"""

import os
import struct
import zipfile
import zlib
from pathlib import Path

from devcluster import DevCluster, PromiseBroken, run_script

CODE_PAGES = {"Menü.pdf": "cp850", "価格表.pdf": "cp932"}
UNICODE_PATH_TAG = 0x7075


class OemEntry(zipfile.ZipInfo):
    def _encodeFilenameFlags(self) -> tuple[bytes, int]:
        return self.filename.encode(CODE_PAGES[self.filename]), self.flag_bits


def list_files(root: Path) -> list[bytes]:
    return sorted(os.fsencode(path.relative_to(root)) for path in root.rglob("*") if path.is_file())


def check(is_control: bool) -> None:
    with DevCluster("--shards", "2") as cluster:
        archive_path, reference = cluster.scratch / "documents.zip", cluster.scratch / "reference"
        with zipfile.ZipFile(archive_path, "w") as archive:
            for name, code_page in CODE_PAGES.items():
                entry = zipfile.ZipInfo(name) if is_control else OemEntry(name)
                if not is_control:
                    field = struct.pack("<BI", 1, zlib.crc32(name.encode(code_page))) + name.encode()
                    entry.create_system, entry.extra = 0, struct.pack("<HH", UNICODE_PATH_TAG, len(field)) + field
                archive.writestr(entry, "content")
        cluster.run_command("env", "LC_ALL=C.UTF-8", "unzip", "-q", archive_path, "-d", reference)
        expected = sorted(name.encode() for name in CODE_PAGES)
        assert list_files(reference) == expected, list_files(reference)
        cluster.run_kivo("extract", archive_path, cluster.east / "documents")
        if (actual := list_files(cluster.west / "documents")) != expected:
            raise PromiseBroken(str(sorted(CODE_PAGES)), str(actual))


run_script(check)
