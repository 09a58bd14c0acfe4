# Logged leases and one release rule, instead of admission by the owner

## Problem

A write must not be acknowledged while any region can still serve the old value, and it should cost one round trip. The
starting design sent every mutation through the owner, which admitted it under an epoch, recalled leases from a table in
its memory, and proposed it.

## Options

**A. Admission by the owner.** Reasoned about, not built. It needs forwarding between regions, epochs on every operation
with rejection and retry after a handoff, a separate path for unleased reads, write leases with their own recall, and a
re-registration of all leases whenever an owner changes. Operations that span two owners in one shard need a transaction.

**B. Leases in the log.** Built. With leaders in the hub and early commit, a commit already costs `N` from every region,
whoever owns the subtree. So the owner is only a region with a standing read lease, and that can be state like any other.
Apply computes the holders of each changed key, and every replica waits for the same confirmations. Handoff, takeover,
failback, eviction and directory moves become cases of one rule. A takeover has no lease table to rebuild.

B's costs: a read of a key that the region does not hold is a log entry, and a write from one spoke into the other's
subtree goes through the hub (90 ms, where the direct link is 80).

## Early confirmation

The leader applies half a round trip after the follower that proposed. Its confirmation therefore made a write into a
hub-owned directory cost two trips. It now fences the operation's keys when it appends the entry, and confirms then.

Measured in virtual time, so these are pure network costs: a save of a new file (lookup and commit), in ms, from
east / west / europe.

| Owner | Confirm at apply | Confirm at append | Floor |
|---|---|---|---|
| east (hub) | 30 / 90 / 170 | 30 / 60 / 140 | 30 / 60 / 140 |
| west | 60 / 30 / 160 | 60 / 30 / 160 | 60 / 30 / 160 |
| europe | 100 / 120 / 70 | 100 / 120 / 70 | 140 / 160 / 70, by a trip to the owner |

Followers need no fence, because they commit on receipt. A lookup through the log costs `N`, which beats a trip to a
distant owner; that is why the last row is under its nominal floor.

A `mkdir` into another shard took 60 and 100 ms from the spokes. The new inode had no record yet, so the shard's default owner counted
as its holder, and its listing is not among the keys that the leader can predict. An inode that does not exist now has no holders: 30 and
70 ms. The first lookup in such a directory still waits one trip for the transaction's resolution.

## No write leases

A write lease lets a client answer `open(O_CREAT)` alone. Here the create is optimistic instead: if another mount took
the name first, apply binds the write to that file, as `open` would have. Extents are byte-exact, so concurrent writers
merge without a lease. What is given up: a file that is created and not yet closed may be invisible to other mounts for
about one trip, so an `O_EXCL` create elsewhere can win in that window. No promise covers it, and `docs/semantics.md` says so.

## Progress is not one number

A watermark ("confirmed through index i") would let one killed client stall every writer of the shard for a lease term.
With 1,000 clients and a tenth of them ending by SIGKILL, that is most of the time. Progress is therefore a watermark with
a list of exceptions. Reasoned, not measured.

## What went wrong

Found while writing, by reasoning:

- A file that is renamed out of a leased subtree stops depending on that subtree, so its next write did not wait for the
  old holder. A changed key now inherits the unmet requirements of its old ancestors.
- A client's lease was first frozen while it owed any acknowledgement. A busy client always owes one, so it would have
  lapsed. The term now counts from the oldest outstanding recall.
- Checking "is the key still subleased" when a held response is sent is not enough: the key may have been recalled and
  granted again to a later read. Grants have IDs.

Found by an independent reading, after the models and a million checked operations had passed:

- The leader confirmed a directory move early, although a fence on a subtree stops no read below it.
- A directory that moved out of a leased subtree kept its subleases, because the same entry had already revoked the lease
  and so the region was no longer counted as a holder.
- "Keep only the last requirement per key" is sound only for keys that are themselves recalled. A listing depends on all
  its names, and forgot an earlier one that was still blocked.
- An operation that succeeded did not wait for keys that it only read, such as the name that a create was bound to.
- A second snapshot confirmed entries while the recalls of the first were outstanding.

All five need a slow client or a narrow window, which random faults rarely produce.

Found by `kivo verify`, once in about 13 million operations: a listing omitted a name whose unlink was still in flight, and a
`stat` on the same mount found it 5 ms later. The cause is inferred from the timing. A request was exempt from its own
mount's recalls, and the kernel cannot drop a name while a listing holds the directory's lock. Listings are no longer
exempt, so in that case one waits for the name's kernel timeout, at most 1 s. A unit test guards the rule.

## Quiet subtrees across shards

A subtree lease ends at the shard's border, and wide trees are spread over shards. Leasing every quiet subtree to every
region in advance was rejected: each first write to each of thousands of hashed directories would wait for europe.
Instead, a lookup that crosses the border prefetches the siblings, if all of them are quiet. A cold walk of 40 such
directories from europe takes 2 round trips in virtual time. The first read of a tree in a region still pays a trip; the
lease then lasts until another region writes there.

## Lease term

Virtual time, three cuts of the hub and three of europe for each term.

| Term | The cut region's subtree is writable after | Warm reads in west stall |
|---|---|---|
| 1.5 s | 1.5–1.7 s | never |
| 3 s | 3.0–3.2 s | never |
| 6 s | 6.1–6.2 s | never |

The first two meet the goal of 5 s. 3 s stays. With 1.5 s, an election of 0.9 s leaves about 0.3 s of slack before every cache in
the surviving regions lapses, and a real machine under load pauses for longer than that.

## Absent names

At first an absent name was leased only on its second lookup, on the guess that a first one precedes a create and its
lease would be wasted. The guess was half right: the create usually comes from the same region, which recalls nothing,
and many programs check for a name before they create it. A WordPress upload of 6 files paid about 13 trips for lookups.
The first lookup now takes the lease, which saves the second trip by construction; the upload was not timed again.
