# A busy replica writes no responses

**Problem.** In a profile of the leader under `scripts/hot-shard.sh` at 9,800 requests/s, the replica's worker was busy for 7.5 s of 10, and 1.2 s of that were
writes to sockets. Each `Unlock` wrote eight streams itself, and woke one goroutine for each further stream, under the mutex.
At saturation, an execution trace showed the worker preempted and runnable for 9% of the time, behind the goroutines that it had woken.
The streams' goroutines also took the mutex between the worker's batches, each for one request and its own `Advance`.

**Decision.** A replica is busy if its mutex was held for half of the time between its last two ticks. It then

- gives its streams to new goroutines, 16 to each, after it has unlocked, and
- runs all requests and acknowledgements on its worker, in batches.

An idle replica works as before, so a single request wakes no goroutine. The order of a client's messages is fixed under the mutex, as before.

| Option | Result |
|---|---|
| Wake each stream's own goroutine | The earlier design for all but eight streams: 0.5 s of 28 s under the three replicas' mutexes. |
| One writer per replica | Rejected on paper. It would write the invalidations of 1,000 clients one after another, for about 12 ms. |
| Also queue and size the messages outside the mutex | Not built. It would save 2.4% of the mutex's time, but an invalidation could then be overtaken by a heartbeat's reply. |

## Measurements

`scripts/hot-shard.sh -surge-factor 3 -warmup 4 -baseline 6 -disturbance-seconds 12 -recovery 6`, on 12 cores of an EPYC virtual machine whose other 20 cores were busy.
One run each. **The host's speed differed between them**: before the surge an entry took 71 to 98 µs in the first and 42 to 59 in the second, so most of the difference in throughput is noise.

| | Before | After |
|---|---|---|
| Share of the workers' CPU time in writes and wake-ups of streams | 9% | under 1% |
| Worker preempted and runnable, ms in a trace of 1 s | 93 | 61 |
| Requests completed per second of the surge | 6,900 | 10,700 |

At a light load (`scripts/peak.py --clients 4 --churn 0 --warmup 10 --duration 20`), a save's p99 was 37 / 36 / 76 ms at `40fb06e0` and 37 / 37 / 78 at `95e24543`, which has other changes too.
An earlier run of the latter, during which the host took 2.2 cores, had 67 / 58 / 98. The nodes used 1.38 cores in the first run and 1.62 in the second, for an unknown reason.
In a profile of a light load, the new clock readings, histogram and indexes together were about 1% of the nodes' time.

**Tests.** `TestUnlockWritesEachStreamOnce` and `TestOnlyIdleReplicaRunsEventsOnOtherGoroutines`.
