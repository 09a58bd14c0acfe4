# Full request queues deadlocked a mount

An independent test at the mount's limits found two permanent deadlocks without a fault, and suspected a third.

| Trigger, beside one dirty mapping | What was full | What waited behind it |
|---|---|---|
| `MADV_WILLNEED` for 4,000 pages while another mount writes the file | The kernel's 1,024 background slots, with read-ahead that waited for the next write lease | The write-back that ends the current lease |
| The RELEASE of over 1,024 lost locks | The same slots | The write-back that each of them awaits |
| 9,000 concurrent unlocks | The daemon's 8,192 workers | The same |

**Invariant.** A request for which others wait never needs a worker or a slot that they hold.

## Workers

The limit is gone. The table of request prefixes is sparse, and now exceeds what Linux can have in progress: one request per thread, and the background ones.
A reserve for write-back does not work. Linux has one queue, so the daemon must read and hold all earlier requests anyway. Nor is write-back the only awaited
request: so are an unlock, the supervisor's OPEN, and any request whose caller holds a kernel lock.

## Background slots

Every write-back needs one. While the daemon waits for a write-back and all may be taken, `freeBackgroundSlots` frees a quarter.

- A RELEASE is answered early. Its record stays in shared memory, so the next daemon still completes it.
- A read-ahead fails, and Linux reads the page again when it is used. The request does not say that it is one. It is if it has several pages, if its thread
  has sent two later fills, or if `wchan` shows that thread asleep outside FUSE.
- If that finds none for 1 s, a fill that may be synchronous fails with `EINTR`.

Rejected by reasoning: without `FUSE_ASYNC_READ` there is no parallel read-ahead; a prefetcher fills any larger limit; and serving the fills under the old lease
lets it starve the recall.

## Tests and cost

`mount/prefetch_of_mapping_deadlocks_mount`, `locks/release_burst_deadlocks_mount` and `TestSynchronousFillsKeepTheirBackgroundSlots`.
`stress/unlock_burst_deadlocks_mount` needs 9,000 threads, so CI runs `TestBusyWorkersAlwaysGetAReader`. At full size all unlocks returned after 5.1 s.

A prefetch beyond 1,024 requests is lost while a mapping is written back. The shared table takes about 1.7 GB of address space, and memory only where it is used.

**Not settled.** The supervisor has 8,192 threads for drops of ranges. More than that many faults during one eviction might hold them all (read, not run).
