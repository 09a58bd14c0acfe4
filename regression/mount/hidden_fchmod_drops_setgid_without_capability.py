"""Trigger: that of hidden_fchmod_drops_setgid_after_restart.py, on a mount without CAP_DAC_READ_SEARCH.
Expected: mode 02770. Actual: 0770, because the supervisor cannot open the directory by its handle. The control does not kill the daemon.
"""

import ctypes
import runpy
from pathlib import Path

PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH = 24, 2

assert ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH, 0, 0, 0) == 0
runpy.run_path(str(Path(__file__).with_name("hidden_fchmod_drops_setgid_after_restart.py")))
