# Full lease tables evicted the leases of open files

**Found by** an independent test at the system's limits.

**How it showed.** With 70,000 files of one shard open on one mount, `sendfile` ended at the old size for 18 to 45% of another mount's appends.
With 40,000, the idle daemon used up to 3.7 cores, and a save took up to 1.2 s.

**Cause.** The replica did not know which leases belonged to open files. It evicted them past the limits of a client, of all keys and of a region.
The mount requested each again, which evicted another. After 1 s it acknowledged the recall without a lease, so the next save recalled nothing.

**Invariant.** A file that is open for reading has a lease, or an unacknowledged recall. No limit evicts that lease.

**Fix.**

- A watch *pins* its sublease (`lease/pins.go`). Pins are in a map of their own, so an eviction neither samples nor counts them.
  The client ends a pin by acknowledging its ID, which needs no request. A lost pin is harmless: the eviction is answered by one pinned watch.
- An open under a cached lease stays free of requests. The mount pins that file once it has been open for 1 s.
- From cluster version 5, a pinned key gets a logged lease beyond the region's limit, and is never relinquished.
- Once 1,024 pinned keys may lack a logged lease of their own, one entry leases them all. Otherwise one remote write, or a handoff, would recall
  every open file of the subtree, and no mount renews 70,000 leases within one term. The return of a retained lease keeps pinned keys too.
- The mount withholds the acknowledgement until it has the next lease or its term has ended, and `open` waits for the first lease.

Withholding needs a watch that cannot starve. The leader granted nothing while a key had a read barrier, and a mount's own writes do not wait for its
acknowledgement, so they could keep one there. A pinned watch now takes its sublease under the barrier, and answers when that entry has applied. A later
entry recalls the sublease, and that recall takes the place of the lease. The region must still hold the key at the answer: an entry that was confirmed
early can revoke its lease, and the entries after that one wait for nothing here.

**Rejected.** Refusing the eviction without a release leaks the leases of closed files. Recalling all pins now and then to find those is the same storm.
Ending the cache of the file is not possible, because the kernel compares with its size before any request.

**Tests.** `regression/mount/open_files_make_sendfile_miss_save.py` covers both symptoms, so the separate script of the idle daemon was dropped.
It and the original scripts pass at full size: no miss in 100 saves, 0.06 cores while idle, and a save of 42 ms.
`shard/pinned_leases_test.go` checks overlapping writers for each leader and region, a handoff, and the region's limit. `lease/pins_test.go` checks the sublease limits.

**Cost.** One local request for each file that stays open for 1 s. One log entry per 1,024 to 8,192 pinned keys. Nothing for a shorter open.
A recall whose watch needs over 2.5 s now ends the mount's lease in that shard, with its write leases.

**Open.** Only the open files of the mounts bound the pins of a shard, and so their memory. Until the upgrade is finalized, a region still relinquishes
pinned keys past 32,768, and a mount gives up after 1 s at a node of version 4. After the end of a lease, `sendfile` can miss saves until each file is watched again.
