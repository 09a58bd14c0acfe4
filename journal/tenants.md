# Tenants and quotas

**Problem.** Every certificate could read and change the whole volume, none could be revoked, and one site could fill the stores.
Requests name inodes by number. So a check must work without a walk, in any shard, and add no trip.
[Tenants and quotas](../docs/operations/tenants.md) has the rules. The rejected options were reasoned, not built.

## Revocation

| Option | Verdict |
|---|---|
| Revocation lists in files | Each node needs a copy by hand, and a lost region misses it. |
| Revoke a serial number | A renewal, which anyone may have copied too, stays valid. |
| Put the list into the cluster map | Every client would receive every revocation and tenant. |
| **An ID that renewals keep, in a registry of the control log** | Chosen. The same entry evicts the sessions, so their locks and leases end by the existing rules. |

A restriction is part of the certificate's URI, which version 3 cannot parse. An extension that old nodes ignore would have granted full access.

**The end of a revoked session took 11 s,** against a goal of 10: its term, the clock margin, and the fence.

| Option | Verdict |
|---|---|
| Fence and release at once | A holder that is cut off hands the lock to its own processes, and its unlock succeeds, for 10 s more. |
| The client closes its session when it learns of the revocation | About 2 s, but a frozen or hostile client still takes 11 s. |
| A shorter term for all | Sessions would end in outages that they now survive, and mounts of version 3 assume 10 s. |
| **Lock calls wait once the last renewal is 6 s old, and a revoked session expires after those 6 s** | Chosen. It needs no answer from the client. Reads and writes already wait after 3 s without a shard lease. |

## Labels

| Option | Verdict |
|---|---|
| Walk from the inode to the root on each request | It crosses shards, and a file can have several parents or none. |
| Label each inode with its tenant's root | A deletion must clear every label, or a new tenant of that directory revives the old certificates. |
| **Label each inode with a random ID** | Chosen. A label without a row in the shard counts as none, so a deletion removes one row per shard. |
| Label a tree in use by allowing renames, and rescan a snapshot until nothing is left | A busy tree may never converge, and the boundary has two modes. |
| **Label in one pass from the top, while renames and links wait for both of their ends** | Chosen. Nothing can move behind the scan, and new inodes inherit the label. |

The design missed three ways around a check of labels:

- **A client decides its own transaction.** It could commit the entry for a foreign inode although that inode's shard had refused. So the entry's node verifies the inode first.
- **A client chooses its inode numbers.** It could take one that another tenant is about to use. So ranges are signed for the session.
- **Chunk servers know no inodes.** Asking the shard would add a trip to every read. So an extent comes with a signed ticket.

## Damage to the tenant's own tree

A test with a tenant's certificate committed a cycle, an entry without an inode and a chunk that was never uploaded. Each stopped the backup of the whole volume,
and no command removed the entries. The cause is that a client decides its own transaction, and reports its own uploads.

| Option | Verdict |
|---|---|
| The node reads the other participants' votes before it passes on a commit | It stops only the simplest client. One can also abort in one shard after a commit in another, prepare different transactions under one ID and leave them to recovery, or omit parent checks. |
| Only recovery decides a tenant's transactions, with IDs that bind their content | Complete for names, but each read after a `mkdir` or `rename` across shards waits for one more commit. A missing chunk needs a repair all the same. Not built. |
| Ask the stores before each confirmation, or sign receipts | A request or a signature more for every save, against damage that deleting the file repairs. Not built. |
| **Refuse what one node can disprove, and repair the rest** | Chosen. A remote inode must exist with the entry's label and type, must not be the tenant's root, and cannot be a directory that gains a second name. |

Each shard stays consistent by itself, so all remaining damage is a mismatch that `kivo fsck` already finds. The repair is an administrator's half of a transaction, and needed no new rule of apply.
Random partial commits (60 seeds of 80 transactions, of which CI runs 2) found one state that no operation corrects: an unlinked file with a stale parent. It is collected anyway, so fsck ignores it.
A chunk of a placement group that does not exist made all of `kivo fsck` fail; it now counts as a chunk without copies.

## Quotas

| Option | Verdict |
|---|---|
| Check each commit against the limit | A buffered write fails after `write` has returned. |
| Broadcast a flag when a tenant is full | The overshoot is the write rate times the delay, without a bound in a partition. |
| Log a reservation for each session | The bound is exact, but a first save takes another commit. |
| **Shares for shards, and an allowance in the leases and replies that a save gets anyway** | Chosen. No trip, and the overshoot is one allowance for each mount and shard. |
| Count allocated bytes | A store into a mapped hole could exceed the limit, and has no call to fail. So holes count. |

A [create is accepted](accepted-creates.md) before its commit only while the shard's share has 128 inodes left, beyond the replica's pending creates. Otherwise it commits first, and can fail with `EDQUOT`.
Without counting the pending ones, 3,000 concurrent creates left 2,065 files under a limit of 1,500; with it, 1,500.

**What failed on the way.** The kernel splits an append into several requests, and the mount joins them. The first version refused the last part at the limit,
and so discarded the earlier parts, which `write` had counted. Now the first part admits the whole append. `regression/operator/tenant_mounts_stay_apart.py` has the case.

**A backstop lost data.** At first a shard refused even buffered growth from 256 allowances above the limit on, to stop a client that ignores them.
But a lease kept the allowance of its grant. After `quota set --size 16MiB`, an open file accepted about 500 MB, `close` failed, and 4 bytes were left.
Over 256 mounts that overshoot at once would have lost writes too. No count is safe, so apply refuses no operation whose call has returned.
Replies alone do not bound the overshoot, since one sparse write of any size can precede the next reply.
So each replica recalls the tenant's write leases when it applies a new or lower limit. `quota set` does not wait for those recalls.

**The second backstop waits.** A blocked operation is not lost, so a wrong count costs only time. The threshold is a constant of 32 full allowances above the shard's ceiling.
One that scales with the limit would block the buffers from before a lower limit. A count for each session bounds nothing, since a client can open more sessions.
Reading the code for this showed three more ways to grow without a bound: a truncation that is rolled back after other files have used its space, any number of
prepared `mkdir`s that commit together, and creates that replace a name whose file stays open. The first is now charged until it is final, and the others count against the overdraft.

**A first limit met any amount of buffered growth,** since one sparse write needs no buffer. A tenant without a limit now has the largest allowance.
Giving one to every file would have changed volumes without tenants, so the creation of a tenant recalls the older leases and waits for their term instead.

## A rename that spans a deletion

Two of 3,000 simulated seeds got `EXDEV` for a rename within one tree, just after the tenant's deletion. The inferred cause: one shard voted while the
tenant was active, and the other after its row was gone, so neither saw a change in progress. The client now returns that refusal only if two consecutive attempts get it.
A real crossing between shards takes one more round and 100 ms. A false one needs a whole creation or deletion between the votes of both attempts;
excluding that too would need the refusing shard's label in its reply.

## Measuring a difference of 2%

Alternating runs of one process differed by more than 10%. Four clusters that run at the same time share the host's noise: two equal ones differed by 0.1 to 1.6%, and mostly by under 0.5%.
The first form of that benchmark sampled a fixed period under Zipf-skewed sites at 1,500 saves/s. Every cluster ended 4 to 15 s late, and those with tenants up to 1.3 s later still,
so they had made fewer saves. It now counts a fixed number of saves. A CPU profile of the in-process benchmark attributes about 2% to the code of tenants: the check of the quota 0.8%,
the counters 0.5% and the division of shares 0.5%.

## Load per client

Counters for each session in each replica would add work to every request. So clients count their own requests and bytes, and send the rates with their keep-alives.
Replicas record only the recalls that took 300 ms or more, and `kivo top` matches those with slow requests by shard and time.
