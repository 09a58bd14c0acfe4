# Receivers on the node's workers

**Problem.** Nodes spent about 410 µs per request at a third of the peak, against a goal of 150. Each stream had a goroutine, so most messages woke a
thread, ran with cold caches, and made a second `read` to find the socket empty. This design saves 7 to 11% there, and costs a lightly loaded node more. **The goal is still missed**, at about 380 µs.

**It is not adopted.** It raised no node's capacity, added up to 1 ms to a save and a read, and ran outside the simulation. [receivers.patch](receivers.patch) applies to `6347a69`.

## Roofline

In `perf` profiles of all three nodes on a busy host, the kernel had 30 to 39%. At 11,000 requests/s, before this change:

| Part | Share | Depends on |
|---|---|---|
| Apply, and the shards' other logic | 30% | Entries and requests |
| Go's scheduler | 13%; 18% on a quiet host | Wake-ups |
| Writes to sockets, with encoding and TLS; reads, with decoding | 16%; 11% | Messages |
| Chunk store; state and log in Pebble | 6%; 5% | Bytes and keys |
| Collection; the Raft loop without its sends | 6%; 4% | Allocations; iterations |

A request needs two to three messages from nodes, and on loopback their `write` calls alone took a tenth of the profile, or 35 µs. So the transport cannot
fall below about 55 µs at this message count (estimated), and removing the whole scheduler would leave 330. The goal needs fewer messages and a cheaper apply too.

## Design

A receive loop is unchanged blocking code, run as a coroutine (`iter.Pull`) that a task of the worker pool resumes. That switch involves no scheduler.
A loop that blocks or runs long is a slow task, and the pool adds a worker. Streams on a simulated network keep their goroutines, so the simulation does not run the poller.

- **The socket leaves the runtime's poller**, through a duplicate descriptor. Otherwise each packet would still wake a thread, with no goroutine to run.
- **A short read has emptied the socket**, so the next one waits for an event. The end of a stream can share an event with its data, so that event stays set.
- **Workers poll before they sleep.** One goroutine polls for idle or blocked workers. It waits in the runtime's poller, because a thread that
  sleeps in a system call keeps its processor, which a small node cannot spare.
- **That goroutine pauses for 0.5 ms** only while events are frequent and mostly from sockets that were silent for 1 ms. A few clients that each await their answers are not paced.
- **Small chunk reads are tasks too**, while their mean duration shows that they come from memory. That replaces the chunk server's own pool.

## Measurements

`scripts/peak.py --api --clients 112 --warmup 4 --duration 7` offers 22,000 requests/s, on 32 cores of an EPYC virtual machine that ran nothing else. The nodes share 11 cores, with
data on tmpfs. Variants of one build alternated. A save still took two commits, so its floor in east was 60 ms. The host took up to 0.13 cores, and 0.3 to 0.9 in the runs marked †.
[receivers-variants.patch](receivers-variants.patch) has that build, with its switches, and applies to `fd8b7ab`.

| Nodes | µs per request | Save in east: p50; p99, ms | Image read in east: p50; p99, ms |
|---|---|---|---|
| Before | 433†, 403, 392 | 76†, 71, 70; 151†, 87, 105 | 2†, 1, 1; 59†, 10, 19 |
| Before, but every task wakes a worker at once | 422†, 407, 397 | 72†, 70, 69; 109†, 84, 88 | 1†, 1, 1; 14†, 9, 8 |
| Coroutines, no pause | 395†, 387†, 361 | 72†, 71†, 70; 113†, 93†, 85 | 2†, 2†, 2; 29†, 15†, 9 |
| And chunk reads, with a pause of 0.25 ms | 385, 378, 357 | 72, 72, 71; 90, 97, 95 | 3, 3, 2; 14, 17, 12 |
| **And workers poll, with a pause of 0.5 ms** (the patch) | 360, 367, 332 | 71, 71, 70; 86, 96, 83 | 2, 2, 2; 11, 15, 7 |
| The same with 0.25 ms, and the mesh's receivers too | 370†, 359, 328 | 72†, 71, 70; 92†, 85, 86 | 2†, 2, 2; 12†, 8, 7 |
| The same with 0.25 ms, and `GOMAXPROCS=5` | 365†, 366, 345 | 70†, 70, 69; 97†, 99, 87 | 2†, 2, 2; 14†, 15, 9 |

- **A save takes about as long, and a read from the node takes up to 1 ms longer at p50**, since its lookup and its chunk can each wait for a poll.
- **The worker pool alone had gained nothing**: the second row imitates a goroutine per task, and is within 1.3% of the first. It pays only now that it has enough work to stay awake.
- The mesh stays outside. It gains about as much as the longer pause, but Raft's heartbeats would queue behind the clients under overload.
- Fewer processors saved 12% [before](log-path.md), and nothing now.
- The switch for slow chunk reads came after these runs. Reads from a real disk were not timed.

### The commit against its parent

`456c706` and `6347a69` alternated on the same kind of machine. A save takes one commit here. The host took 0.05 to 3.2 cores during the first two rows, and more from the new build.

| Load | Measure | Before | After |
|---|---|---|---|
| `--api --clients 112`, 8 s | µs per request | 436, 399, 423 | 386, 372, 384 |
| | Save in east: p50; p99, ms | 40, 36, 38; 118, 58, 67 | 40, 37, 39; 77, 54, 65 |
| `--clients 14 --churn 0`, 7 s: 2,750 requests/s through mounts | µs per request | 954, 886, 968 | **1,034, 1,120, 1,077** |
| | Save in east: p50; p99, ms | 35, 35, 35; 69, 69, 69 | 35, 36, 36; 70, 70, 69 |
| `--workload bulk --api --clients 4 --rate 3 -- --size 64MiB`, 5 s | ms of CPU time per file | 906, 545, 531 | 600, 574, 589 |

- **A lightly loaded node pays 8 to 26% more**, about 0.1 cores. Its workers sleep between messages, so each message wakes the poller and then a worker (inferred).
  The poller's goroutine could run the first task itself, but then needs a standby in case that blocks. That was not built.
- **Capacity has not risen.** With three nodes on two cores of a busy host and 9,800 requests/s offered, one run of each build took 200 and 202 µs per request, with no error.
  A saturated runtime wakes no threads anyway. So half of the 400 µs is the price of spare processors and small batches, and 200 is the work that remains to be cut.

## What is left

One iteration of the Raft loop still passes through the log writer and Pebble's flusher and back, and each hand-off wakes a spinning thread. At 5,900 requests/s, the loop,
the log and the mesh took 21% and the scheduler 20%, so a lightly loaded node gains least. Progress reports could share the envelopes' frames, which is worth about 4% (estimated).
But the mesh drops a message that another path has overtaken, and they would queue behind the log on a slow link.
