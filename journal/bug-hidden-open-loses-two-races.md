# A hidden caller's `open` failed with ESTALE in a busy directory (narrowed)

- Found by: repeated runs of `TestReusedNamesOfInvisibleCallers`, of which about 1 in 100 failed.
- Symptom: `open` or `chmod` by path gave `ESTALE`, without effect, while other mounts kept renaming files onto that name.
- Cause: a lookup that [may be the target of a rename](bug-rename-winners.md) gets a single-use node, and an `open` of that spends the kernel's only retry.
  Only the lock of the target's directory could rule a rename out, and an `open` with `O_CREAT` holds that lock itself.
- Fix: a rename also holds the lock of its source's directory, so a probe of that lock, or a later holder, rules it out too. An `open`
  of a single-use node proves that its lookup held the target's lock, which rules out all earlier sources for the retry.
- New bug of that fix, found by an independent test: the probe waited for the source's shard without a bound, and held the target's directory meanwhile.
  It now fails after 0.1 s (`mount/hidden_open_waits_for_former_directory`). The counts below precede this change.
- Tests: `TestHolderOfTheSourceDirectoryRulesOutEarlierSources`. A build that counted first refusals had 264 in 69 runs of that load before, and 10 in 70 after.
- Cost (reasoned): up to two more probes for each source of such a lookup.
- Left open: two refusals in one call still give `ESTALE`, most likely for renames within one directory. `do_filp_open` also retries after `ECHILD`,
  but only in its first attempt, which the daemon cannot tell from the second.
