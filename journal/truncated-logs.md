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

## What remains

An independent load on a virtual machine (`6a6308c`) still read zeros in 5 of 36,990 reads, against 783 of about 43,700 before. It used plain `pread`
as root, without signals, and the truncating mount was in another region each time. The cause was not found. The daemon infers overlaps from
times and thread states, so this approach cannot be exact. Direct I/O for the reader would be, but it is chosen at `open`.

The first version also took two harmless events for a truncation: a `GETATTR` with an older size, since unsaved appends change no content version,
and a short fill from before an append. It then failed fills of a log that nobody truncated, and a follower's read ended inside a record in 4 of 6
runs on Linux 6.1, and in none of 24 on 7.3. With both excluded, 10 of 10 runs pass on 6.1. The 5 in 36,990 predate that change.
