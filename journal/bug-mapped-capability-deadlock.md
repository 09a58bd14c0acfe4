# A store to a file with capabilities deadlocked two mounts

- Found by: an independent test of the mount.
- Symptom: another mount's append, and every lock handover of the first mount, hung until its daemon was killed.
- Cause: write-back removed `security.capability`, and that change queued behind the recall that waited for the write-back.
- Fix: write-back removes nothing. Linux keeps the attribute after a store on a local disk too.
- Test: `mount/mapped_file_with_capability_deadlocks`.
- Cost: none.
