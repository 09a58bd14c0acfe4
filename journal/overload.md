# One client's writes stalled every shard

## Problem

Four processes on one mount wrote 64 bytes at random offsets. Saves from another region, in another shard, then took up to
6.5 s (45 s had been reported), and region leases expired. A profile and the nodes' counters showed a chain:

1. The mount commits 1,000 extents per entry. Each extent costs a scan of the store, so an entry took about 50 ms to apply.
2. Admission counted entries and bytes, and had delayed 26 of the first 410 such entries. Apply held the shard's mutex for a whole batch.
3. A heartbeat took the mutex of *every* shard, on the goroutine that reads the stream. The prober's requests for its own shard waited
   behind it, and the prober left its node for one in another region, which was stalled alike.
4. Renewals of the region lease waited behind the same entries.

The scans were the first suspect. Cheaper ones would only have moved the threshold, so they are unchanged.

## Heartbeats

| Option | Result |
|---|---|
| A goroutine for heartbeats | Not built: one reply covers all shards, so one busy shard would still end the leases of all. |
| Skip a shard whose mutex is taken | Not built: a busy shard would lose its subleases, which adds misses. |
| The replica extends every client's term at each tick | Not built: work per client and tick, and a dead client's term never ends. |
| **A published status, and a mutex per client's term** | Built. |

Two races needed care. The check that a term has run out is atomic with the start of the next epoch, or a renewal could revive dropped
subleases. A renewal reads the status again after it has extended the term, or a stopping replica could release its region lease under it.

## The window

The old window had two states: 2,048 entries, or 32 while any renewal or peer was 0.75 s late. An election made renewals late, so it
cut the window just before the backlog arrived. The new one counts extents and operations. After a proposal that took over 400 ms it is
the work that was in flight, scaled to 400 ms; otherwise it grows by the work that applied. Nothing applies during an election, and resends restart the
measurement, so an election changes nothing.

Counting an entry as in flight until the slowest peer has applied it was considered, as it needs no separate rule for peers. A peer behind a
slow link would then have capped the throughput of the two fast ones. A lagging peer still shrinks the window to 32 small entries.

A proposal timed out 3 s after it was sent, so a log that was 3 s slow got its whole window again. The timeout now restarts whenever an earlier proposal applies.

## Measurements

Three runs of 90 s each. Three nodes, three mounts and the load shared two CPUs of a host whose load average was 70 to 480, so only large differences count.

| Build | Slowest save in another shard, s | Expired region leases | Random writes per second, thousands |
|---|---|---|---|
| Before | 5.3, 4.8, 6.5 | 2, 0, 2 | 19.0, 15.2, 17.8 |
| Only the window; heartbeats and whole batches take the mutex | 1.1, 0.8, 4.5 | 0, 0, 0 | 15.0, 16.2, 17.3 |
| Only heartbeats without the mutex, and apply in slices of 5 ms | 0.3, 0.3, 1.9 | 0, 0, 0 | 16.5, 16.4, 15.1 |
| Both | 1.4, 0.3, 1.5 | 0, 0, 0 | 14.6, 16.9, 15.7 |

Most of the gain in *other* shards is that of the heartbeats. The window protects the shard itself. In virtual time, with 80 writes of 100 ms each queued by one
client, another client's write waited for all that remained without it, and waits for fewer than ten with it. Without the window, one run above also
transferred the leadership four times. The gains of the resend rule and of ownership by the client's region were not measured.

## The writer's own mount

Shares are per client, and a shard takes one client's operations in order. The mount submitted every sealed commit at once, and about 700 waited at the
replica, so a save by another process of that mount waited behind them. A file now has at most 4,000 unanswered extents. A limit of a few *commits* was
rejected, because concurrent `fsync` calls on one file need many small ones in flight.

In three runs of 40 s as above, the slowest save in the writers' own directory fell from 3.8, 10.1 and 5.3 s to 1.8, 2.4 and 3.0 s. The writers kept their
rate, 15,500 to 17,500 per second. The median was 0.3 to 0.9 s before and 0.5 to 0.8 s after.
