# A rename failed with EINVAL by an outdated ancestry

- Found by: an independent test of changes of names.
- Symptom: another mount had moved `inner` out of `outer`. A move of `outer` into `inner`, named by a descriptor, failed with `EINVAL`. With `O_PATH` that lasted.
- Cause: `do_renameat2` tests ancestry on the kernel's entries, and nothing had looked up the new name of `inner`.
- Invariant: the lookups of a rename first correct the positions on which the kernel's test depends.
- Fix: the kernel always looks up an absent target. If it has a directory with the source's name above that, the daemon compares the positions
  between the two with the volume. If one is outdated, the lookup fails with `ESTALE`, and the kernel's retry waits in its path walk until the entry has moved.
- Tests: `history/rename_fails_by_outdated_ancestry`; `TestMovedNames/former_descendant`, which also checks the true `EINVAL`.
- Cost (counted in the code): the lookup of an absent name reads the caller's system call unless leases confirm the path of its directory.
- Left open, by reading: a target that exists, and a source below its target, whose lookups the kernel can skip or whose check would cost every path walk
  a read of `/proc`. The daemon also needs the caller's kernel stack, because only the error of a first lookup reaches the call.
