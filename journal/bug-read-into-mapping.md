# A read into a mapping was lost

An independent test of the mount found that `pread` into a shared mapping left the old bytes, although `msync` succeeded.

- **Cause.** The mount's own commit changed the content version, so the daemon dropped pages that the direct read had pinned.
- **Fix.** Under a mapping's write lease a new version drops nothing, from the first fill instead of the first write-back.
- **Second cause.** Another independent test lost such reads at the handover of an unrelated lock, which dropped the pages to have them written back.
  The supervisor now calls `sync_file_range`. The kernel also drops all pages for a reply with a new mtime, so under a lease with stores it is made to discard those replies.
- **Third cause (inferred).** The subtest `hidden_read_into_mapping` failed once under load. Any recall of the read lease dropped the pages, such as that of a whole subtree
  for a write to another file. Under the mapping's write lease it now drops nothing. No test forces that recall during a read.
- **Open.** `invalidate_complete_folio2` ignores pins, and `fuse_get_user_pages` pins the buffer before the daemon sees a request. So the drop for another mount's
  recall of the mapped file still loses such a read, as the script `recall_loses_read_into_mapping` shows. Before Linux 6.16 `sync_file_range` waits for no
  `WRITE`, and `fsync` would deadlock with an `unlink` of the locked file, so a handover still drops the pages there.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `read_into_mapping`; the script `lock_handover_loses_read_into_mapping`.
- **Cost (reasoned).** Each `stat` of a file with mapped stores is a request. From Linux 6.16 a handover saves 10 ms and the refills.
