"""A read of io_uring from an appended file into a shared mapping is lost while another mount recalls the mapped file (promise 1).

This is recall_loses_async_read_into_mapping with --io-uring and --resized; that script has the trigger and the control.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--io-uring", "--resized"]
runpy.run_path(str(Path(__file__).with_name("recall_loses_async_read_into_mapping.py")))
