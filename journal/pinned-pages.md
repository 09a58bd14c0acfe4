# Pinned pages of writable mappings

## Problem

A direct read pins its buffer. If that is a shared mapping on the volume, `invalidate_complete_folio2` detaches the pages all the same, and the data lands in no file.
[Earlier fixes](bug-read-into-mapping.md) covered the daemon's own drops during its own reads. Refusing writable mappings is the only exact fix, and would exclude SQLite in WAL mode and LMDB.

## What was done

| Case | Fix | Result |
|---|---|---|
| The kernel drops the page before this mount's write | That drop happens under the inode's lock. The supervisor holds that lock from the start of a read into the mapping, for up to 1 s, and again around its reply. Under it, a read whose page is absent or was filled again fails with `EINTR`. | `local_write_loses_read_into_mapping` and `TestDirectReadsIntoAMapping` pass |
| The read is from another file system | A recall waits up to 10 s while `/proc` shows such a read in a process that has opened or filled the file. One that is seen during the drop fails the mapping. | `recall_loses_foreign_read_into_mapping` and `recall_loses_endless_foreign_reads_silently` pass |
| Before 6.6, a store follows a write whose drop is blocked | If the write itself held the page's lock, the next store needs a fill. So a write-back without one proves the other case, and now fails if the written bytes differ from the file. Without that comparison, `TestDirectReadsIntoAMapping` lost its mapping in the emulated 6.1. | `TestStoreBehindAnUnfinishedDropFailsItsWriteBack`, on a fake kernel |

The recall first waited 1 s, like the wait for the mount's own reads. A read over a 300 ms link then failed its mapping. A failed mapping cannot be retried as a read can, and a holder that renews is never revoked.

A first attempt delayed the write-back with which a drop begins, since a pin makes its page dirty. It passed the script, but a write-back can precede the `READ`, and a clean page is dropped without a request.
One thread read single bytes into a page that another wrote to, for 15 s, once per row, on a loaded host:

| Daemon | Reads | Lost | `EINTR` | Writes |
|---|---|---|---|---|
| Version 3 | 26,843 | 2,466 | 4,667 | 6,210 |
| Write-back waits for reads | 12,026 | 79 | 9,025 | 4,118 |
| **The inode's lock** | 8,587 | 0 | 796 | 1,007 |

`/proc/PID/pagemap` and `maps` take the lock of the address space, which `mmap` holds while it waits for a page. A recall that waited for them froze a process with several mounts for 10 s at a time,
as an independent test found. A drop now waits 50 ms for them.

**Cost.** While a mount has a mapping lease, each direct read there reads its caller's system call and page table in `/proc`. Anonymous buffers need no list of mappings, which is far slower.

## Rejected, by reading 6.12

- Detecting pins by eviction. `mapping_evict_folio` refuses a referenced page, but also a mapped one, and only `invalidate_inode_pages2_range` unmaps other processes' pages.
- Writing through the page cache. `read` on `O_RDWR` would take the write lease, as it does on 6.1.
- Searching `/proc` at each write-back. SQLite causes one per commit, and the search reads a file per thread.

## What remains

No request or notification reports a pin, so these reads can still be lost without an error:

- one of a hidden caller, whose mappings `/proc` does not show, or an asynchronous one from another file system;
- one from another file system beside this mount's own write or `mmap`, or one that starts and ends between two searches, 1 ms apart, or one of a process that has only inherited cached pages;
- one whose reply overlaps another `mmap` of the file, because `fuse_file_mmap` drops pages without the inode's lock.

## False `EINTR`

[A later rule](bug-expiry-drops-pinned-pages.md) has replaced the 20 ms of this section.

A read that starts within 20 ms of a recall's drop fails, because another thread may have mapped a dropped page again. Direct I/O for resized sources made that common beside a remote writer.
A single-threaded caller is now judged by its page table alone. Beside a save every 20 ms, in one pair of runs at a load average of 400, that gave 44 `EINTR` for 42 reads instead of 82 for 28, and lost no byte.
The remaining ones are inferred to be real drops between the pin and the request.

## A page in two segments

The page table does not show a drop if the caller itself maps the page again. A `preadv` into pages A, B and A pinned A, waited for the fill of B while a recall
dropped A, and then pinned a new A: it returned 300 bytes and lost the first 100. The daemon does not know when a call began, so such a read now fails once after any drop
that its thread has not been checked against. Consecutive segments in one page are exempt, because they are common and no fault lies between their pins.
