# A reader of lost writes read on after the end of a session

- **Found by** an independent test of daemon restarts. Version 4 has it too.
- **Symptom.** A follower of `program > log` had read an unsaved record, which a partition then lost. It skipped saved bytes, and continued inside another record.
- **Cause.** Only `PredictAppends` recorded a reader, so a loss failed no reader of writes without `O_APPEND`.
- **Invariant.** A descriptor that may have read a change that is then lost fails all later reads.
- **Fix.** A read whose result depends on buffered changes records its descriptor in the newest of those commits. Linux serves cached pages without a request, so a change that has entered them,
  by a fill, a store or a cached write, counts as read by every descriptor that is open at the loss. While such a descriptor is open, new ones use direct I/O.
  Otherwise their reads would fill the pages again, and it would read on from those. That also closes the same gap after a daemon's death.
- **A second find.** A mapping or `sendfile` of a new descriptor still filled the pages, and the failed one read on (`data/cached_pages_revive_failed_reader`).
  While it is open, the file's attributes now get no timeout. Linux then sends a `GETATTR` with the descriptor before each cached `read`, and that fails. So does its `lseek` to the end, and each `stat` of that file costs a request.
- **Rejected,** by reasoning: failing every descriptor that was open at the loss. One that has read only saved bytes outlives a session today, and the script requires that.
- **Limits,** by reading. A failed descriptor's own mapping or `sendfile` sends no `GETATTR`, so it still gets the pages that another one's has filled. Before Linux 6.6 any read fills them, since direct I/O would forbid shared mappings.
  A descriptor that has only learned a size, from `fstat` or `lseek`, is not recorded.
- **Test.** `data/follower_reads_partial_record_after_loss` replaces the two scripts for a restart and a session's end, and adds followers that use the page cache. The second of those missed the bug if its record
  committed before the partition. The partition now comes first, and an attempt whose record is saved starts again.
- **Cost.** One more acquisition of the file's mutex for a read that contains unsaved data. No round trip.
