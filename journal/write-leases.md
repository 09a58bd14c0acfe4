# Write leases: logged rights, local grants and fencing tokens

## Problem

Mounts buffered changes without any lease, and apply merged them into whatever the file had become. East opened a file with
`O_TRUNC`, west appended and closed, and east's `close` erased the record. `kivo verify compare` failed 8 of its first 32 seeds on
this order alone. `release-rule.md` had dropped write leases on the argument that merging makes them unnecessary. Merging makes
disjoint writes commute, and nothing else.

The fix had to keep an overwrite in an owned directory at one commit, so the grant could not go through the log.

## Options

Only the last one was built. The others were reasoned about.

| Option | Why not |
|---|---|
| A logged lease per session, like a lock | Two trips for every overwrite. |
| The owner grants at once and logs the lease in the background | Another region's change can be ordered before that entry although it began after the buffered write returned. It is then too late to put the write first. |
| Rebase the late commit under the later change | Needs an undo record for every change, and an append's offset has already been published. |
| The owner's replica grants every lease, over the WAN | An open, append and close from another region would always take two trips, and so would `chmod` after a create in a shared directory. |
| A write lease as one more key of the read leases | A handoff holds back every answer in its subtree until the recalls end. The recalled commit is one of those answers, so it would wait for itself until the timeout. |
| A request entry and a yield entry | Simpler than confirmations, but two commits per grant: 60 instead of 30 ms between east and west. |
| **Logged rights per region, confirmed in their own list; local grants; tokens** | Built. |

## Why a token, and not the version at the grant

The first design failed a commit if the file had changed since the grant. That punishes the wrong mount: a lapsed holder's commit
arrives first and succeeds, and the valid holder then fails, although old-then-new is the right order. It also needs the new region to
have applied every change of the old one before it grants. With tokens only the *earlier* change can fail, and a grant need not wait
for operations in flight, which are concurrent with it. Safety then rests on one comparison in apply, and all timing in the lease code is
about liveness.

## Creates

A create that met an existing name used to be bound to that file in apply. That change had no lease on the file, so it now fails, and
the client takes the lease and submits again. Truncating a file that a later `rename` had put there undid the rename. An entry now
records how it was made, and such a create makes an unlinked file, as on a local disk.

The lease on the name first cost its own request: 6.2 packets per save instead of about 4, which `TestPacketsOfIdleClientAndOfSave`
refused. It now travels in the response to the lookup. For that, the lease no longer names the new inode, and follows the create at apply.

## Failures

- **A cycle through the kernel's directory lock.** West's `CREATE` held the lock and waited for the directory's right. East had to
  end its lease first, whose commit was answered only when west's kernel had dropped a name, which needs that lock. It took the 1.1 s
  timeout, and 9 of 12 fresh clusters met it while starting. A create that has applied now stops blocking the transfer.
- **Racing creators ran one after another**, each for a failed commit, because the lease on a name that exists was held like any other.
- **A fence at the leader can starve the leader's own region**: its right arrives while the next request has already fenced the file.
  Found on paper. The leader now confirms late if it has a request of its own in flight.
- Operations of one session overtook each other while a right was on its way. Two admission tests failed in up to 5 of 8 runs.
- A fenced session's leases stayed listed until they were recalled.
- **A `chmod` to the committed mode took no lease**, since it changed only ctime, so another mount's buffered `fchmod` landed after it.
  `kivo verify compare` found it in 2 of 4,000 programs. A ctime-only commit under the lease is not enough: a lapsed holder can commit first.
  The background commit now carries the values.
- **That fix deadlocked.** When the recall showed that the change was not redundant, the call kept its lease and queued for another, behind the
  client that waited for the first. Handoffs then spread the stall to the subtree. No unit test met it; two runs on separate machines both did.

## A slowdown in europe that was not the leases

On VMs, the first two rounds of version 2 were about 10 ms slower than version 1 in europe alone. The guess was a wait for west (80 ms) where east
(70 ms) sufficed. The rounds, in the order run, with europe's p50 in ms:

| Case | 4b00084 | f963cee | e56d132 | 4b00084 | 4b00084 | 1347f3f |
|---|---|---|---|---|---|---|
| `bench append` | 78 | 87 | 88 | 76 | 77 | 76 |
| Publisher `fsync` | 79 | 90 | 86 | 81 | 77 | 77 |
| Publisher save | 83 | 99 | 95 | 87 | 81 | 82 |
| Owned overwrite | 79 | 92 | 84 | 78 | 77 | 80 |

- The last round shows no slowdown, and no commit between e56d132 and 1347f3f changes the log, the mesh or the replicas. East led every shard in every round.
- In virtual time the versions have the same p50, within 0.1 ms, in 51 cases: saves, overwrites, `fsync` and appends, from each region, with and without chunks.
- On dev clusters on a busy host, four alternating runs gave europe 73.4 to 76.0 ms per append with version 1 and 73.8 to 76.0 with version 2. Overwrites took
  73.8 to 76.7 and 74.2 to 75.2 ms. The nodes used 34 to 39 and 30 to 37 s of CPU time for the appends.

The slow rounds were consecutive, and west was as slow in the first round of version 1. So the likely cause is contention on the VM's host; it was not observed directly.
A first local comparison showed 11 to 22% more CPU time, all of it garbage collection. That build had cgo, with which Pebble's memory leaves the Go heap and no longer paces the collector.

The search did find calls that take more trips than in version 1. From europe, in ms:

| Call | Version 1 | Version 2 | Reason |
|---|---|---|---|
| First save in a directory that east owns (virtual time) | 160 | 230 | the right to add names |
| First synced append to a file that three regions share (virtual time) | 80 | 211 | the right to append |
| `ReadDir` of a spool, Go API | 82 | 160; 73 after the fix, at a lower host load | Path resolution fetched the directory's times. Now only `Stat` does. |
| `opendir` and `readdir` of a spool | 73 | 146 | glibc's `fstat` needs [current times](stale-attributes.md) |
| Claim by `rename` on a mount | 147 | 220 | [the target's lookup](client-cache.md#the-target-of-a-rename) |
