# A read into a mapping was lost

An independent test of the mount found that `pread` into a shared mapping left the old bytes, although `msync` succeeded.

- **Cause.** The mount's own commit changed the content version, so the daemon dropped pages that the direct read had pinned.
- **Fix.** Under a mapping's write lease a new version drops nothing, from the first fill instead of the first write-back.
- **Open.** `invalidate_inode_pages2_range` ignores pins, so any other drop during such a read still loses it, as the script
  `lock_handover_loses_read_into_mapping` shows. Write-back without a drop, by `sync_file_range` in the supervisor, was not built.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `read_into_mapping`.
- **Cost (reasoned).** None.
