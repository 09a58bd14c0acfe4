# Capabilities of another user namespace skipped permission checks

- Found by: an independent test of the mount.
- Symptom: after `unshare(CLONE_NEWUSER)`, a former owner gave root's file mode 4777, and `fallocate` kept set-ID bits.
- Cause: the daemon trusted `CapEff` without comparing user namespaces. It also exempted user 0 without capabilities,
  and let a caller with unknown groups keep a set-group-ID bit.
- Fix: capabilities apply to all inodes only if the caller has the daemon's ID maps, and otherwise to those whose
  current owner and group are mapped. A visible user 0 needs them too. Of unknown groups, only the primary one counts.
- Tests: `mount/former_owner_chmods_from_user_namespace`, `mount/fallocate_from_user_namespace_keeps_setuid`.
  The cases of user 0 and of unknown groups have no test of their own.
- Cost (reasoned): three reads of `/proc` per privileged mutation. A write from outside the daemon's PID namespace
  by a supplementary member of the file's group clears a non-executable set-group-ID bit.
