# Recovery from a lost session was quadratic in the open files

- **Found by** an independent test at the limits.
- **Symptom.** A mount with 100,000 open files lost 16,313 buffers in a partition. A rename returned 76 s after the heal.
- **Cause.** Every rename, link and failed `fsync` searched all slots for dirty ones, and copied the whole table of files for each lost one.
- **Fix.** A request visits only the descriptors of its own inodes, and the slots with uncommitted changes. The table indexes its files by inode, and separately those whose slot the next daemon needs.
  A slot that only records a loss is visited by calls on its inode, and by the maintenance.
- **First attempt.** A list of each inode's open files removed the product, but each rename still visited every slot.
- **Also fixed** (by reading). `syncfs` could clean a slot that another file had taken over during its wait.
- **Tests.** `TestRequestsVisitOnlyDirtySlotsAndTheirOwnLosses` counts the visits, and `TestListFilesReturnsTheOpenFilesOfOneInode` checks the index.
  `regression/stress/open_writers_delay_recovery.py` has the full size: on a busy machine the first save
  returned 24 s after the heal, and the rename 0.5 s later.
- **Cost** (reasoned). Two map entries for each open file that is written. If the kernel's name did not lead to the renamed file, and the daemon dies within 0.5 s, the next one can report that file's old loss again.
- **Not covered.** `syncfs` visits every open file. The move of a directory and a create that fails with `EIO` visit every unreported loss.
