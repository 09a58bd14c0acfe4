# A store zeroed appends after a truncation

An independent test of the fix for [stores beside a remote append](bug-stores-beside-remote-append.md) found that it had added two
bugs. With truncations by either mount, a store to a mapped header zeroed saved records. With a process that only opened the file
`O_RDWR`, `sendfile` returned zeros.

- **Cause.** A reply that changes the size makes its caller run `truncate_pagecache`, which waits for the page lock of a fill. The next
  lease's fill added later appends and raised the size, and the caller then erased them in a page that a store made dirty. That raise
  also left padded pages in the cache, and counted as done after an error.
- **Fix.** While a file can be mapped writable, only `SETATTR`, `LINK` and the supervisor's reloads lower its size. Each keeps the exclusive write
  lease until its caller has finished, so the erased bytes are beyond the end of the file. A `stat` or lookup that would lower the size has the
  supervisor reload it first, and listings omit the attributes of open files. The first fill under a lease drops the padded pages, and raises nothing during a reload.
- **Rejected (reasoned).** Waiting in the fill deadlocks, since the reload waits for its page. Skipping zeros in write-back loses stores of zeros.
- **Open (reasoned).** A reload that began before the file was opened `O_RDWR` holds no lease. It would have to stall for that open and a round trip.
- **Test.** The scripts `store_zeroes_append_after_truncation`, `store_zeroes_append_after_own_truncation` and `follower_reads_zeros_beside_read_write_open`.
- **Cost (reasoned).** While a file is open `O_RDWR`, a change of its attributes, a `link`, and a `stat` after another mount's truncation take its write lease.

The stalls with a writable mapping and truncations on two mounts were measured again, once per build, for 30 s at a load average above 200, with appends
from both mounts, `stat` and `sendfile`. The slowest call took 7.1 s on 4f320e9 and 3.4 s now, but the writers made 30 to 41 calls instead of 47 to 135. Their cause was not traced.
