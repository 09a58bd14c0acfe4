# `kivo rm -r` refuses a tree over 4,096 levels deep (open)

**Found by** an independent test of the clients.

**How it shows.** The command fails with `ELOOP` on 4,200 nested directories, which version 2 removed. By reading, `RemoveAll` and the CSI driver's deletion fail too.

**Cause.** Each change of a bulk command carries its whole path as a precondition, so that it spares a directory that was moved out of the tree. A log entry holds at most 4,096 such checks.

**Not fixed, and not attempted.** Checking only a part of the path brings that loss of data back. Moving deep directories up before removing them would work. `rm -r` on a mount has no such limit.

**Test.** `connectors/rm_fails_on_deep_tree`, expected to fail.
