# Reading a mount's own appends

## Problem

Apply chooses the offset of an append, so a read or `stat` on the appending mount committed the buffer first. With `tail -f` on an access
log, an append and its read took 34 / 34 / 74 ms. The goal was 0.3 ms.

## Which lease

Offsets can be predicted only under an exclusive lease, and 300 appenders must not recall each other for it.

| Option | Outcome |
|---|---|
| The replica grants "exclusive if that recalls nobody and needs no transfer" | Not built. An append from outside the owner's region stores a shared right, so that mount would never qualify. Appenders that close the file after each record hold no lease to be seen by. |
| **The client upgrades after its commits have been adjacent for 2 s** | Chosen. Each result has the append's offset, so it needs no change of the protocol, and sees every appender. It costs 2 s of slow reads, and one recall when a rare appender returns. The time doubles up to 64 s. |
| Commit predicted appends as writes at an offset | Not built. A lapse beside another appender would lose them. |

A wrong prediction needs a lapsed lease or a loss. Dropping the pages is not enough then: a follower's offset is inside another
record. Its reads fail instead.

## Measured

A dev cluster on a 32-core AMD EPYC virtual machine with no other load, old and new alternately, three runs. Each cell is the range of p50 over runs and
regions, in ms. Other guests kept the CPUs waiting for 0.2 to 34 s in runs of 37 s, so the ranges are wide. The first row is from an earlier sitting.

| Step | Reader opened after the appender | Before it, on a new empty file | Before it, on an older file |
|---|---|---|---|
| Commit before the read | 34–76 | 34–77 | not run |
| Predict offsets | not run | not run | 1.10–1.49 |
| No size notification if the kernel's offset was right | 0.63–1.68 | 0.61–2.37 | 0.65–1.31 |
| No size notification after a direct read | **0.17–0.30** | | |
| That, and direct I/O for readers of a new empty file | | **0.23–0.39** | |
| Drop a follower's pages 5 ms after its read | | | **0.39–0.53** |

The last three steps were measured together, and each column is the case that its step changes. A `write` and a `read` at an offset, which are also two FUSE requests,
took 0.18–0.38 ms in the same runs, so what remains is the cost of waking the daemon after 20 ms of idleness. A reader that uses the page cache needs a third request, and misses the goal.

The rule for empty files is narrow: it helps `: > log; tail -f log`, and no follower of an older file. The early drop saves no CPU time. It moves the drop out of the next append.

Synced appends from 300 clients in three regions ran at the offered 5,400/s before and after: 5,340–5,390 and 5,364–5,415. Their p50 in east was 34–40 ms before, and
34, 37 and 103 ms after; the host kept the CPUs waiting for 178 s in that last run.

## Wrong guesses

- Direct readers were expected to be fast at once. They were as slow as cached ones: the daemon did not count an append into the
  kernel's size, so each read sent a size notification through the supervisor.
- Unsaved appends change no content version, so pages are compared by size too. The first comparison missed appends that reach the same size again after a truncation.
- The test on real mounts passes on Linux 7.3 without that comparison, presumably because the kernel drops the pages of a direct write itself. A test with a fake kernel guards it.

## Not done

`stat` still waits while the background commit is in flight, and needs a request where the region has no read lease, because another mount may change the link
count without a recall. Direct reads of unsaved appends do not wait for it.

## Second design: a fence

The prediction above was [deleted](bug-late-append.md), because another mount's append under an expired lease landed before the predicted ones and failed a healthy reader.
Since then, pins have got a fence, and a refused mount recalls the lease and repeats its commit. So a late append can be refused without being lost.

| Option (the rejected ones by reasoning) | Outcome |
|---|---|
| Commit the predicted appends on condition of their offset | The healthy mount would lose writes instead of reads. |
| Wait until every session that ever had an append lease has ended or confirmed | No table has those sessions, and one that lives never ends. |
| Block the late append in the shard, and let its replica recall the lease | It would also spare mounts of version 3, but is a second recall path beside that of pins. |
| **Store the fence of a pin, and predict from the first commit after it** | Chosen. No new entry or field. |

Only `read` predicts now. Attributes and page fills still commit first, so the mount's rules for sizes and pages see committed states only, and did not change.
A reader of a log uses direct I/O from Linux 6.6 on. On older kernels an append and its read still take a commit.
After a wrong prediction only the descriptors that have read the moved bytes fail, where the first design failed all.

The worst p50 of three runs that alternated with `66584f3`, on a shared 32-core host at a load average of 14 to 71, in ms (east / west / europe):

| An append and its read | |
|---|---|
| Before | 34 / 35 / 75 |
| This change alone (one run) | 0.74 / 0.76 / 0.77 |
| With later changes of the mount | 0.45 / 0.44 / 0.43 |

**Cost.** A log that is followed stays slow for its first 2 s. A rare second appender waits for one commit and the transfer of the write right.
A late append gets three submissions. It is lost, with an error, if the follower dies or stalls before it has removed its fence.

### Withdrawn

Version 3 keeps such an append, so the gain cost data. `TestLateAppendSurvivesAStalledFollower` guards the late append.

| Repair (by reasoning) | Why not |
|---|---|
| Let late appends pass the fence | It brings back [the failed reads of a healthy follower](bug-late-append.md). A predicted read also asks no shard, so a new open would miss a late append whose `close` has returned. |
| Repeat the refused append until the follower's session ends | A mount of version 3 repeats nothing. |
| Block the late append in the shard, and let its replica recall the lease | The third design. |

## Third design: a sole writer

The client's part is that of the second design. The fence no longer refuses anything: the inode names a *sole writer*, and apply blocks the other sessions' changes of the content.
Every replica sees the blocked entry, so the one that granted the follower's lease recalls it. That also serves a mount of version 3.

The second design had one more fault. If the follower's own lease expired and another mount appended first, the follower's readers got `EIO`, where version 3 had given them none.

| Which changes are blocked (compared by reasoning) | Outcome |
|---|---|
| Only those under earlier leases | Other appenders go on 3 s after the follower is cut off. Its readers then fail, although its session lives and nothing is lost. |
| **All, until the follower withdraws or its session ends** | Chosen. An offset that was read never moves. The other appenders of that one file wait about 10 s for a dead follower, as for a dead lock holder. |

Two rules avoid cycles of waits. A blocked change gets no position in the inode's queue, which the follower's commits could not pass.
And another mount's pin is blocked too: its fence would refuse the follower's appends, while its own write-back waited for them.
A blocked operation is repeated every 200 ms, so a withdrawal repeats it at once.

An independent test lost no append in 56 cases. It found that a reader of lost appends resumed after a restart of the daemon, so its slot now records that.

An append and its read took 0.36 / 0.32 / 0.35 ms at p50 in one run on a dev cluster, at a load average above 500. The simulation made 14,387 predicted reads in 150 seeds that ran mostly this workload, and all passed.
