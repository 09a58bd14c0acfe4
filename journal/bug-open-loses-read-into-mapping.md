# An open lost a read into a mapping

- Found by: a review of the [documented caveats](caveats.md), and then reproduced.
- Symptom: a direct read into a shared mapping left zeros, without an error, if the same mount opened the mapped file with `O_RDWR` meanwhile.
  After an `msync`, `O_RDONLY` did so too, which the manual had not said.
- Cause: such an open dropped all pages, also [pinned ones](bug-read-into-mapping.md), although only those from before the write lease must go.
- Fix: an open keeps the pages while the mapping's write lease covers all of them, and neither a drop nor its eviction has begun. The new descriptor is then like a duplicate of the mapped one.
- Test: `mount/open_loses_read_into_mapping`, also with `--synced` and `--synced --read-only`; all three failed before.
- Cost (reasoned): a new descriptor sees stores whose commit has failed for as long as the older ones do: until an `fsync` or `close` reports that, or the lease ends.
