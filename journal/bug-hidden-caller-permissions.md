# Callers that /proc hides, and creates, escaped the checks at the commit

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

- Found by: an independent test of the mount (`chmod`), and the list of documented limits (the rest).
- Symptom: `chmod g+w` from outside the daemon's PID namespace dropped a directory's set-group-ID bit. User 0 without capabilities changed
  another user's file through a descriptor. A directory got a new name after a `chmod` that forbade it had returned.
- Cause: a hidden caller was exempt on every inode that the kernel had seen, and hidden user 0 on all. A create named no caller.
  For `chmod`, the daemon took unknown groups for none.
- Fix: a hidden caller gets the fewest groups and exemptions that explain the kernel's decision on its own copy of the permissions, and
  the shards check that. A create carries its caller (a rule of version 3). `listxattr` needs `CAP_SYS_ADMIN` of a visible caller for `trusted.*`.
- Tests: `mount/chmod_from_other_pid_namespace_drops_setgid`, `TestPermissionsOfHiddenCallers`, `TestCreateMeetsTheCurrentModeOfItsDirectory`.
- Cost (reasoned): each create reads `/proc`. A hidden root with capabilities gets `EPERM` or `EACCES` if another mount takes user 0's access away
  during the call; for `fchmod`, `fchown` and `futimens`, since the last `stat` or open on this mount.
- Not fixed: FALLOCATE and LISTXATTR carry no capabilities, and with `--idmap` no user. A hidden user 0 counts as capable for both, and with `--idmap` nobody does.
