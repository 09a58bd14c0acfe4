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

Measured in virtual time, with scripted nodes and no network delay, from the fault to the answer from another region:
0 ms for a closed connection, 600 ms for an absent or refusing replica, 800 ms for a stalled one, and 1 s for a silent one.
