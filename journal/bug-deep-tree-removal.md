# `kivo rm -r` refused a tree over 4,096 levels deep (now removed, but slowly)

- **Found by** an independent test of the clients.
- **Symptom.** The command failed with `ELOOP` on 4,200 nested directories, which version 2 removed. By reading, `RemoveAll` and the CSI driver's deletion failed too.
- **Cause.** Each change of a bulk command carries its whole path as a precondition, so that it spares a directory that was moved out of the tree. A log entry holds at most 4,096 such checks.
- **Failed attempt** (5997fd2, undone). A directory more than 64 levels deep was first renamed into a private directory at the top of the tree. That removed 4,200 levels in 79 s.
  But its changes no longer checked its original ancestors. An independent test moved one of those out, and lost all 59 files below it and one that was saved after the move.
  Of two concurrent removals, one failed with `ENOTEMPTY`.
- **Rejected by reasoning.** Checking only a part of the path loses data in the same way, and so does that attempt with a higher threshold. A higher limit keeps a cost that is quadratic in the depth.
- **Fix.** A subtree at level 64 is first listed. Only if it exceeds the limit, it is removed from the top down: each directory is renamed to `.kivo-removing-INODE` in that subtree's root
  before any of its entries is moved or removed. So every ancestor that still has its own name is in the path of each change, and one that is moved out by that name takes its whole remainder along.
- **Tests.** `connectors/rm_fails_on_deep_tree` stays an expected failure: on an overloaded machine it exceeded its 150 s in 4 of 5 runs.
  `RemoveAll`, `sync --delete` and a move out of level 4,001 passed once each at 4,200 levels, without a script.
  `client/deep_removal_test.go` moves a directory out at each step, and runs three removals at once. `connectors/rm_empties_deep_directory_moved_out` fails with the first attempt.
- **Cost.** Directories below level 64 are listed twice, and in a subtree over the limit each takes two sequential commits (reasoned). Measured at load averages of about 200 to 300 on 32 cores,
  4,200 levels took 104 and 116 s, against 65 s with version 2; three such trees at once took 10 minutes. Starting at level 2 did not help (181 s).
  A removal that fails, is interrupted or loses its tree to a move leaves the remainder under the new names,
  without the protection of the removed ancestors' modes.
- **Open.** Of two concurrent removals of such a tree, one fails with `ENOTEMPTY` while the other completes (2 of 2 runs). Making a run join when it finds removal names did not cure that.
  The cause is inferred: a listing of the root can miss entries that are added and removed meanwhile.
- **Limit** (by reading). A copy still fails with `ELOOP` below 4,096 levels, and so does the removal of such a tree whose operand is itself over 4,032 levels deep.
