# A hidden caller's `open` failed with ESTALE in a busy directory (narrowed)

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

- Found by: repeated runs of `TestReusedNamesOfInvisibleCallers`, of which about 1 in 100 failed.
- Symptom: `open` or `chmod` by path gave `ESTALE`, without effect, while other mounts kept renaming files onto that name.
- Cause: a lookup that [may be the target of a rename](bug-rename-winners.md) gets a single-use node, and an `open` of that spends the kernel's only retry.
  Only the lock of the target's directory could rule a rename out, and an `open` with `O_CREAT` holds that lock itself.
- Fix: a rename also holds the lock of its source's directory, so a probe of that lock, or a later holder, rules it out too. An `open`
  of a single-use node proves that its lookup held the target's lock, which rules out all earlier sources for the retry.
- New bug of that fix, found by an independent test: the probe waited for the source's shard without a bound, and held the target's directory meanwhile.
  It now fails after 0.1 s (`mount/hidden_open_waits_for_former_directory`). The counts in the next item precede this change.
  Another independent test found the same wait in the check of hard links, which now ends after 5 s (`mount/hidden_open_of_link_waits_for_former_directory`).
  A lookup can then get a single-use node, which detaches a mount on that file.
- Tests: `TestHolderOfTheSourceDirectoryRulesOutEarlierSources`. A build that counted first refusals had 264 in 69 runs of that load before, and 10 in 70 after.
- Cost (reasoned): up to two more probes for each source of such a lookup.

## Narrowed again

A trace of a denser load showed two more causes.

| Cause | Fix | Test |
|---|---|---|
| The probes take 0.1 to 0.3 s, so the node was often that of a file which had left the name. The retry then met a new conflict. | The lookup resolves the name again before it gives a single-use node. That costs up to one round trip (reasoned). | `TestInvisibleCallerGetsNoOutdatedAlias` |
| Every SETATTR of such a node was refused, also through `O_PATH`, where no retry helps. | A regular file's mode and times pass, and expire the attributes of its own node. Size and owner are still refused, because the kernel uses its copy of them for open files. | `testChmodInBusyDirectory` |

Refusals by an instrumented build, measured once each on a loaded machine:

| Load | Before | After |
|---|---|---|
| Dense, two names in one directory | 57 in 3,331 calls; 2 calls failed | 35 in 9,735; none failed |
| Dense, two directories | 22 in 5,885; none failed | 7 in 6,965; none failed |
| `TestReusedNamesOfInvisibleCallers` | 5 in 53 runs; none failed | 4 in 30 runs; none failed |

The test fails only if a retry is refused too. That is estimated at one run in 200 to 7,000, from the rates in the dense loads.

## Left open

Two refusals in one call still give `ESTALE` (`mount/hidden_open_loses_two_races`). Within one directory, the lookup of an `open` with `O_CREAT`
has the same request and the same lock as that of a rename's target. Rejected by reasoning:

- `ECHILD`: `do_filp_open` retries after it only in its first attempt, which the daemon cannot tell from the second.
- Answering that the name is absent: that suits a rename and a create, but an `unlink` sends the same lookup.

Opening the file through the second node was not tried. It would have two page caches.
