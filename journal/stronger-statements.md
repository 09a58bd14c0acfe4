# Statements that the manual has weakened

A comparison of the documents found statements that others contradicted, and the manual now has the weaker one of each. This file says whether the stronger one can be kept.
Each attempt was a changed build on a dev cluster with the default round trips, run once beside the unchanged build on a busy host. None was adopted.

## They cannot be kept

| Statement | Why |
|---|---|
| No call waits 30 s | `lock_rename` [serializes](bug-serialized-renames.md) renames between directories, and each must commit before it returns. From europe, the last of 450 therefore waits at least 450 × 70 ms; it took 37 s, without a fault. That does not excuse the 39 s save in a failover at the peak rate, for which nothing was attempted. |
| With a region down, a restarted node always resumes | Let europe stop first. In one history east stops at time T, and west then fails. In the other, east's disk is copied at T, the two save a file, west fails and east gets the copy. East's and europe's disks are equal in both, and resuming in the second loses the file. |
| The next holder of a lock sees all that the last one wrote, even if its unlock failed | A store to a dirty mapped page sends no request, so it succeeds on a mount that is cut off. The lock must then pass without it, or never. See also the attempt below. |
| An append leaves the offset at its record | See [pages and sizes](kernel-page-limits.md). |

## Failed attempts

| Statement | Attempt | Result | Unchanged build |
|---|---|---|---|
| Only file content gets `ENOSPC` | A full node refuses only writes with data | With 49 MiB free, all three nodes exited after 160 extended attributes of 60 KB. Names need space too, so a larger reserve only delays that. | `ENOSPC`; the nodes kept running |
| Errors start with the lease, after 3 s | A session term of 3 s | It survived three pauses of the hub. With 1.2 s of delay on europe's links, 3 of 3 `mkdir` calls failed there. A pause of 4 s lost a mount's buffered write. | No call failed |
| Nothing commits under an expired write lease | The client fails such a commit | After a pause of 4 s, 3 of 3 closes failed and lost their write, although no other mount used the file. | All three were saved |
| The next holder sees all that the last one wrote | Each `write` commits while the mount holds a lock | The cut-off `write` failed, as intended, but a mapped store was still lost. 64 writes of an unrelated file took 4.4 s. | Only the unlock failed; 0.08 s |
| A read never mixes old and new data | Direct I/O for every reader | Reads of 4 MiB, which take several requests, were mixed in 6 of 481 calls on the writer's mount, and 23 of 256 on another. Locking a file for a whole call was not tried. | 20 of 668, and 0 of 1,315. On ext4, 848 of 7,198. |

Reads of 64 KiB were never mixed on either build. With direct I/O, [`failed_fill_returns_partial_record`](bug-failed-fill.md) passed, at the price of the page cache.

The `full-volume` check keeps its strict rule, which holds at the limit of `capacity`. It still fails a run in which a node's whole file system fills.

## They could be kept, and are not

| Statement | Attempt | Result | Why it was not adopted |
|---|---|---|---|
| A silent mount's lock delays no other file | No directory is [delegated](local-locks.md) | West locked another file of the directory in 0.1 s instead of 9.1 s. | Every first lock took 34 ms instead of 1 ms. The wait ends with the session, and gives no wrong answer. The locked file itself must wait for that anyway. |
| After a lost lock, every read fails | `CheckReadable` refuses every inode | Another process's `cat` of an unrelated file failed, 5 of 5 times, until the idle holder closed its descriptor. | One idle process then stops all readers of its mount, whose reads return current data. |

## No attempt

*Overload costs only latency.* Throughput fell in the [long run at the peak rate](benchmark-archive.md#longer-runs-at-the-peak-rate), whose disks also filled. The cause is unknown, and
finding it needs separate machines. Nothing shows that the statement cannot be kept.
