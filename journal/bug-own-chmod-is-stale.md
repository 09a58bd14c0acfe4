# A directory was stale after its own mount's chmod

- Found by: an independent test of the clients. [An earlier fix](bug-reload-without-file-handles.md) had caused it.
- Symptom: on a mount with only `CAP_SYS_ADMIN`, `fstat` after `fchmod` of a directory below a private one gave `ESTALE`, and `tar xp` failed.
- Cause: the supervisor could not reach the directory for a reload, so the GETATTR asked for a retry, which a call on a descriptor does not have.
- Fix: no retry is needed if a SETATTR has carried the same permissions or later ones, because the kernel discards no reply to it. The GETATTR waits 0.1 s for that caller instead.
- Tests: `mount/own_chmod_is_stale_without_capabilities`, `TestOnlyACurrentSetAttrReplacesAReload`.
- Cost (reasoned): on such a mount, that call takes 0.1 to 0.2 s. It took 0.1 s to fail.
- Left open (by reading): after other mounts' repeated changes, such an `fstat` still gets `ESTALE`.
