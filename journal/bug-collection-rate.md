# Killed mounts limit the rate of collection

- **Found by** an independent test of the system's limits.
- **Symptom.** With a mount killed every 15 s, 98% of 100,000 deleted files remained after 120 s. A shard freed about 730 per second, half of what one spool deletes.
- **Causes** (read in the code).
  1. A round waits 40 s for a dead mount, and a shard had one batch of 65,536 orphans in flight. The rate was that size divided by the wait.
  2. Each dead session started another wave, for the later sessions that might have inherited its files. Those were killed too, so a round took about 100 s.
  3. Tombstones of chunks expired in one command of 128 at a time, which is about 1,500 per second at 85 ms (computed).
- **Invariant.** A round covers every orphan that was old enough before it, so a wait delays collection and does not limit its rate.
- **Fix.** A shard starts further batches while earlier ones wait, up to 524,288 orphans. A session states at its start that it inherits nothing, which holds for a mount's
  first daemon and for bulk commands, and is then in no later wave. Tombstones expire in batches of 4,096.
- **Safety.** No batch relies on another. Each removes only its own items, after their age, its own barrier and a round that started after that barrier. A session that opens
  after the start of a round can hold a candidate only by inheritance. One whose record the leader has not seen, as well as every successor of a session, counts as inheriting.
- **Rejected by reasoning.** A larger batch joins only every second round. A shorter wait for dead mounts [loses open files](bug-departed-mount-delays-free-space.md).
  A new batch every 2 s could fill the 4,096 streams of the connection that also relays renewals, so batches are spaced by their number, and a node has at most 1,024 calls.
- **Tests.** `TestEachRoundCoversEveryEarlierOrphan`, `TestOnlyLaterSessionsWithoutInheritanceAreExemptFromARound` and `TestFullRoundTakesNoFurtherCandidates`.
  The original script, `stress/killed_mounts_starve_inode_collection`, is too long for CI. It passed after 100 s (one run, at a load average over 100).
- **Measured** (one run, load average 300). `kivo bench save-shared --api --delete 1 --rate 500 --size 5KiB --duration 270s` deleted 1,480 files per second of one directory, each with a chunk,
  while a mount was killed every 15 s. The orphans rose to 142,000 during an overload of the host, and were back at 62,000 before the load ended. The chunks followed them within 17,000, and both were gone 45 s after the load.
- **Cost.** A shard's leader keeps 32 bytes for each waiting orphan. Until the upgrade is finalized, and for programs of the Go API without `InheritsNoFiles`, a round can still take 120 s.
