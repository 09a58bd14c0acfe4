# `kivo rm -r` refused a tree over 4,096 levels deep

- **Found by** an independent test of the clients.
- **Symptom.** The command failed with `ELOOP` on 4,200 nested directories, which version 2 removed. By reading, `RemoveAll` and the CSI driver's deletion failed too.
- **Cause.** Each change of a bulk command carries its whole path as a precondition, so that it spares a directory that was moved out of the tree. A log entry holds at most 4,096 such checks.
- **Failed attempt** (5997fd2, undone). A directory more than 64 levels deep was first renamed into a private directory at the top of the tree. That removed 4,200 levels in 79 s.
  But its changes no longer checked its original ancestors. An independent test moved one of those out, and lost all 59 files below it and one that was saved after the move.
  Of two concurrent removals, one failed with `ENOTEMPTY`.
- **Rejected by reasoning.** Checking only a part of the path loses data in the same way, and so does that attempt with a higher threshold. A higher limit keeps a cost that is quadratic in the depth.
- **Second failed attempt** (53eb204, undone). A subtree at level 64 that exceeded the limit was removed from the top down: each directory was renamed into that subtree's root before its entries were.
  That spared what was moved out, but 4,200 levels took from 102 s to over 150 s on a busy machine, against 65 s with version 2. One of two concurrent removals still failed.
  An independent test found that an unprivileged removal failed for good on a read-only directory, that a remainder lost the protection of an ancestor of mode 0700,
  and that 1,000 directories at level 65 took 88 s instead of 31 s. The refusal is less harmful, and `rm -r` on a mount works.
- **Fix.** Below level 64, a removal states only that its directory is still inside the tree: one *ancestry check* for each run of levels in one shard. The shard walks its parent links.
  The intent holds one claim at the top of the run, and a directory move looks for such claims on its old ancestors. Nothing is renamed, so the faults of both attempts cannot arise. It needs cluster version 5.
- **Differences below level 64.** A directory that is renamed within the tree is still emptied, and a later `chmod` of an ancestor does not stop the removal. Both are as with `rm -r`.
  For that reason `kivo sync` and the other bulk commands keep their whole paths, and the limit of 4,096.
- **Cost** (reasoned). A removal still reads one row per level, so a chain takes quadratic time, but it writes no claim per level. A directory move reads two rows per ancestor while its shard has any intent.
- **Measured.** At load averages of several hundred, 4,200 levels took 115 s in one run, and over 150 s in another. Near the top, one level took 14 ms there.
- **Tests.** `connectors/rm_fails_on_deep_tree`, which stops after the deepest 200 levels unless it gets `--full`, and those of `namespace/ancestry_check_test.go`. `connectors/rm_empties_deep_directory_moved_out` fails with the first attempt,
  and `connectors/rm_spares_deep_ancestor_moved_out` moves a directory that only an ancestry check covers.
