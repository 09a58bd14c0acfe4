# A restore reported `EDQUOT` before its own removals

- **Found by** an independent test of the manual's procedures.
- **How it showed.** In a tenant with room for one copy of a file, `kivo restore --delete` failed for a file that had been moved, and then deleted it at its new path. The snapshot kept the data.
  It also failed for a file that `ln -f` had given the name of another restored file.
- **Cause.** A refused copy waited only for the removals that had happened, and the run reaches paths in any order.
- **Fix.** A sync or a restore reports `EDQUOT` only after all its removals. If a quota has refused paths and the run has removed inodes, it makes a second pass, which equals a repeated run.
- **Tests.** `operator/restore_with_delete_loses_moved_file` and `operator/restore_refuses_file_linked_over_another`.
- **A gap in the fix.** An independent test of it found that the 1,001st refusal, or any other failure, prevented the second pass. Neither does now.
  Its script is `stress/restore_with_delete_loses_moved_directory`, in `full_size.txt`.
- **Cost.** With `--delete`, a run no longer stops early for refusals in its first pass. A run that really exceeds its quota compares the tree twice, can wait 20 s more, and prints those paths at its end.
- **Not chosen.** Parking a refused copy until the walk ends deadlocks: a directory waits for its files, and the walk runs in the same workers.
