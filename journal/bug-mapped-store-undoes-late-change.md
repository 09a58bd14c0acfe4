# A mapped page undid a change that committed after its lease

**Since.** Registration was [removed](writer-registration-removed.md) in version 4. Only a pin commits a fence, and the script that was
expected to fail passes.

- **Found by** an independent test of leases, as an untried lead from the [attempt at many writers](bug-many-writers-of-one-file.md). The lead named only unbuffered changes.
- **Symptom.** A mount is cut off for 4 s during a `write`, a `truncate` or a hole punch. Another mount stores to a mapping of the same page meanwhile.
  Every call succeeds, including `fsync` and `msync`, and the first mount's change is gone. It showed in 3 of 3 runs, one of them on a full volume, and in the one run of version 2.
- **Cause.** Apply refused a late Write only if it was buffered, and another session had *committed* under a later lease. A dirty page is no commit yet.
  So the Write applied below that page, whose write-back had the higher token.
- **Fix.** While the holder of an exclusive lease is registered, no change of the content applies under an earlier lease. A mount registers before it fills a page, and deregisters
  behind its write-back. A refused buffered change is lost, and `fsync` says so. An unbuffered one has had no effect, so its call repeats it under a new lease, which recalls the pages.
- **Rejected.** Comparing the registration's existing token: that of an appender with an expired pin would fence other appenders, whose leases are valid.
  Fencing only for pins: a pin after a write would need a second registration, which commits a buffered truncation early.
- **Tests.** `leases/mapped_store_undoes_late_change`, `TestPinnedWriteUndoesNoChangeOfAnExpiredLease`, `TestExclusiveRegistrationFencesEarlierLeasesUntilItsSessionEnds`.
- **Cost** (reasoned). No further round trip without an expiry, and up to 11 bytes in a registration. The buffered changes of an expired lease are lost from the next
  holder's registration on, instead of its first commit, even if it only reads the pages of an `O_RDWR` descriptor. An unbuffered change fails with `EIO` after 8 such refusals.
  `leases/mapped_reader_fences_paused_writer` shows that case, which version 2 passes, and is expected to fail: no request tells a fill for a read from one for a store.
  In one independent run with faults of 3.2 to 4 s, two writers of each file got `EIO` on 12 of 18 files, against 5 before. Under six faults, 17 files silently lost saved changes before, and none after.
