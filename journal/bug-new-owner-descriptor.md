# A new owner got EPERM from fchmod on an older descriptor

- Found by: `kivo verify`; see [stale attributes](stale-attributes.md).
- Cause: `fuse_do_setattr` calls `setattr_prepare` on the kernel's copy of the owner before it sends anything, and no notification stores an owner.
- Fix: a mount that has the file open for reading learns the new owner during the recall, and has the supervisor reload it before the acknowledgement.
- Tests: `mount/new_owner_cannot_fchmod --readable`, `TestNewOwnerChangesModeThroughAReadableDescriptor`.
- Cost (reasoned): the reloads of two readers wait for each other's acknowledgement. Such a `chown` takes up to 300 ms longer, and they finish just after it.
- Open: directories and write-only descriptors, which keep no lease and so get no recall (`mount/new_owner_cannot_fchmod`). A permanent lease on such files [works, and was not adopted](caveat-attempts.md).
  Every append to a shared log would recall it from all other writers.
