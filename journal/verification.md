# Verification

## The problem

Kivo's promises are about what system calls return, on different mounts, during faults. Unit tests and models stop
short of the kernel, so a check was needed that sees only system calls and knows nothing of the implementation.

## Design

Reasoned, not measured:

- **One small check per promise, not one model of the file system.** Linearizability of a whole tree is exponential, and
  it is also the wrong specification: a write in place is visible on its own mount before it is saved. So renames,
  attributes and names are checked for linearizability one key at a time. Overwrites are checked as regular registers, and
  appends, listings and locks have direct rules that yield counter-examples of two or three operations.
- **Self-describing content.** Every 64-byte block names its write, that write's size and its offset. A reader needs no
  shared state to tell stale from torn from truncated.
- **Names from the clock.** Workers agree on a new name by dividing the time by a period. Races then need no
  coordinator, which would have to survive the same partitions.
- **A stated clock uncertainty, not a sequencer.** A round trip to a sequencer would widen every operation by 30 to
  80 ms, which is the size of the windows being looked for. On one host the uncertainty is zero.
- **Errors are violations by default.** Only a fault of the caller's own mount excuses one. This found a bug that every
  safety check passed.
- **One region in full in the release model.** Staleness concerns one reader, so the other regions can be replaced by
  the worst that the rules allow. Seven log entries then take 1.8 million states and 4 s (measured).

## What the models found

All before the system first ran. Each is now a broken variant that must fail.

| Gap in the design | Counter-example | Rule |
|---|---|---|
| Giving up a lease needed no confirmation | A resent relinquish applies after a new lease; a write is released while the lagging region still serves | It is a change of its keys, as is a failback |
| A snapshot skips entries | The replica confirms changes whose subleases it never recalled | A snapshot recalls everything |
| The writer's own mount was exempt from the wait | Another region reads new data, then the writer's mount reads old data | Only the reply to the writer skips that wait |
| A wiped store forgets its refusal | Two stores refuse and the upload is rolled back; one is wiped; it and the third acknowledge; `close` succeeds | A wiped store imports refusals, and recovery asks twice |
| That fix was not enough | A store acknowledges, is wiped and refills before the second copy exists; `close` succeeds; it and the third refuse | A restart voids acknowledgements, and refilling starts after that |

## What kivo verify found

With the first twelve workloads, no run lost acknowledged data, granted a lock twice or accepted a write without a quorum.
They found these bugs. All but one lay between the daemon and the kernel, where neither the models nor the clusters in virtual time look.

| Symptom | Frequency | Cause |
|---|---|---|
| Two mounts saw two orders of mtime changes | First 20 s, no faults | An attribute change was visible on its own mount before it committed |
| Two mounts both claimed one job by `rename` | 2 of 102 claims, no faults | The loser's kernel found the same inode under both names, and returned success without asking the daemon |
| A follower saw end-of-file in the middle of a record | About 1 in 1,000 appends | After a local `O_APPEND` write, the kernel's size was the stale size plus that write |
| An `open` returned a file that had been replaced | About once in 3 minutes | The kernel moves a cached name to the target of a `rename` with its timeout, which no lease covered |
| The same, after the first fix | About once in 10 minutes | The notification that the fix sent was blocked behind the next `rename` in that directory |
| Opening a directory that another mount had moved gave `ESTALE` | Hundreds per run, no faults | The kernel cannot move a directory's entry while any cross-directory `rename` is in progress. It took three fixes |
| `sendfile` returned new data, cut at the old size | About once in 3 minutes | With two overlapping opens, the kernel kept its old size |
| `fstat` on an open descriptor gave `ESTALE` | Once, on separate machines | A create lost its race and was bound to the existing file; its first inode number, which the kernel still used, was forgotten too early. A workload that races every second did not reproduce it, so a unit test guards the fix |
| `stat` returned an old mtime while its mount was being unmounted | 3 in 19 unmounts; none in 45 after the fix | The mount returned its leases, but the kernel's caches outlive an aborted connection |

Calls also hung for good after all processes were killed, on a build that did not yet recover transactions, and
`kivo owner` refused paths in the volume.

Two of the bugs were reported as fixed, each with a passing regression test, and came back within minutes. A fix counts
when new seeds stay clean.

The longest waits on a mount that no fault touched were not takeovers. A follower that reads a growing, unleased file to
its end needs a trip per read, and took up to 15 s under 1% packet loss. Linux runs one cross-directory `rename` per
mount at a time, so after a power loss in the hub the last of the queued ones took 9.7 s.

## What wider workloads found

After 12 million operations the first workloads had stopped finding anything. A list of every documented guarantee showed
what they could not see: permissions, sizes set by `truncate`, `mmap` and `sendfile` anywhere but in a plain read, writes
through a mapping, a writer's view of its own unsaved data, and a full volume. Each addition found a bug within minutes,
most of them with no fault at all. The checks were written and run without reading the implementation.

| Symptom | Frequency | Workload |
|---|---|---|
| An `open` was allowed, or denied, by a mode or owner that another mount had replaced 100 ms earlier | 17 in 337,000 | `permissions` |
| `sendfile` ended in the middle of an appended record | 15 per minute | `append` |
| Reading a mapping of a file that others append to gave `SIGBUS` | 5 per minute | `append` |
| `sendfile` under a lock on another file returned old data, so a locked update was lost | About 1 in 1,000 updates | `lock` |
| `stat` returned an old size while its own mount truncated the file; the first fix missed it | 3 in 317,000 | `attributes` |
| **Saved data was wrong for good:** the last byte of an earlier size replaced a mapped write, or a truncated file grew again | 62 of 3,558 files | `edits` |
| `sendfile` returned zeros at an earlier end of an appended file | Once in 4 minutes | `append` |
| An `open` was denied by an old owner, after three opens had waited out an outage together | Once in 600,000 | `permissions` |
| Saves waited 35 s for a dead region, although the other two were up; their placement groups had just moved | Once | faults `drain-crash`, then `restart-survivor` |
| `stat` beside a local truncation again, on two overloaded cores | 3 in 156,000 | `attributes` |
| An `open` read a directory that had been exchanged 340 ms earlier, on two overloaded cores | Once in 40 runs | `replace` |
| An `open` on a mount with an uncommitted create of that name read an empty file, after another mount had saved to it | Twice; and once `ESTALE` on a full volume, probably from the same cause | `append` |
| On a full volume, every `close` waited 60 to 80 s for its `ENOSPC` | Always | fault `full-volume` |

The number of operations said little about coverage: new kinds of call found more than new seeds. One bug escaped all of
them and was found by reading the kernel's source. Linux splits an append that spans more than 256 pages, and the parts could
land apart; Go aligns large buffers, so no worker made such a call. With unaligned buffers and `writev`, the old build has 587
violations in 20 s and the fixed one none.

The first fix of the 35 s stall let a moved store take its refusals from its predecessor. A review found that a wiped
successor could then acknowledge a rolled-back upload. `upload.pml` had no moves; it now shows that failure as a broken variant.

Overload is a fault of its own. Some 45 runs on four to eight cores were clean when the first run on two cores failed. Its
counter-example was lost, because the test deleted its history; the test now keeps it. Further runs on two cores found the two
stale reads above, and either may have been that one. [Kernel caching](kernel-caching.md#callers-that-get-no-processor) has the fixes.
With 16 workers per mount on two cores, queued cross-directory renames also waited up to 45 s, which `availability` reports.
That is not fixed.

Six runs on separate machines each made about two million operations. One of them passed, and the last did not: it had one
more stale size beside a local truncation, in 321,000 results. It is not fixed. That `stat` began 50 ms after the `truncate` call, so it
fits the known race in the kernel only if the truncation was still waiting for its lookup, which the history does not show.

## Deciding without a search

Porcupine's search is exponential in the number of concurrent calls, and a stall makes all calls on a key concurrent.

- **Registers** have unique values, so each read names its write. A write and its reads are consecutive in any valid
  order, and a history is linearizable exactly if no two such groups must each precede the other. That takes a sort, and
  gives a counter-example of at most four operations. A test compares it with porcupine on 5,000 random histories.
- **Names** have four states and no unique values, so they still use porcupine. A read that contains the interval of
  another read with the same result is dropped first.
- **Shrinking** used to search for the shortest illegal prefix, which ran out of time on long histories and then printed
  their last operations. It now tries short windows with an unknown initial state.

Checking 1.9 million operations takes 20 s (measured).

The dev cluster's test once had four results for `minority` and needed five, because every worker blocks within a few
calls on a mount that is cut off. More workers only made that rarer. The `heartbeat` workload now starts calls at a fixed
rate, and the test runs until every check has its evidence.

## Checking the checker

Each check has a unit test with a history that breaks its promise and a similar one that keeps it. A local directory
must pass, and three unrelated directories must fail. That shows that the rules are right, but not that the workloads
reach the bugs. So one rule at a time was removed from a scratch copy of the real system:

| Rule removed | Run | Violations |
|---|---|---|
| Wait for other regions before releasing a change | 30 s, no faults | `overwrite` 2, `relocated` 1, `replace` 2, `attributes` 1, `names` 1 |
| Wait for any holder | 40 s, mounts paused and cut off | `overwrite` 4, `relocated` 73, `replace` 2, `attributes` 4, `names` 3 |
| `close` waits for the commit | 30 s, mounts killed | `saved-files` 14, `overwrite` 48, `relocated` 37, `append` 42, `locked-updates` 4 |
| `O_EXCL` waits for the commit | 15 s, no faults | `exclusive-create` 6, `names` 2 |
| A retried write runs once | 60 s, regions failing | `append` 15 |
| Unlocking saves first | 20 s, no faults | `locked-updates` 24 |
| Locks conflict | 15 s, no faults | `lock-exclusion` 345, `locked-updates` 169 |
| Open files are not collected | 60 s, no faults | `availability` 17 |
| Directory moves check ancestors | 25 s, no faults | `directory-moves` 3 |
| Region leases expire | 120 s, regions cut off | `availability` 8 |
| A mount that lost a lock refuses writes | 240 s, mounts paused | **None at first**; then `lock-exclusion` 52, `locked-updates` 4 |
| Subleases end after 3 s (9 s instead) | 60 s, partitions | **No stale read at first**; then `minority` 1,458, `overwrite` 500 |

The last two exposed weak workloads, after about two million operations had seemed to confirm both promises:

- A paused lock holder issued its write the moment its mount resumed, so the write was buffered under the dead session
  and failed for that reason. Holders now wait until their mount works again, and then write.
- Readers chose a random key each time, so in a partition every one blocked on an uncached key within milliseconds and
  never asked for a cached one. Each key now has its own reader.

Other mistakes in the checker itself:

- `ESTALE` from a directory move was excused as a limit of the kernel. It was a bug that the mount could fix.
- No directory was left alone for long enough to be leased whole, and almost nothing crossed a shard boundary.
- With 18 workers on one register and a mount stopping every 3 s, porcupine did not finish in 60 s. Such a run is
  inconclusive. See the next section.
- One shard held 93% of a run's inodes, so a fault of any other node met little load. Workloads are now spread.
- A `chown` to the present owner on a cut-off mount was counted as a write without a quorum. It changes only ctime.
- One host's audit started while another host was still recording, which looked like diverging mounts. The report now says so.
- Up to 16 edits of one file were timed as one call, and came within 4 s of the recovery limit. Each is now timed by itself.
- A partition on separate machines was recorded at its scheduled time, about 60 ms before it took effect, so one append seemed
  to be saved without a quorum. Both other regions had read it during the partition. The measured times are now recorded.
- `EDEADLK` was counted as a failure. Linux itself returns it to a process whose threads wait for POSIX locks.
- Go's timers fired up to 1 ms late, which `kivo bench` counted as latency. It now sleeps the last part in the kernel.
- A node exited once when it started on damaged tables, and the fault was relaxed to allow that. A review showed that the
  test had been right: the chunk store checked only part of its index when it opened. The store was fixed and the fault restored.

## Two checks that had become weaker

A later reading found that the workloads no longer recorded the `close` after an `fsync`, and that the `minority` check exempted every `chmod` and
`chown` within the lease, where only one that changes nothing needs no quorum. Both are strict again. The last runs on separate machines had the weaker forms.

## Five bugs that the checks missed

With five one-line protocol bugs applied together, `kivo verify` passed 332,735 operations, and no test noticed the two about lease timing.
Every fault either stopped a process or stopped its traffic. None made a message late, or lost one that its sender believed sent.
Each bug now fails a test, and a run of its own fault. The host was busy, with load averages of 70 to 230 on 32 cores.

| Bug | Test | Fault and run | Result with the bug |
|---|---|---|---|
| One region acknowledges a chunk | `TestIsolatedRegionAcknowledgesNothingUntilItHeals` and six more | `lose-region`, 3 faults | Saved files return `EIO`: `availability` 13,185 |
| Sessions are purged without a fence in every shard | `TestNoShardPurgesBeforeAllHaveFenced` | `late-write`, 6 faults | `fencing` 1 |
| Early commit ignores the notice's index | `TestEarlyCommitWaitsForBothSyncs` | `unsynced-leader`, first fault of two runs | The follower finds its log forked, so the run is inconclusive |
| A region lease counts from apply | `TestRegionLeaseIsCountedFromTheSendTimeOfItsRenewal` | `late-reply-region`, 5 faults | `minority` 142, `overwrite` 29, `attributes` 4, `replace` 1 |
| A sublease counts from receipt | `TestLeaseIsCountedFromTheSendTimeOfItsHeartbeat` | `late-reply-mount`, 5 faults | `minority` 41, `overwrite` 28, `attributes` 2, `replace` 1 |

Three of the faults missed at first:

- **`lose-region`** delayed a region's nodes by 1 to 4 s and then wiped them. Commits were as slow as chunks, so nothing was acknowledged
  early. The region's leases must end first, so that its mounts commit elsewhere while they still upload locally.
- **`late-write`** delayed a mount by 10.5 to 11.5 s, and caught the bug in one run of two. Its writes mostly arrived after the slow shards
  had been purged too, or the next holder overwrote them. It now uses 9.5 to 9.9 s, and a holder that finds an old value reads twice. It
  remains the weakest: one violation in six faults. A buffered write would not do as the guarded change, because its lease condition fails it anyway.
- **`unsynced-leader`** needs a leader that sends an entry and never writes it. `SIGKILL` cannot do that, since the write is issued long
  before the entry arrives. `RLIMIT_FSIZE` of 0 does, with no hook in the node. It loses one batch, which rarely holds an acknowledged call,
  and after 6 s a snapshot replaced the follower's forked state. The fault is now shorter, and reads the follower's divergence counter.

## Comparing with a local directory

The workloads closed each file soon after writing it, so they never saw a late `close` undo another mount's change. `kivo verify compare`
needs no model of POSIX, because ext4 is the model; it only tracks what is unsaved. Before write leases, 8 of 32 programs differed. After them,
9 of 200 did, from set-ID bits and `sendfile`. On one mount it also found a buffered `fchown` that `fsetxattr` ignored. With the allowances
in the manual, 1,500 programs and 97,747 results were equal.

It was too strict once. Two programs in 1,400 read old data through a descriptor that was opened before another mount's save. Such a
read of a changing file may be 500 ms old, and promise 2 starts at an `open`, a `stat` or a lock.

The new `ordering` check had 785 violations in 70 s before write leases, and `lock-handover` 2. `publish` found empty files in place of good ones after
`ENOSPC`, after a lost session and after a killed daemon. The last needed a fix of its own, since the new daemon knew of no loss.

## Full runs of cluster version 2

| Cluster | Commit | Faults | Operations | Verdict |
|---|---|---|---|---|
| 15 VMs at 30/70/80 ms. Per region, 3 nodes on 4 cores each and 2 client hosts on 8. Clock uncertainty 5 ms | `6a6308c` | 13, listed below | 2.30 million | no wrong answer, but one `rename` took 32.0 s, against a limit of 30 |
| The same VMs | `e744e89` | 13, listed below | 2.17 million | passed |
| Dev cluster on a busy 32-core host, 2 nodes and 2 mounts per region | `9e96aa9` | 30, of 28 kinds, held for up to 8 s | 1.84 million | passed |
| Dev cluster of limited capacity on 8 cores, before local lock grants | `ad246f4` | 4: `full-volume`, killed and paused mounts | 0.61 million | passed |

The VMs recorded 12 mounts, while 6 more made 900 `publisher` requests/s. Their faults were:

- Power loss of a region, of a survivor while that region was down, and twice of all nodes.
- A region's disks wiped, an old disk, all disks at 150 operations/s, and a disk that hung for 36 s.
- Partitions of a region and of a client host, a one-way cut, flapping, a paused node, and paused or killed mounts.
- Delays of 1.5 and 3.2 s, and 10% packet loss.

## The rename of 32 s

The first guess was the record of the faults, which ran up to 4.7 s late. That was wrong: the same plan on `6202a39`, with the actual time
of each fault, had a step of 35.3 s. A quorum was available too. During the 32 s, that mount completed 877 other changes, at most 0.54 s apart, and none failed.

The step was two `rename` calls, to another directory and back, timed as one. Each call is now a step of its own, with the same limit.

Each waited for Linux's mutex of renames between directories, which the workloads saturate on every mount. In the first run, single renames of that mount had a median of 2 to 9 s
before the slow disks. With all disks at 150 operations/s, the longest took 19.8 s, and in the second run 29.6 s. There, none of them
returned for 13 s, until the disks recovered. So a single call can still pass 30 s under this load.

## Runs with followers, hung disks and retained leases

The same VMs, with the actual time of each fault. Twelve more mounts appended to, truncated and followed logs, updated locked counters, and saved
files in twelve directories that every region read. No run lost a saved write, served stale data or granted a lock twice, and none was repeated to get a pass.

| Commit | Faults | Operations | `kivo verify` | Reads of followers |
|---|---|---|---|---|
| `6202a39` | 13 | 2.49 million | the two renames above | 1 with zeros and 11 `EINTR` in 0.69 million, before the [fix](truncated-logs.md) |
| `e441e6d` | 13 | 3.06 million | renames of 44 s, behind a [call to a hung disk](hung-disks.md#calls-between-nodes) | 2 with zeros and 12 `EINTR` in 0.91 million, before the fix |
| `40438e7` | 13 | 2.36 million | 7 saves failed: their mounts stayed on a node with 1.5 s of delay until their write leases lapsed | 2.43 million, all intact |
| `bf0836b` | 13 | 2.92 million | inconclusive: `names` timed out | 1 in 3.53 million changed to another record at a page boundary, probably across a truncation and an append |
| `110418f`, with 17,600 returns of retained leases | 9 | 1.80 million | passed | 12 in 2.04 million failed with `EIO` when another region's partition healed, probably by [moved appends](../docs/design/write-leases.md#reading-unsaved-appends) |
| `299b037`, with retained leases in churn | 6 | 1.81 million | passed | 1 with zeros and 1 `EINTR` in 1.64 million |
| `294cec6` | 15 | 3.19 million | `sendfile` ended inside a record twice, on a full volume | 1 `EINTR` in 3.22 million |
| `21eb2a3`, after [those fixes](truncated-logs.md#on-separate-machines) | 15 | 3.21 million | passed | no zeros or `EINTR` in 3.15 million; 2 concurrent reads changed to another record at offset 4,096 |

Those two reads took 0.4 s and probably overlapped a truncation and later appends; truncations were not recorded. On ext4, with one process that appends and
truncates, 22 of 7.5 million reads changed records at a page boundary too.

Filling a node's whole file system also refuses creates, which `full-volume` does not expect, so `e441e6d` failed that check too. Refused creates have unknown outcomes, and made the search
on `bf0836b` time out. It passes if they count as having no effect. With retained leases, the slowest save after each of five losses of a region took 3.1 to 3.3 s.

Several bugs of earlier runs showed only once in millions of operations, so rarer ones may remain.
