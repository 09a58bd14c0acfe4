# A truncation that had not finished zeroed another mount's append

## Problem

`store_zeroes_append_after_own_truncation` failed only on a starved host: 55 of 144 runs with 48 copies beside 96 busy loops on 32 cores.
At the same ratio on 12 cores, 6 of 18 failed. The bytes were gone: in each of the 6, a read in the appender's own region returned the same zeros.

A build that logged each request and notification failed 5 of 18 times, and all 5 traces have this order:

1. East answers `ftruncate` to 64 bytes, and pins the write lease for its caller.
2. West's append recalls the lease. The eviction locks the dirty page and writes it back. The starved daemon has not read that `WRITE` yet.
3. The caller sleeps in `truncate_pagecache`, behind that lock. The daemon sees a sleeping thread and no request, and releases the pin after 100 ms
   of that. [The fix of a deadlock](bug-size-pin-deadlock.md) had added this rule. The 100 ms were also summed over separate sleeps.
4. West appends. East takes the lease again, and fills a new page with 164 bytes.
5. The caller gets that page's lock, and `truncate_inode_partial_folio` zeroes it from byte 64. A store makes it dirty, and write-back saves the zeros.

## Invariant

Until the caller of a `SETATTR` or `LINK` is proved to have finished, no write-back replaces a byte beyond that reply's size by a zero.
The write-back enforces it, by comparing such zeros with the file, and fails with `EIO`. The pinned lease only keeps that failure rare.

There are three proofs, and elapsed time is none of them:

- The supervisor has had the inode's lock. A failed attempt used to count, and is now repeated.
- A request comes from the lock's next holder.
- After the reply was written, the caller was off the run queue and then in an interruptible sleep, stopped or gone. `fuse_do_setattr` sleeps only
  uninterruptibly after its reply. State `S` alone would not do: `wait_event_interruptible` sets it before it checks for the reply, and can be preempted there.

## Options

| Option | Verdict |
|---|---|
| A longer timeout (reasoned) | The same loss after a longer stall. |
| Hold the lease until a proof, without a bound (reasoned) | Deadlocks for a hidden caller. It also misses a lease that expires, a daemon that restarts, and a file that is opened `O_RDWR` after the reply. |
| Make the fill wait for a proof, and else fail (reasoned) | The caller may wait for that very page, so the wait can be futile, and the error is `SIGBUS` although nothing was erased. |
| Skip the zeros in write-back (reasoned) | Silently loses stores of zeros. |
| The check alone: both waits set to 0 | 18 starved runs: no zeros were saved, and all 18 had a write-back refused. |
| **The check, with the lease held until a proof or for 10 s** | Chosen. 54 of 54 starved runs pass. |

Where no lease was held, the first fill of a file that has grown waits up to 1 s for a proof, so that a real store of zeros is not refused.
The record of an unfinished reply outlives its node: a second reader found that it was at first forgotten after 1 s without an open file.
A restarted daemon assumes an unfinished reply of size 0 for each open file.

`TestOnlyAProofEndsAnErasure` replays step 3 on a fake kernel and clock. Its first assertion, run against the old wait, fails.

## Cost and remainder (reasoned)

- If the next holder of the inode's lock waits for the other mount, and the caller is hidden or never sleeps, that mount waits 10 s instead of 1 s.
- Without the lease, a reader can see the erased page until the same caller drops it, a few instructions later unless it stalls again.
- Before Linux 6.16, write-back sends a copy. One that starts between the erasure and that drop can arrive after the proof. That needs the lease to be lost first.
