# A store that followed a write to the same bytes was lost on Linux 6.1

- **Found by** reading, in the design of [dirty pages](mapped-pages.md). A test in the guest then lost 24 of 95 stores although `msync` succeeded.
  One thread wrote 8 bytes and stored over them, while three others stored to that page and started its write-back.
- **Cause.** A fill may replace the page of a write through the page cache, so the write supersedes its bytes and drops the page. The write itself holds the lock
  of a partly written page that was not cached, so it returned as soon as the drop blocked. If another thread held the lock, the next store preceded the drop, and write-back skipped it.
- **Fix.** If the page has been cached under the lease, the write waits for the drop. It gives up after 0.1 s only if the page has had no fill and no write-back,
  each of which proves that the write does not hold the lock. Recent fills are a list instead of one enclosing range, so that a write between two of them does not wait. The same test lost 0 of 84.
- **Rejected (reasoned).** `mincore` would show whether the page is up to date, but the supervisor's `open` can refresh the attributes, and then waits for that lock.
- **Open (reasoned).** A thread that stalls for over 0.1 s with the page locked, without a request, still passes for the write.
- **Tests.** `TestStoreAfterCachedWrite`. Only `make test-guest` has a kernel that sends such writes.
- **Cost (reasoned).** Before Linux 6.6, a partial write to a page that was filled since the previous write takes 0.1 s longer if the kernel has evicted that page meanwhile.

The open case [now gives an error](pinned-pages.md).
