# A read into a mapping was lost

An independent test of the mount found that `pread` into a shared mapping left the old bytes, although `msync` succeeded.

- **Cause.** The mount's own commit changed the content version, so the daemon dropped pages that the direct read had pinned.
- **Fix.** Under a mapping's write lease a new version drops nothing, from the first fill instead of the first write-back.
- **Second cause.** Another independent test lost such reads at the handover of an unrelated lock, which dropped the pages to have them written back.
  The supervisor now calls `sync_file_range`. The kernel also drops all pages for a reply with a new mtime, so under a lease with stores it is made to discard those replies.
- **Third cause (inferred).** The subtest `hidden_read_into_mapping` failed once under load. Any recall of the read lease dropped the pages, such as that of a whole subtree
  for a write to another file. Under the mapping's write lease it now drops nothing. No test forces that recall during a read.
- **Fourth cause.** Another mount's recall must drop the pages. `invalidate_complete_folio2` ignores pins, and `fuse_direct_io` pins the buffer before it sends the request (6.12).
  That drop now waits up to 1 s for the direct reads in progress. A read that overlaps it all the same, or starts within 20 ms or after an unbroken series of page faults,
  fails with `EINTR` if `/proc` shows its buffer in a mapping of that file. It is exempt if no page was dirty, since a pin makes its page dirty.
- **Failed attempt.** Those 20 ms alone lost a block at a load average of 380. The first guess was a stall before the request, so each thread's first read after a drop also fails
  if its page table lacks a page of the buffer. The test failed again. A drop that waits for a fill's page continues under the next lease (inferred as the cause), and now counts too.
- **Failed attempt for hidden callers.** 71fbc34 also failed every such read whose buffer was unknown. In an independent test of that fix, 274 of 2,142 and 393 of 3,604 commands that mapped nothing
  failed beside SQLite, and PHP took files for empty. It is undone (`hidden_read_fails_beside_sqlite`).
- **Slow check.** That test also found that a thread's first read parsed `/proc/PID/maps` once for each retained drop: 2.9 s after 2,500 files. It now does so once (`closed_mappings_slow_every_first_read`).
- **Open.** A read with an unknown buffer is lost if it starts during the drop or outlasts its wait (`recall_loses_hidden_read_into_mapping`).
  The daemon gets no request for a direct read from another file system, and no notification reports a pin; `recall_loses_foreign_read_into_mapping` shows that.
  The kernel also drops pages itself, before any request: in `fuse_direct_io` for a write to them (`local_write_loses_read_into_mapping`), and in `fuse_file_mmap` for another mapping of the file. An `O_RDWR` open [no longer does](bug-open-loses-read-into-mapping.md).
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `read_into_mapping`; `TestCallsSurviveConcurrentRecalls`; the scripts `lock_handover_loses_read_into_mapping` and `recall_loses_read_into_mapping`.
- **Cost (reasoned).** Each `stat` of a file with mapped stores is a request. A recall of a mapped file can take 1 s longer.

[Pinned pages](pinned-pages.md) has the later work on the open cases.
