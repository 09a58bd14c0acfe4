# Zeros after another mount truncates a log

A follower that used the page cache read NUL bytes while its own mount appended and another truncated. The first guess was the
reading of unsaved appends, but version 1 does it too. The kernel raises its size to the end of an append whose offset predates
the truncation, and ignores a short `READ` that overlaps a `WRITE` reply or a notification.

The load has 8 to 48 logs, each with a follower and an appender on one mount, and a truncation from another about every 0.2 s.
The host was shared and busy, and ran Linux 7.3.

| State | Non-empty reads with zeros | `EINTR` |
|---|---|---|
| Version 1 | 187 of 1,094 | not counted |
| Before the change | 136 of 1,136 | not counted |
| Appends and reads ordered per file, drops delayed, overlapped fills failed | 9 of about 21,000 | 0 |
| Also failing a fill that finds a truncation soon after an append | 0 of about 22,000 | about 90 |
| Also ordering appends that end within the file, for 1 s after a truncation | 0 of about 16,700 | 11 |

Options that were rejected without a trial: direct I/O for every reader gives up the page cache and does nothing for `sendfile`, and
lowering the size by a `stat` from the supervisor needs `CAP_DAC_READ_SEARCH`.

A thread's state alone does not show that its read has ended. The `READ` for a page that a size notification created is synchronous,
so its caller sleeps interruptibly; the daemon checks the system call instead.

## What that left

An independent load on a virtual machine (`6a6308c`) still read zeros in 5 of 36,990 reads, against 783 of about 43,700 before. It used plain `pread`
as root, without signals, and the truncating mount was in another region each time. The cause was not found. The daemon infers overlaps from
times and thread states, so this approach cannot be exact. Direct I/O for the reader would be, but it is chosen at `open`.

The first version also took two harmless events for a truncation: a `GETATTR` with an older size, since unsaved appends change no content version,
and a short fill from before an append. It then failed fills of a log that nobody truncated, and a follower's read ended inside a record in 4 of 6
runs on Linux 6.1, and in none of 24 on 7.3. With both excluded, 10 of 10 runs pass on 6.1. The 5 in 36,990 predate that change.

## Ordering by the kernel's own state

The replacement infers no overlap. The daemon keeps an upper bound of the kernel's size, and answers a short fill only at that bound.
Otherwise the supervisor reads the stored size (`statx` with `AT_STATX_DONT_SYNC`), lowers it with a forced `statx`, and reads it again, while raises
wait. A raise beyond a short fill first drops its pages. A failing `removexattr` takes the inode's lock, and so proves that the last append has set its size.
The objection to `CAP_DAC_READ_SEARCH` was wrong: without it the supervisor opens the reader's own descriptor in `/proc`.

A load of 100-byte records found no zeros in the old design. That needed records of 3 and 12 KB and truncations to unaligned sizes.
Each row is 30 logs on five mounts, with two or three readers each and a truncation about every 0.2 s, on a host with a load average of 100 to 500.

| State | Truncations | Reads with zeros | Other results |
|---|---|---|---|
| Inferred overlaps (`e258263`) | 3,106 | 48 | `EINTR` |
| Bound, lowering and inode lock, with 100-byte records only | 3,418 | 0 | Calls stalled for 1 to 2 s |
| A readahead fails when the lock's holder waits for it | 4,057 | 2 | |
| No ordinary reply lowers the size in the middle of a page | 6,093 | 3 | 3 torn records |
| A check counts a pending append from its start; fills raise the size past an outgrown append | 6,879 | 1 | |
| A reload never raises the size (readers that pause for 0.1 ms more) | 9,411 | 0 | No error, no torn record |

The causes were inferred from the offsets of the zeros, except the first, which kernel stacks showed:

- Linux 7.3 drops the pages of a direct write while it holds the inode's lock. So the append waited for the fill that
  waited for the append. Failing the readahead unlocks its pages, and no program sees that.
- The caller of a `GETATTR` that lowers the size erases the rest of the last page when it next runs, which can be after new appends.
- An append that finished between the supervisor's comparison and its result was taken for finished before it.
- A fill beyond the end of the file reloaded its own offset as the size, after another fill had lowered it further.

Rejected without a trial: a second kernel inode for appenders (`ESTALE` at `open`), which shows open files as deleted; a reserved name in the root
to reach an inode, whose lookup waits for the root's lock; and replies with `ERESTARTSYS`, which the kernel refuses.

## Beside fallocate

The kernel ignores a lowering while a `FALLOCATE` is in progress, and its reply waited for the lowering. After 1 s the fill gave up and served its padding.
The load was `sendfile` and a one-byte `fallocate` on one mount, with appends and remote truncations, on a busy host.

| State | Reads with zeros | Other results |
|---|---|---|
| `FALLOCATE` ran on the only reader of the device | | The mount hung |
| Each waits for the other | 50 of 269 | Calls stalled for up to 17 s |
| The lowering yields without a bound | | Deadlock with a reload that waited for the fill |
| It yields until its deadline, unless a reload is in progress | 14 of 3,917 | All 14 in loads with `fstat` and remote appends only |
| The allocation does not wait for reloads, and a read that cannot lower the size fails instead | 0 of 1,946 | No error, and no call over 0.9 s |

The last cycle: a reload has stored its size and waits for a fill, another truncation makes that fill need a second reload, and the allocation waits for the first.

One `sendfile` of 5,395 also returned zeros with a writable mapping and truncations to 100 bytes on the reader's own mount. The same load on ext4 did so in 1 of 11,039,
since a truncation erases the rest of a page that is already in the pipe. That this was also the cause here is inferred. With such a mapping and truncations on two mounts,
single calls still stall for up to 5 s.

## On separate machines

An independent load found zeros in 1 of 9.6 million reads: one record of padding, after a read that had needed a lowering. The inferred cause is that the end of the lowering
releases the waiting append just as the reader wakes, and that the reader keeps its page through the drop. A raise now also waits until such a reader has run.
Doing that for every short fill was rejected without a trial, because a follower that never sleeps would delay each append by 30 ms.

Lowering the size to the start of its page before a reply, and raising it again, was wrong: a mapping of the remaining bytes got `SIGBUS` in between, in 95 of 13,810 accesses.
It also ended a `sendfile` inside a record.

| Instead, with `sendfile` on every mount | Truncations | Reads with zeros |
|---|---|---|
| The supervisor stores the exact size before the reply | 408 on the mount with `sendfile` | 4 |
| It also drops the last page, and fills end at that size meanwhile | 3,471 | 11 |
| Ordinary replies lower the size themselves | 3,050 | 9 |
| Ordinary replies are discarded | 3,038 | 40 |
| **Ordinary replies lower it, and a reload is discarded instead of limited to the lowest padding** | 2,532 | 0 |

So the second cause above was a wrong guess. The recorded padding is only a bound, and its page may have been filled again. A reload to that size erased
data that `sendfile` had in its pipe. More reloads gave more zeros, which pointed to it.

The kernel's size can also count an append that is then lost to a full volume, and lie inside another mount's record. The next fill now raises it, as after a truncation.

One read also failed with `EINTR`, because a slow region had used up the lowering's second. Only the waits between attempts count now.

## A starved follower

`TestFollowerSeesNoZerosAfterRemoteTruncation/64` read zeros in 2 of 135 runs with eight clusters on six cores, and twice in other runs at a load average near 200.
A load of 12 logs whose 24 followers shared one core with four busy processes showed it too. Neither attempt helped, and neither was kept:

| State | Truncations | Reads with zeros |
|---|---|---|
| Unchanged | 4,016 | 2 |
| A raise waits for the caller of every short fill | 2,360 | 11 |
| A raise forgets a caller only after a drop has woken it | 1,878 | 1 |
| Both | 1,762 | 4 |

The remaining cause is inferred to be the [reader's stall](kernel-page-limits.md) on a cached page, of which the daemon sees nothing. The test is unchanged, and can fail on an overloaded machine.

[Direct reads](direct-reads.md) has the later decision.
