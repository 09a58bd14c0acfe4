# `kivo rm -r` refused a tree over 4,096 levels deep

- **Found by** an independent test of the clients.
- **Symptom.** The command failed with `ELOOP` on 4,200 nested directories, which version 2 removed. By reading, `RemoveAll` and the CSI driver's deletion failed too.
- **Cause.** Each change of a bulk command carries its whole path as a precondition, so that it spares a directory that was moved out of the tree. A log entry holds at most 4,096 such checks.
- **Fix.** A directory more than 64 levels below the top of the removed tree is first renamed, under the same precondition, into a private directory at that top.
  If its removal fails, the remainder is moved back. If it cannot be moved, it is removed where it is.
- **Rejected by reasoning.** Checking only a part of the path brings the loss of data back. A higher limit keeps a cost that is quadratic in the depth.
- **Tests.** `connectors/rm_fails_on_deep_tree`. `deep_tree_test.go` has shorter trees, for `RemoveAll` and a failed removal: at the full depth it passed, but took minutes.
- **Cost.** Three more commits per 63 levels. In one run each, on an overloaded machine, 4,200 levels took 79 s, and 87 s with version 2.
  An interrupted removal leaves its deep directories in `.kivo-removing-*`.
- **Limit.** A copy cannot move its directories, so by reading it still fails below 4,096 levels, with `ELOOP`.
