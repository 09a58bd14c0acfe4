# One log per shard, led from the hub

**Problem.** A durable write needs a second region, so its floor is N, the round trip to the nearest one: 30, 30 and 70 ms from
east, west and europe. Plain Raft reaches that only at the leader. A follower pays the trip to the leader, plus the leader's own
quorum trip.

## Where to lead

| Option | Verdict |
|---|---|
| A Raft group per subtree, led by its owner | Not built. It needs splits and merges, and a handoff between groups copies the subtree. |
| Three logs per shard, one led from each region | Prototyped. No faster, and it needs an apply order across logs, three-way snapshots and a leader lease that survives handoff. |
| One log per shard, led from the hub, with early commit | Chosen. |

The prototype ran three replicas in one process without TLS, at 15,000 entries/s of 300 bytes, for 5 to 6 s:

| Layout | p50 east/west/europe (ms) | p99 (ms) | CPU per entry, all replicas |
|---|---|---|---|
| Three logs per shard, 24 groups | 31.2/31.2/71.2 | 33/33/73 | 315–337 µs |
| The same, 192 groups | 31.3/31.3/71.4 | 38/38/77 | 339–361 µs |
| One log per shard, 8 groups | 31.3/31.3/71.3 | 33/33/73 | 276–290 µs |

The hub is the nearest neighbour of both other regions, and the leader plus any follower is a quorum. The price is that losing the
hub pauses all writes for one election. In the prototype, a custom WAL saved no CPU over Pebble, so the log stayed in Pebble.

## Early commit by itself

Measured with `BenchmarkReplication`: 16 shards, three hosts in one process, a real disk, simulated delay, no sockets or TLS. The
machine was an otherwise idle 32-core EPYC. Times are in ms, and ranges cover three alternating runs.

| Rate | Early commit | p50 east | p50 west | p50 europe | p99 west | Envelopes per entry |
|---|---|---|---|---|---|---|
| 300/s | off | 31.6–31.7 | 62.6–62.7 | 102.7 | 64–65 | 9.4–9.5 |
| 300/s | on | 31.7–31.8 | 31.8 | 71.9 | 33–35 | 6.4 |
| 30,000/s | off | 31.8–32.1 | 62.3–62.9 | 102.3–102.8 | 69–73 | 0.9–1.1 |
| 30,000/s | on | 31.7–31.9 | 31.9–32.1 | 71.9–72.1 | 38–41 | 1.0–1.1 |

In virtual time the figures are exact, and tests assert them: 30/60/100 ms without, 30/30/70 ms with. Early commit also makes
Raft's commit broadcast and its acknowledgement redundant, so they are not sent. The switch that turns it off is for this benchmark only.

**Early commit breaks Raft's read index** (found by reasoning). A follower can answer a client before the leader's commit index covers
the entry, so a read at that index could miss it. Reads commit an empty entry instead. That costs a sync, but from a follower it takes
one round trip where a read index takes two.

## CPU

The prototype sent 8 to 9 messages per entry. Here one event loop steps all groups, so an iteration produces one envelope per peer and
one log write, and batches grow with load without any timer. At 30,000 entries/s the three replicas together took 117–135 µs of CPU per
entry, including one state write each. An overloaded machine makes larger batches, and took as little as 84 µs. The prototype's 276–290 µs
is from a different program at half the rate, not an alternating comparison.

A profile of the hub of a dev cluster at 4,500 saves/s put the event loop at 7% of the node's CPU, and applying at 29%. A third of
applying is Pebble's memtable search, mostly for lookups. That, not the log, limits a single busy shard.

## Elections

Raft's random timeouts suit one group. With 17 groups and 80 ms between the survivors, some group would split its vote in most failovers
(reasoned, not measured), and a second timeout approaches the 3 s lease term. So followers do not tick Raft. They campaign in a fixed
order, 0.3 s apart. In virtual time all 17 groups have a leader 0.91 s after the hub dies, each in one term.

## Catch-up stalled the other regions

The cost of one loop: when a region returns, the leader reads its backlog on the goroutine that serves everyone. `BenchmarkCatchUp` cuts
europe off for 7.5 s at 30,000 entries/s, and times west meanwhile and during the catch-up.

| Pacing | Load average | west p99 (ms) | west max (ms) |
|---|---|---|---|
| None | 100–150 | 356, 223 | 449, 357 |
| 128 MiB/s | 110–140 | 244, 288 | 374, 394 |
| 128 MiB/s | 80–100 | 113, 85 | 163, 127 |
| 128 MiB/s, plus 1 KiB per entry (kept) | 90–95 | 89, 54 | 117, 87 |
| 128 MiB/s | idle | 88, 50, 42 | 230, 144, 80 |
| 128 MiB/s, plus 1 KiB per entry | idle | 45, 41, 48 | 69, 81, 104 |

Pacing by bytes was a wrong guess and gained nothing measurable: 128 MiB/s of 300-byte entries is about all that the loop can decode.
With the charge per entry, no iteration took over 40 ms in the two runs that timed them. On the idle machine the gain is in the worst runs only. One more run of each of the first two rows, at a load average of 170 to 180,
aborted on a refused proposal.

## State store

The state has no WAL, because the log is one. Two settings came from reading Pebble's source:

- Ingestion "as a flushable" relies on the WAL for durability, so it is off. With it on, the power-loss test loses an installed snapshot.
- An excise removes keys from open Pebble snapshots. A long scan, such as garbage collection, would then see a half-empty state, so
  views hold an iterator instead.

The first version flushed every 15 s to bound replay. Lease renewals touch every shard, so each small flush would overlap the whole
base level, and an idle volume would compact for ever (reasoned). It now flushes by entry count.

`BenchmarkLargeState` with 8 million keys of 108 bytes in one shard, one run at a load average of 115: 66 bytes per key on disk, 36 µs
per random read, restart in 1.5 s, and a wiped node rebuilt in 9 s over an in-memory link. The tuning of file and level sizes moved
write amplification from 5.9 to 5.2; its effect on reads was within the noise. 150 million inodes were not loaded.
