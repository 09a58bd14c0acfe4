# A root that /proc hides failed beside other mounts' changes

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

- Found by: an independent test of the clients. Both bugs came from earlier fixes.
- Symptom: two containers ran `chown -R` on one tree, and one got `EPERM`. `open(O_CREAT)` of a contended lock file failed with `ESTALE`, 1 time in 96.
- Cause: ownership explained the kernel's check, so the shards took the caller for one without capabilities. A create that loses to a file
  whose mode does not admit the user must let the kernel check it. By the kernel's only retry that file was gone, and the create lost again.
- Fix: a change to another user proves `CAP_CHOWN`. If the shards refuse another call of user 0 and the permissions have changed, it gets `ESTALE`, and the kernel
  checks again. A create that has lost first waits up to 1 s for the name to be removed, and then tries again.
- Tests: `mount/hidden_root_fails_beside_chown`, `mount/hidden_create_fails_with_estale`, `TestPermissionsOfHiddenCallers`.
- Cost (reasoned): that second, under the directory's lock, if the winning file stays.
- Left open (by reading): the kernel repeats no call on a descriptor, so root's `chmod` of a file that is open on its mount can still get `EPERM` in such a race.
  A create still gets `ESTALE` if it loses twice, to files that each last over 1 s.
