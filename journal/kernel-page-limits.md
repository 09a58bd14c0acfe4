# Pages and sizes that a daemon cannot correct

The functions were read in Debian's 6.12.124, unless a row names 6.1.197.

| Case | What the source shows | Script |
|---|---|---|
| The offset after an append | `fuse_direct_io` adds the reply's count to the offset that it sent, and `fuse_send_write` refuses a larger count. That offset is the kernel's size from before the request. Only failing the append could change it, and promise 7 forbids that. | `append_leaves_wrong_offset` |
| Zeros after a reader's stall | `filemap_read` takes references to pages, then reads the size, then copies, with no lock or request. A drop does not wait for references, so nothing orders a raise after the copy. | None; it needs a stall between two statements |
| Zeros in a `sendfile` that overlaps a truncation on its own mount | `splice_folio_into_pipe` puts the cached page itself into the pipe, and `truncate_inode_partial_folio` zeroes its tail in place. That code is common to all file systems, and [ext4 does the same](truncated-logs.md#beside-fallocate). Dropping the page first would leave a refill before the truncation. | None; seen once in 5,395 calls |
| `EINTR` beside `fallocate` and a remote truncation | `fuse_file_fallocate` and `fuse_perform_write` set `FUSE_I_SIZE_UNSTABLE`, under which no reply lowers the size, and can then wait for the reader's page. A successful fill would serve zeros up to the old size, and waiting deadlocks, so it must fail. | `TestShortFillFailsOnlyIfTheKernelKeepsALargerSize` |
| A late write-back before 6.16 | `fuse_launder_folio` waits only for a page that is still dirty. `fuse_fsync` and `fuse_flush` wait for the copies under the inode's lock. `msync` reports the loss; [the attempt](bug-late-write-back.md) narrowed it. | None; it needs a delay inside the kernel |

Two cases have no proof:

- Before Linux 6.6, a store to bytes that a `write` has just changed can be skipped, if the drop after that write blocks on another thread's page lock. `fuse_fill_write_pages` (6.1) keeps
  the last page locked only if it is not up to date, and the request does not say so. Waiting for the drop would deadlock in that case. Asking `mincore` might tell them apart, and was not tried. It was [reproduced and narrowed](bug-store-after-cached-write.md) later.
- With a mapping, appends and truncations on two mounts, the slowest call took 1.6 s in one run of 25 s at a load average of 200. It was on the mount without the mapping.
  Stacks from two slow calls showed waits for the write lease and for a writer's registration. No call took the 5 s of the earlier report.
