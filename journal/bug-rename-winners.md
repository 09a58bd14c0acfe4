# Several mounts won one rename, and a renamed file had two kernel nodes

- Found by: independent tests of leases, of histories, of the mount and of real programs.
- Symptom: two or three racing renames of one job each returned 0. Just after another mount's rename, descriptors of one file
  disagreed about its content, a socket refused connections, and an unlinked open file was lost at a restart of the daemon.
- Cause: `vfs_rename` returns 0 without a request if source and target are one node, and LOOKUP carries no intent. The daemon
  gave the target a second node only if it had served the source in the last 2 s, among two names, since its own start. It also gave
  that node to ordinary opens, which kept it.
- Fix: the names of a node are kept until FORGET or a local mutation; after a restart or an eviction they are unknown, which counts as a conflict.
  In a conflict, a caller that `/proc` shows gets a single-use node only for the target of its rename. For another caller the supervisor
  takes the directory's shared lock, which proves that no rename holds it. If that blocks, the caller gets the single-use node, and an
  OPEN, SETATTR or GETATTR on it fails with `ESTALE`, so that the kernel repeats the lookup. No regular file is opened through a second node.
- Tests: `leases/racing_renames_have_several_winners`, `dead_bystander_gives_job_two_claimants`, `paused_mount_claims_claimed_job`,
  `hard_linked_job_has_two_claimants`; `history/rename_succeeds_without_effect_in_failover`, `lock_holder_reads_old_value_after_rename`;
  `mount/renamed_file_misses_own_mounts_write`, `store_undoes_hole_after_remote_rename`, `renamed_unlinked_file_is_lost_at_restart`;
  `programs/renamed_socket_refuses_connections`. The tests of `internal/mount/identity_test.go` cover daemons in another PID namespace.
- Failed attempt: `ESTALE` without the probe of the shared lock. `do_filp_open` retries once, so the first open of a path with two
  renamed components failed in 5 of 5 runs.
- Failed attempt: with the probe alone, 3 of 402 opens by a hidden caller failed with `ESTALE` in a directory that this mount changed while another
  renamed its files back and forth. A local mutation now rules out the earlier sources for its directory: 0 of 1,338.
- New bug of the first fix, found by an independent test: after a restart, a hidden caller's `O_EXCL` got a second node, which detached a mount on the file.
  The supervisor's table now keeps each node's only name for the next daemon (`mount/hidden_caller_detaches_nested_mount`). [A later fix](bug-lost-name-barriers.md)
  covers several names.
- Cost (reasoned): up to 131,072 records. A conflicting lookup of a caller that `/proc` hides takes a probe, and up to 100 ms in a directory that
  the mount is changing. If that happens twice in one open, it fails with `ESTALE`.
- Left open (by reading, not reproduced): two winners for a hidden caller's rename of a socket over a name that this mount has
  just renamed to, and for `RENAME_EXCHANGE` if another thread revalidates its target between the two lookups.
