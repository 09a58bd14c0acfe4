# An appender raised the size during a read of the padding

## Problem

`TestFollowerSeesNoZerosAfterRemoteTruncation/64_first_change` read zeros in 3 of 280 runs on a busy host, although it already repeats a
read whose thread was preempted. [Direct reads](direct-reads.md) had inferred a stalled reader. That was a wrong guess for these cases.

After another mount's truncation, each local append ends beyond the file, and its caller raises the kernel's size after the reply. On Linux 7.3
that caller first waits for the lock of the fill's page, in `fuse_dio_update_attr`, as its kernel stacks show. The daemon answered such a fill,
because the page is dropped before the size is raised. But the reply wakes both threads, and the drop does not wait for the reader's reference.
On two processors no stall is needed.

Two traced failures both had that state, and the reads returned within 0.3 ms of the reply. Both returned the append's offset as their
length, not its end. The source of 7.3 was not available, and that detail is unexplained.

## Invariant

A short fill for a read is not answered while a thread that will raise the size beyond it waits for its page.

## Options

The load was two logs per cluster, each with an appender, two cached followers and continuous remote truncations, on a busy host.

| Option | Reads | With zeros | Other results |
|---|---|---|---|
| Unchanged | 171,656 | 9 | |
| A raise waits for the caller of every short fill | 181,147 | 5 | |
| The append's reply waits for the fills in progress | 77,191 | 2 | The state arose 4,040 times, against 4,382 |
| That, and a read's `GETATTR` waits for the append | 73,952 | 0 | The state arose 2,698 times |
| **The fill fails with `EINTR`** | 330,262 | 0 | 6% of the reads failed, 1.6 per truncation |

No reply makes `filemap_read_folio` try again: `AOP_TRUNCATED_PAGE` is no errno. Waiting deadlocks. So the choice was between a rare wrong
answer and a frequent error that most runtimes repeat.

A load with mappings made 52,239 loads from the page, beside 437 refused reads, and none faulted.

## Remainder (reasoned)

A page fault and a call that `/proc` does not show are still answered, because their error would be `SIGBUS`. A read that shares
such a page, or is hidden, keeps the race. A read whose own buffer maps that page can get `EFAULT`.
