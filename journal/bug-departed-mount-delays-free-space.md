# A departed mount delays the space of deleted files (open)

- **Found by** an attempt to reproduce the 52 s stall of all uploads in a [soak test](soak.md), which had a full disk and killed clients.
- **Symptom.** On a full volume, a save right after the deletion of every file waits 13 s. With one mount cut off it waits 43 s, and logs "uploads are waiting for space".
  That this was the soak's stall is still inferred.
- **Cause.** Only a mount knows which files it has open. Collection waits 10 s for its session to expire, and 30 s more for it to return.
- **Why it stays.** A mount that returns within 40 s keeps its open unlinked files, and the cluster cannot tell whether it has any.
  Within that time a full volume can only delete data that may be in use, fail the save with `ENOSPC`, or wait. Each breaks a promise, and only waiting loses nothing.
  Registering every open in the log would avoid the choice, at a commit per `open`. That was not attempted.
- **Failed attempt** (not committed). Collection waited 10 s for the return instead of 30 s. The save took 25 s instead of 44 s, and the script passed.
  But a mount that was cut off for 30 s then got `ESTALE` from its open unlinked file, which it reads correctly without the change (one run each).
- **Rejected by reasoning.** Lending the reserve for repair to such saves breaks [its rule](bug-rewrites-use-repair-reserve.md), and 5% of the volume only moves the wait to a later save.
  Reporting open files with each renewal misses those that a mount opens from its cache after its last one. A record of what each replica has served to a session is lost with that
  replica, and covers nearly everything for a mount that has listed the tree.
- **Eased.** The waiting save [no longer holds its file](bug-space-wait-holds-file.md).
- **Test.** `regression/data/departed_mount_delays_free_space.py`, an expected failure.
