# A node did not start on an exhausted disk

- **Found by** reading the start of a node, after [deletions had exhausted disks](bug-deletion-under-snapshot.md).
- **Symptom.** Another program took every free byte of two nodes' file systems. The start hung in a flush that failed again and again, so nobody could delete files.
  In one run the nodes did start.
- **Cause.** Opening a Pebble store writes a manifest and a write-ahead log, and flushes the previous one. A reserve of free space binds only Kivo.
- **Invariant.** A node that is short of space holds the space for its next start.
- **Fix.** It allocates a ballast of 64 MiB, which a start deletes if less than half a reserve step is free.
- **Rejected, by reasoning.** A ballast on every node, or one of a quarter step: many development clusters on one disk would fill it. Deleting it while the node runs:
  the other program would take that space too.
- **Not covered.** A disk that is filled within a second, or by a program that keeps writing. Segments with live chunks are not compacted below one reserve step,
  so deletions there free only whole segments.
- **Test.** `data/exhausted_disks_prevent_start`.
- **Cost.** 64 MiB of a disk that is short of space.
