# The supervisor's drop lost a read into a mapping

## Problem

`mount/recall_loses_ring_read_into_mapping` failed once in CI, and `TestCallsSurviveConcurrentRecalls/read_into_recalled_mapping` once in the emulated Linux 6.1.

**Wrong guess.** Reading found three delays on which safety rested, and starvation was assumed to be the trigger. But 16 runs beside 12 busy loops on four cores passed,
while 8 of 112 plain runs lost a read. A trace of all requests and notifications showed a supervisor thread writing back pages after the daemon's last drop had ended.

**Cause.** A recall's drop waits at a page whose fill waits for the write lease. The pages behind it keep their old deadline. When that passes, the supervisor's watchdog
starts its own drop, which waits at the same page. After the fill it runs on through the pages of the new lease, and the daemon did not know of it. The first pages of the buffer were lost.

## The missing invariant

From the check of a read's pages until its caller has made them dirty again, *nobody* drops them. The check itself assumes nothing about who drops, or when the pages were pinned.

| Before | Now |
|---|---|
| The watchdog's drops were unknown | The check follows the end of those that have begun. The reply has the pages' deadline, so the kernel refuses it once another can begin. |
| Only an eviction waited for reads; other notifications counted if a fill ended during them | Every notification runs in `runDrop`. |
| A drop waited 5 ms for the caller to dirty its pages, and the inode's lock was released after 1 s | Both wait until that thread has slept elsewhere, sent a request or used 30 ms of CPU time. Delays remain only without evidence: 5 ms for a hidden caller, and 1 s for an uninterruptible sleep without a stack. |
| A pin was assumed to precede its request by at most 20 ms, or 100 ms for a refill | It follows the thread's previous reply. |
| Three records listed recalls, writes and refills | One lists write-backs. A pin makes its page dirty, so any drop of it follows a write-back, including the kernel's own for `mmap` or a new mtime. |
| A call with an unknown buffer had pinned nothing | It may have pinned any shared writable mapping of its process. `read` and `pread64` of 32-bit programs are decoded. |

## Results

Linux 7.3, on a loaded host.

| Check | Before | After |
|---|---|---|
| `recall_loses_ring_read_into_mapping`, 8 at a time on 8 cores | 8 of 112 runs lost a read | 0 of 112 |
| `unrequested_drop_loses_read_into_mapping` | 4 of 4 | 0 of 4 |
| 32-bit `pread64` and `preadv` beside recalls, 12 s each | 16 of 7,383 reads lost | 0 of 1,402; 260 with `EINTR` |

**The failure on Linux 6.1 was not reproduced,** so its cause is inferred to be one of the above. On a starved host the old code gave no wrong content in 7 runs, one of which lost its lease
and reported that. The new code passed 13 of 13 that started.

## Drops that the daemon cannot delay

A second reader showed that the `mmap` of another process, every 3 ms, still lost 19 of 4,721 reads: it drops pages without a request, also between the check and the reply.
Where the buffer is known, the daemon now puts the read's data into the file itself. Runs of 12 s, with an `mmap` and a `munmap` about every 1 and 3 ms:

| Daemon | Lost reads |
|---|---|
| As above | 62 of 5,787 |
| Adds the data to a write-back that arrives after the check | 19 of 9,420. With private mappings none of 16,053, which showed the rest: `fuse_vma_close` writes pages back, and the drop of a clean page sends nothing |
| **Also buffers the data before the reply, after an earlier write-back** | 0 of 17,953 |

The repair was first rejected, because a payload does not show whether it precedes the reply or follows a later store. The reader's stack does:
a drop keeps the page locked until its write-back is answered, so a reader that has not returned waits in `set_page_dirty_lock`.

## Cost

A thread of a multithreaded process gets one `EINTR` for a read into a page that was written back and filled again since its last `open`, `stat`, `write`, `close` or read.
Another thread could have mapped the page again after the pin. A read into a mapping makes one more call to the supervisor, and under any mapping lease each direct read takes its caller's stack from `/proc`.

## Rejected, by reading 6.12

- Failing the mapping if a page is absent after the reply. The caller's own `munmap` or `stat` looks the same.
- Refusing hidden callers' reads after a write-back. [That was tried](bug-read-into-mapping.md), and failed programs that map nothing.
