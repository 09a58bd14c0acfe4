# A mount without CAP_DAC_READ_SEARCH checked replaced permissions

- Found by: `kivo verify`; see [discarded replies](discarded-replies.md).
- Symptom: the previous owner or mode decided a call after the kernel had discarded a reply.
- Cause: the supervisor could open the inode for a reload only by handle.
- Fix: it also opens the inode by the path that the kernel has, or through the caller's descriptor. If that fails too, the GETATTR of a directory
  that may be discarded fails with `ESTALE` after 100 ms, and the kernel walks the path again.
- Tests: `TestNewOwnerChangesModeOnAMountWithoutFileHandles` fails without the fix. `TestPathSearchWithoutFileHandlesUsesTheCurrentMode` passes
  on the released build too, whose rate was 2 in 10,800. The `ESTALE` fallback and mounts by `fusermount3` have no test.
- Cost (reasoned): one path walk per reload. On a mount by `fusermount3`, a request of the mount's own user skips its reload while another is in progress.
