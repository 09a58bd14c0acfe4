# Tests that fail by chance

CI runs each test once, and `TestCandidateDoesNotLeadBeforeItsTermIsDurable` failed there on an unchanged package.
Virtual time does not make a test deterministic: goroutines that wake at one instant run in any order.
All figures are from a busy 32-core host (load 80 to 240).

## Ways to find them

| Method | Result |
|---|---|
| Repeat each test with the race detector | Too slow: one pass took 4,200 s of process time, against 850 s without. It found nothing. |
| Repeat with `-overlay` setting the runtime's `randomizeScheduler`, which only the race detector sets otherwise | Three tests in two runs of 78,000 and 101,000 executions. The median test ran about 30 times in each. |
| Also yield at one in eight `Mutex.Lock` calls | No failure in 90,000 executions after the first four fixes below. |
| Print each numeric assertion's distance from its bound, and rank by standard deviations | Ranked the watchdog's test after 18 passes. Repeating it then gave 2 failures in 144. |
| Repeat the tests on real mounts 3 to 8 times | No failure. |
| `GOGC=800`, to fit more runs | Twice as slow in one trial, with five times the system time. |

The goal was to see rates of 1 in 500. Only the cheapest tests ran that often; those that take seconds ran 2 to 10 times per run.

## Causes

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `TestCandidateDoesNotLeadBeforeItsTermIsDurable` | once in CI, and within 1,000 runs here | Test. It delayed each log write by 500 ms. Behind a bookkeeping write the term took 1 s, past the election timeout, so another region rightly won. | One stall with a fixed end: 0 of 1,500. With vote requests sent before the write, 20 of 20 fail. |
| `TestFailoverResendsInOrderAndReturns` | 1 of 34 | Test. It named a predecessor whose callback could have returned, which `Submit` forbids. | An unbuffered channel: 0 of 798. |
| `TestLeaseIsCountedFromTheSendTimeOfItsHeartbeat` | 3 of 414 | Test. The late reply tied with a tick, which then sent the next heartbeat. | The reply falls between ticks: 0 of 3,025. With the lease counted from the reply, 20 of 20 fail. |
| `TestSmallAppendsAreMerged` | 13 of 58 | Product. Two merges of one batch shared an extent, and apply ignored the second. Under a backlog, 0.9 to 1.2 MB of a 2 MB file stayed inline for good. | Disjoint runs: 0 of 69, half of them with a backlog. |
| `TestWatchdogGivesUpOnUnreadRequests` | 2 of 144 | Product. A refused split was retried once, after 200 ms, and the next level could wait 200 ms again. | A retry every 10 ms. The report came at 400 ms in 2 of 795 runs before, and before 220 ms in all 714 after. |
| `TestServiceContinuesWithAHungMetadataDisk` | once, with the race detector at load 200 | Test. Its four real-time clusters shared one thread. They used 83% of it and lost 16 links to ping timeouts even at raised priority. Under load, sessions expired during the setup. | One top-level test, and so one process, per case: 33 to 36% of a core each, and no ping timeout. |
| `TestRefillIsThrottledAndReportsItsBacklog` | none, but an error of 0.444 against 0.5 | Product. The limiter's initial burst raised the average rate above the limit, so the estimate was too short. | The estimate assumes at most the limit, which the test now asserts: 0 of 100. |
| `TestSeparateDirectoriesFail` | none | Test. It stopped recording on violations of three checks and asserted seventeen. `fencing` still had none after 1.9 s. | It records until each check that needs no audit has a violation: 0 of 20. |
| `TestBusyReplicaReturnsItsLastReport` | nearly every run | Two concurrent changes. One made each tick call `GetRoundTrips`, and the other added a test that left it nil. | The test sets it: 0 of 200. |
| `TestLateReplyStartsNoAttributeTimeout` | three times with `EIO`, at load 90 and 270 | Harness, inferred. The parent-death signal follows the forking thread, and the test's calls end their threads. In 1 of 60 runs a call had that thread. A `SIGTERM` sent to the controller during the first call gave the same `EIO` in 20 of 20. The failure itself did not recur in 120 runs. | The forking thread is reserved until the controller exits. Without that, `TestChildOutlivesTheThreadOfItsCaller` fails 19 of 20; with it, 0 of 300. |

One bound is close but never failed: `TestWritersShiftAwayFromASlowNodeAndReturn` is 4.4 standard deviations from it (80 runs).

A test in virtual time should change state between the product's ticks, or call `synctest.Wait` first.

`make test-upgrade` can still hang, and did once on a host at a load of 500. Its dev cluster has the controller of `d137f2c`, whose `pause` waits until every thread of a daemon is stopped.
A thread that reads a caller's page table cannot stop while that caller waits for the paused daemon. The current controller counts such a thread as stopped.

Two tests failed once in a full run on a host with heavy steal:

- `TestCutOffMountFailsAndRecovers` found a write whose `close` had failed. It healed the partition as soon as the mount's session had ended, which is before the cluster's does.
  West's node could then still commit the write (inferred from the log's times), as a failed call allows. The test now waits until the session is fenced.
- The audit of `kivo verify` met the placeholder of a lost create, and repeated its `EIO` until the deadline. It now unlinks it, as the manual says,
  and the check of availability requires a failed save of that mount in a directory that was removed.

`TestSavesAndReadsUnderFaults` later failed once in CI, through [a bug in `WriteFile`](bug-recall-splits-write-file.md). With that fixed, 10,200 executions of the 1,612 short tests under the randomized scheduler had no failure.

`stress/cross_shard_renames_starve_hub_reads` once missed its precondition, because two of its three numeric directories shared a shard. Placement allows that if the shard is nearly empty (by reading).
The script now skips such a name. A second reader confirmed that its load and its limit are unchanged.
