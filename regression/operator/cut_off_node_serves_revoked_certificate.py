"""Trigger: west is cut off, and a certificate is then revoked.
Expected: once the command has returned, west's node serves that certificate no file of a snapshot. The control has no partition.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--partition"]
runpy.run_path(str(Path(__file__).with_name("hung_disk_serves_revoked_certificate.py")))
