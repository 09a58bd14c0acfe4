# What starts the spool's backlog

**Problem.** At a third of the peak, one machine collapses: saves take 26 s, and the spool grows without bound. Three causes were suspected:
the clients' CPU time, lost claims that hold a mount's rename lock, and stalls behind killed mounts.

**Method.** Version 3 (`d137f2c`) with the spool's timeline, on 32 cores of an AMD EPYC virtual machine that ran nothing else: 11 for the
nodes, 4 for the proxy, and 17 for the mounts and the load. `kivo bench publisher --mount-each --churn 3m --size 10KiB --seed 1` offered the peak's
65.5 requests/s per mount, with one spool, after 5 s of warm-up. Variants alternated, three runs each. The backlog is the mean length of a listing
of the queue in each third of a run. Latencies are those of the slowest region. The host took up to 390 CPU seconds from a pair of runs, most in the first.
No run had an error or a wrong answer.

| Mounts, duration | Variant | Client cores of 17 | Node cores of 11 | Backlog | Delivery p99, ms |
|---|---|---|---|---|---|
| 42, 45 s | unchanged | 7.0; 6.1; 5.0 | 3.6 to 3.8 | 15, 15, 40; 15; 14 | 2,447; 318; 290 |
| 42, 45 s | at most 4 consumers per mount | 5.8; 5.0; 4.9 | 3.4 to 3.7 | 13 to 16 | 333; 289; 330 |
| 126, 75 s | unchanged | 14.3; 14.0; 13.9 | 6.7 to 6.9 | 106, 42, 53; 50; 105, 40, 50 | 1,833; 327; 2,060 |
| 126, 75 s | no mount is killed | 14.0; 13.8; 14.0 | 6.8 to 6.9 | 40 to 51 | 315; 301; 308 |
| 168, 45 s | unchanged | 17.0; 16.2; 16.6 | 7.3 to 7.5 | **963, 2,241, 3,520**; 250, 81, 160; 629, 325, 105 | 11,715; 2,413; 3,516 |
| 168, 45 s | at most 4 consumers per mount | 16.6; 16.5; 16.5 | 7.3 to 7.8 | 363, 170, 375; 921, 1,398, 803; 643, 347, 77 | 2,570; 3,842; 2,646 |

## Findings

1. **The backlog grew only when the clients had no idle core.** That was one run of six at 168 mounts. Every other backlog drained or stayed level. Mounts and
   load need 1.5 to 1.7 ms of CPU time per request at 126 and 168 mounts, so a third of the peak would need over 30 cores for them alone (extrapolated).
2. **Lost claims then keep it up.** In that run, 220 jobs/s arrived, 103 to 147 were claimed and 280 to 330 claims were lost. A listing took 5 s and a claim
   3 to 4 s at p50. Saves slowed down with them, to a p50 of 300 to 420 ms. The load generator shares a mount's request
   slots among all kinds of request, so queued claims can hold up saves that Kivo would serve (inferred; not separated).
3. **Lost claims alone start nothing.** With idle cores they outnumbered the won ones by up to 1.3 to 1, and the backlog stayed level. At 42 mounts a lost claim took 47 to 96 ms
   at p50, and only a quarter of them sent a `RENAME`; the others ended in a lookup. Each mount's rename lock was busy for about a third of the time (computed).
4. **A killed mount can stop the whole spool for 2 to 3 s.** Two of three runs with kills had one such stall, and none of three without. Both stalls came in
   the first seconds, although each run had seven kills. So that mount probably still had a lease from before the spool became busy (inferred). The runs at 168 mounts
   have the same seed, and p99s of the same size. With the usual 15 s of warm-up this stall precedes the measurement.

**Wrong guess:** that a bound on consumers is the remedy. It changed nothing with idle cores, and left the p99 at seconds without. It is not adopted.

## Order of work that follows

[One spool for 900 mounts](spool.md) has what came of items 2 and 3.

1. The CPU time of mounts and load. They send 1.5 `LOOKUP`s per offered request.
2. A lost claim should not hold the rename lock for a round trip.
3. Each consumer lists once per job, so the mounts' work grows with the backlog.
4. Only then can one machine show whether the nodes have a collapse of their own, as the runs on many machines in [scale](scale.md) suggest.
