# A slow write-back was refused before Linux 6.16

Reading the code showed that an eviction allowed 10 ms for write-back that was already under way. A later one lost its stores, and failed `msync`. It was never seen.

- **Cause.** Those kernels send a copy of the page, for which no notification waits.
- **Fix.** The supervisor calls `fsync` after the drop, and `fuse_sync_writes` waits for the copies.
- **Open.** `fuse_fsync` first takes the inode's lock, whose holder can wait for a fill that waits for the eviction, or for the recalling mount.
  So the wait ends after 0.1 s if a fill is waiting, and otherwise after 1 s. No other call waits for those copies without that lock.
- **Test.** None fails without the fix, because a test cannot delay the request inside the kernel. The mapping tests run the code on Linux 6.1.
- **Cost (reasoned).** Four requests per eviction on those kernels.
