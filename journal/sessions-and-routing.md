# Ending sessions and changing replicas

These decisions are reasoned, and checked by tests in virtual time. Measured figures say so.

## A client ends its own session at its deadline

A client that cannot renew could keep waiting, since a new control leader may have extended its session. But it could
then neither fail calls promptly nor relock locally. So it gives up 10 s after it *sent* the last acknowledged renewal.
The cluster may still hold the session, with operations in flight. If one of them applied after a write of the next
session, it would overwrite acknowledged data. Opening a session therefore names the previous one, and completes only
after that one is fenced everywhere. The cost: while a shard has no quorum, such a client gets no new session at all.

Eviction obeys the same deadline. Fencing at once would be safe for data, but the evicted client could relock locally
while another held the lock. So eviction refuses renewals, and takes effect when the client has noticed or the term is over.

## Failure: duplicate sessions after a partition

We first let each attempt to open a session create one, assuming that a spare session would expire harmlessly. A cluster
test showed otherwise. An attempt that a partition had delayed arrived after the heal, and opened a successor that no
client knew. The collection round waited for that successor instead of the real one, and finished without the files that
the client had open. Attempts now share a nonce, and a round waits for every successor that appears while it runs.

## Moving a shard voids its lease

Grants from the old replica could stay usable until they expire. But a replica does not wait for a client to acknowledge
invalidations that the client's own operation caused. If that operation is resent and answered by another replica, the
client could read its own overwritten state under the old lease. Voiding costs one batched revalidation, which the move
needs within 3 s anyway, and leaves the cache with one lease per shard.

## Leave a replica only for a healthy one

Every replica stalls during an election. Moving on the first stalled heartbeat would send all clients to remote replicas,
which are no better, and void all caches. The router probes the other regions, and moves only if its own replica still
reports a stall *after* another was seen healthy. Silence is counted in ticks instead of by the clock, so that a client
that was paused does not find every node dead when it resumes.

The first limits were 600 ms of silence or refusals. An overloaded node reaches those, and its mounts then voided their caches and moved
their load to the other regions. The haste bought nothing, since a failed replica's subtrees stay unwritable for 3 s. The next limits were
1.4 to 1.8 s of silence, with the other replicas probed from 0.8 s on, and 5 s of refusals. A closed connection still moves at once.
Refused requests back off with jitter. The first version of that counted the waiting time as refusal, and so moved after the overload had ended.
[The end of the lease](failover-routing.md) has since replaced both limits.

## Heartbeats

A mount sent a heartbeat to each of its nodes every 400 ms. A lease lasts 2.7 s and a kernel timeout needs 1.1 s of it, so one per second
is enough, until a request is overdue or a lease is short. One that is nearly due shares the frame of a request. An idle mount of three
nodes went from 17.2 to 8.2 packets per second (`TestPacketsOfIdleClientAndOfSave`). Stopping heartbeats on idle mounts was rejected: their
mapped pages would be dropped, and mounts at peak load are not idle.

## What a mount pays while its region's nodes are down

`TestClientsOfDeadRegionKeepCachesAndLocks` kills a region's nodes for 10 s, in virtual time. Saves of that region's clients, in ms:

| Nodes killed | Slowest | From 4 s on | Slowest after the restart |
|---|---|---|---|
| east | 3,177 | 140 | 239 |
| west | 3,152 | 130 | 304 |

That is a lookup at the nearest region (30) and a commit through it (30 + 80 or 30 + 70). Real mounts paid another 30 ms for the directory's
attributes, which [they no longer need](client-cache.md#permissions-of-a-busy-directory). Clients then returned after 1.0 to 1.4 s instead of 2 s, so that their remote
subleases have run out before the failback would recall them (reasoned; in virtual time the slowest saves did not improve).
