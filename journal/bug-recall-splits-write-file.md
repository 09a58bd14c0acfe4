# A recall split `WriteFile` into a truncation and a write

- **Found by** CI, where `TestSavesAndReadsUnderFaults` failed once.
- **How it showed.** A client read an empty file while another replaced it with `WriteFile`, 1 to 3 s after the writer's region had restarted.
- **Cause.** `WriteFile` made two changes, each with its own use of the write lease. A recall between them committed the truncation alone, and the data then waited for a new lease.
  A client's return to its own region's replica recalls its leases, and is the only recall in that part of the test. That it caused the failure in CI is inferred:
  a denser probe committed a truncation alone in that way once in 7,400 returns, and saw no other empty read. With six writers of one file, readers saw an empty or a mixed file in 10 of 10 runs.
- **Fix.** A local disk allows both results, and a mount still does, since it cannot know that a write follows an `open`. But `WriteFile` has its data at the start.
  So `Descriptor.Replace` makes both changes under one use of the lease, and a recall waits for the second. The test is unchanged.
- **Test.** `TestRecallDoesNotSplitWriteFile`: 0 of 30 fail.
- **A gap in the fix.** An independent test of it found that two goroutines of one client still saved a mixed file, since the lease excludes only other clients.
  Calls of `Replace` on one file now take turns. `TestWriteFileCallsOfOneClientDoNotMix` shows it. That client's own reads can still see the empty file, and two calls on an absent name can still mix, as on a local disk.
- **Cost.** A recall can wait for a full write buffer, for at most 1 s.
- **Not chosen.** Letting the test accept any empty read that overlaps a save would also have hidden a truncation that a fault commits alone.
  One change for both parts would have needed its own rules for quotas and for marks of lost writes.
