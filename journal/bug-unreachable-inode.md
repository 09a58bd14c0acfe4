# Zeros when the supervisor could not open the inode

An independent test of the mount read zeros with `sendfile` after another mount's truncation, on a mount whose path had changed, and on one without
`CAP_DAC_READ_SEARCH` whose callers were in another PID namespace.

- **Cause.** Only a system call on the inode lowers the kernel's size. The supervisor opened it by handle through the original path, or through the caller's descriptor.
- **Fix.** It finds a moved mount in `mountinfo`. Without the capability it walks a directory with a random name in the root, which only its own lookups find, and whose
  entries are the open files. The kernel discards the attributes of those lookups.
- **Open (reasoned).** A mount that was detached from the supervisor's namespace, or whose root its unprivileged user may not search, needs a caller that `/proc` shows.
- **Test.** The scripts `follower_reads_zeros_on_moved_mount` and `follower_reads_zeros_without_capability`.
- **Cost (reasoned).** None with the capability.
