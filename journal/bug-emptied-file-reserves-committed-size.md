# An emptied file reserves only its committed size

**Found by** an independent test of quotas. It is open, and no fix has been tried.

**How it showed.** A program extended a file, and emptied it while that write was buffered. Another file took the remaining quota, and the rewrite failed with `EDQUOT`.
Only the extension, which was never saved, did not fit.

**Cause** (by reading). `planReservations` reserves the committed size.

**Test.** `regression/operator/emptied_file_reserves_only_committed_size.py`, an expected failure.
