# What the checkers accept

Every place where `kivo verify` or the simulation accepts an error or a result that looks wrong, found by reading, with the sentence that supports it.
Quotations are from [Semantics](../docs/semantics.md), unless they name the brief. **Remove** and **Narrow** mark what the promises do not support. None of them has been changed yet,
so it is not known whether the product passes without them.

The most important are 1 and 30 (failed changes may apply late), 3 (every write of an impaired mount may fail), 27 (`EINTR`), and 38 and 39 (any `EIO` after the first fault).

## `kivo verify`

Paths are below `internal/tools/verify`.

### Failed and slow calls

| | Where | Accepts | Support | Verdict |
|---|---|---|---|---|
| 1 | `history`: `GetEffectDeadline`, used by `Precedes` and every ordering check | A failed change that takes effect at any later time | "May or may not have taken effect", but the sentence continues: "it never takes effect after a call that starts later" | **Narrow** to the call's end, or 13.2 s later for an aborted mount. Until then `kivo verify` cannot see a late change |
| 2 | `check`: `isImpaired` | Any failure on a mount from the start of a fault that impairs it until 30 s after its end | Brief: "A client cut off past its lease gets errors". "Calls then fail with `EIO` [...] until the mount has opened a new session". None for another errno, and none gives 30 s for a new session after a heal | **Narrow** to `EIO`, `ENOMEM` and the errors of a dead daemon. Without a dev cluster, 3 does not apply, so a fault shorter than a session excuses everything |
| 3 | `mustSucceedInSession` | On an impaired mount whose session lives, the failure of any `Write` or operation that stores data. That includes `chmod` by path and the `rename` that publishes a file | "A call fails only if the mount's write lease has expired and another mount has changed or mapped that file, or taken its new name". The second condition is not checked | **Narrow**: require another mount's change, and exclude changes by path |
| 4 | `listLivePeriods` | Any failure on an impaired mount in the first 30 s of a later session, and after the session's last successful change | "Until the program unlocks or closes that descriptor, every change on the mount fails", but no lost lock is required. The end of a session is not observable | **Narrow** the first to mounts that held a lock |
| 5 | `listLivePeriods` | Failures from the start of `stop-mount` | None, but the operator has asked for the unmount | Keep |
| 6 | `fault`: `Impaired` of `planDelay`, `planSlowHub`, `planFlapping` | 2 for a mount or region that is only delayed, from 100 ms, or cut off for 0.2 s | "While its session lives, a mount waits", so only through 3 | **Narrow** with 3 |
| 7 | `fault`: `AllMounts` in a total outage, a second failure and `planUnsyncedLeader` | 2 on every mount | Promise 4; "A second loss in another region stops the affected shards". A nested outage lasts at most 3 s and a restart, which is below a session | Keep; 3 bounds it |
| 8 | `mayFollowExpiredLease` | `EIO` from a read or lock, up to 30 s after a failed write of that file on that impaired mount | `read` "fails on descriptors that have already read lost appends", and after a daemon's death "on all that were open". Otherwise "Other calls work" | **Narrow** to descriptors that were open at the loss |
| 9 | `mayHaveLostName` | `EIO` after a plain create that raced with another mount's | "If a region is cut off for over 3 s just as it creates a file [...] the first one's descriptor fails with `EIO`". It contradicts "Racing creates open one file", and is a known issue | **Narrow**: that sentence excludes `O_RDWR` without `O_TRUNC`, which the workload also uses. Remove with the bug |
| 10 | `mayReportEarlierLoss` | `EIO` from the first `fsync` of a file after an excused failure of its write, at any later time | "Until one has failed, the first `fsync` of each later descriptor on that mount fails too" | Keep |
| 11 | `mayRefuseUnsavedFile` | `EIO` from a read-only `open` of a never saved file, for 30 s from the loss or the session's start, also if the writer's `open` failed. Never in the audit | "It does so for 20 s after the loss, a new session, and each failed `close`". None for a failed `open`, except the general "Within 30 s of regaining its session". The brief has no such exception | **Narrow** to 20 s and a margin |
| 12 | `mayRefuseIncompleteTree` | One refused rename of the tree above a lost write | "`rename` of a directory above the file: It fails once on that mount" | Keep |
| 13 | `isRefusedByFullVolume` | `ENOSPC` from a call that stores data, until 30 s after the volume was full | "Each write waits for its commit and fails with `ENOSPC` if it does not fit". None for the 30 s; known issues allow 45 s. It also accepts `ENOSPC` from `close`, which "the volume is full" under Lost writes allows | Keep |
| 14 | `checkAvailability`: `Hold` and `LockID` | A failure of a descriptor or under a lock, if a fault impaired its mount since the lock, or up to 60 s before | Promise 3; "Descriptors that had unsaved writes or lost locks keep failing". For a `Hold` without either, only "cut off for over 40 s, or loses three sessions in a row" | **Narrow** for `Hold`, which promise 8 covers |
| 15 | `measureStall` | A wait of any length while its mount is impaired, and 30 s anew after each fault that begins. Each step is timed alone | Promise 5; "a mount waits [...] for any length of time". None for a wait of 30 s without a fault, or a restart by an unrelated fault | Keep; time goals are in benchmarks |
| 16 | `checkAvailability`: `grants` | A wait for a lock while others get it | None: locks "are granted in the order of arrival" | **Narrow** to grants that were requested earlier |
| 17 | `listRenameQueueAdvances` | A rename that waits behind earlier ones of its mount | "Calls can wait over 30 s [...] when many callers on one mount rename between directories" | Keep |

### Results

| | Where | Accepts | Support | Verdict |
|---|---|---|---|---|
| 18 | `checkSavedFile`, `checkFinalSpool`, `checkAppends` | A missing or partial file, job or record, unless its save has succeeded | Promise 1; brief: "Writes that were never synced may be lost" | Keep. That a file exists after its first successful write (promise 7) is not checked |
| 19 | `checkOverwrite`, `hasCompetingWrite` | Mixed or short content, and a new value before an old one, while a write is in progress | "A read that overlaps a write in place may see a mixture"; "may or may not be visible on others" | Keep |
| 20 | `checkPermissions` | A new mode and then the old one, while the change is in progress | None: "`stat` never returns older attributes than an earlier call". The values repeat, so the check cannot tell | **Narrow** with unique values |
| 21 | `checkQueueListing`, `walkTree` | A listing that lacks or repeats an entry that changed meanwhile; `ENOENT` in a walk beside moves | "It is not a snapshot of the others" | Keep |
| 22 | `checkDirectoryTimes` | An unchanged mtime within 20 ms | None. A local file system has such a tick | Keep for a local directory only |
| 23 | `checkMinority`, `mayOpenEarlierFile` | Answers in the first 3 s of a cut, a plain create of an existing name in that time, the `close` of a saved file, and calls that end after the heal began | Promise 4: "nothing older than its lease of 3 s" | Keep |
| 24 | `checkLockExclusion`, `checkGrantOverlap`, `listLockedReads` | On an impaired mount, a second holder and any successful read under the lock, unless a write was saved | Brief: "A client cut off past its lease gets errors". None for a successful read: promise 3 says that it can never "read the files that it had open under it" | **Narrow**: check reads through descriptors that were open under the lock |
| 25 | `checkRemovals`, `saveInDirectory` | `ENOENT` from `open` after a removal of the directory began | POSIX | Keep. The branches for other errnos are dead, since only `ENOENT` completes such a save: **Remove** |
| 26 | `workload/lock.go` | `EAGAIN` from any non-blocking request, without a check for a holder. `EDEADLK` from a blocking one | POSIX, if there is a holder. None for `EDEADLK` on Kivo: "get no `EDEADLK`" | **Narrow** `EAGAIN`. **Remove** `EDEADLK`, except on a local directory |
| 27 | `retryInterrupted`, `copyBySendfile`, and Go's `os` | `EINTR`, any number of times, unrecorded | "In rare races, such a read [...] fails with `EINTR`". Go's own signals cause it too | **Narrow**: count them, so that "rare" is checked |
| 28 | `creates.go`, `names.go`, `lock.go`, `fence.go` | Any error of a `close` that has nothing to save | None: `close` "fails on descriptors that had unsaved changes" | **Remove**: record it, as `writeFile` does |
| 29 | `expectErrno` | `ENOENT`, `EEXIST`, `EISDIR`, `ENOTDIR`, `EACCES` and `ENODATA` as answers, which the checks then judge. Nothing judges `ENOENT` and `EINVAL` of a directory move, `ENOENT` of a relocation or `ENOTEMPTY` of a removal | POSIX, if the state explains them | **Narrow** the unjudged ones. A false `EINVAL` was [a real bug](bug-rename-outdated-ancestry.md) |
| 30 | `getBoundedDeadline` | A failed write or `chmod` that lands up to 30 s after its failure | None; see 1 | **Remove** with 1 |
| 31 | `checkWatches` | Any number of gaps, also without a fault; a gap that covers changes from 10 s before it; several events of one save; any order of events | Promise 12: "or a gap". None for the 10 s, which hide a known issue. A watcher that only reported gaps would be inconclusive, not violated | **Narrow**: no gap before a fault, as in the simulation. **Remove** the 10 s with that bug |
| 32 | `watchProcess.run`, `writeWatches` | Any exit of `kivo watch`, which is restarted; a volume that "does not support watches" | None. The guide says that a watch continues through failovers | **Remove** both. Every supported version has watches |
| 33 | `takeSnapshots`, `RecordSnapshots` | Any failure of `snapshot create` and `delete` during the run, also without a fault. If the first `snapshot list` fails for any reason, the check is not applicable and the run passes | "An administrative command that fails may still take effect" allows no failure by itself | **Remove** the second. **Narrow** the first to faults |
| 34 | `getAuditDelay`, `client.call` | Anything that a mount would answer in the 30 s before the audit. The audit repeats a failed call, which `availability` reports | "Within 30 s of regaining its session, a mount gives the same answer as all others". That covers errors. Promise 2 and the brief allow no stale answer in that time | **Narrow**: audit at once as well, and excuse only 11 there |
| 35 | `agreement` | Differences in ctime, extended attributes and inode numbers, and in what a file of over 1 GiB reports as holes. `EACCES` for a file that its unprivileged owner may not read | None for the attributes. POSIX for the last | **Narrow**: compare them |
| 36 | `History.Widen`, `minEvidenceCount`, `minCompletedShare` | Any order within the clocks' uncertainty; a pass with 5 results per check and just over half of the operations completed | Limits of the measurement | Keep |
| 37 | `compare` | Any successful result of a read or `stat` beside another mount's unsaved change, which then uses `read` in place of `mmap`. It first calls `fsync` where an unsaved change or create decides the result, and `fstat` before a new owner's `fchmod`. An implicit mtime need only be recent | "May or may not be visible on others". For `fchown` and an `fchmod` that removes access, none: "a `chmod` or `chown` governs the next access on every mount". The `fstat` is in [Limits of FUSE](../docs/reference/kernel-limits.md) | **Narrow**: only an `fchmod` that adds permissions may stay unsaved |

## The simulation

Files are in `internal/testing/simulation/scenario`.

| | Where | Accepts | Support | Verdict |
|---|---|---|---|---|
| 38 | `runOperation`: `mayFail` | `EIO` from any call of any client, from the first fault to the end of the run | Only for a client whose session or write lease has ended. "While its session lives, a mount waits"; "A change of a subtree's owner, or a rolling restart, fails no call" | **Narrow** by session, which the simulation can observe exactly |
| 39 | `checkProgress` | Any number of failures in the 30 s after the last fault, and any wait during the faults | Promise 5 counts from the failure of a region, not from its repair. The faults last 16 s, so none outlasts the promise | **Narrow** with 38 |
| 40 | `runOperation` | `EINTR` after the actor's own timeout | The caller has cancelled it | Keep |
| 41 | `failOperation`, `nameState.apply` | A failed change that applies before its failure or never; a crashed client's that applies at any time | "May or may not have taken effect". For a crash, "can be 13.2 s late" | **Narrow** the second |
| 42 | `checkLog` | A failed append that lands at any later position, unless it was made under a lock | None: "it never takes effect after a call that starts later". It ignores `failureTime` | **Remove** |
| 43 | `isBuffered`, `follow` | One actor per client; a follower's reads count as one, after its `close`; its own record is missing if `Sync` then fails | "Visible on its own mount, and may or may not be visible on others"; promise 1 | Keep |
| 44 | `newPublishWorkload`, `publishParts`, `appendUnderLock` | An ignored error of `close` | Deliberate: promise 10 must then refuse the rename. For the lock file, none | Keep |
| 45 | `errUploadUnlinked`, `isAbsentAfterLoss`, `disturb`, `openPart` | An absent or other file once another actor has begun to unlink it; `EEXIST` and `ENOENT` of the interference; any error of the cleanup or of the `Resolve` after a loss | POSIX. None for the last two | **Narrow** those to `EIO` |
| 46 | `saveWorkload` | `ENOENT` or `ESTALE` before `open` returns, as a read of an absent name. No removal of the directory is required. Any size of a file that is not yet saved | POSIX, after a removal. `ESTALE` is the inode interface's `ENOENT` | **Narrow**: require the removal |
| 47 | `nameWorkload` | `ESTALE` from the `Open` of a resolved inode, without a check that it was removed. No check of content if the size is 0 | None. A saved file that became empty would pass as one from an exclusive create | **Narrow**: know each value's size |
| 48 | `moveParent` | `ENOENT`, without a check that another actor has moved it | POSIX, if one has | **Narrow** |
| 49 | `snapshots.go` | Any error of a chain's step, of a creation or of a deletion during the faults; any state from before the request to after its answer | Promise 11 for the states. None for errors other than `EIO`, or without a fault | **Narrow** as `runOperation` does |
| 50 | `tenants.go` | Any error of a tenant's creation or deletion; any error of a change except `EXDEV` and `EDQUOT`; `EDQUOT` from any write, whatever the usage; a wrong usage for 30 s | None. Semantics does not cover quotas | **Narrow**: a false `EDQUOT` was [a real bug](bug-freed-quota-is-refused.md) |
| 51 | `watches.go` | Any error of a writer or of `Watch`; `EIO` and `EINTR` from `Next`; any gap after the first fault, which forgets all earlier changes; repeated events of saves and attributes; 60 s to catch up | Promise 12 for gaps. None for the errors or the time | **Narrow** the errors |
| 52 | `trustUnconfirmableDisks`, `admin.go` | A node that needs `trust-disk` after another lost its disk; failed handoffs; repeated steps of a replacement and of the finalization | "A node can wait for an operator"; "An administrative command that fails may still take effect" | Keep |
| 53 | `logWriter` | Errors that a client logs, and warnings of a node | "The mount logs the error" | Keep |
