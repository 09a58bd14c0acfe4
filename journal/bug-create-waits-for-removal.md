# A create of a contended lock file blocked its directory without a bound

- Found by: an independent test of the fixes to names and permissions.
- Symptom: a distant mount's `open(O_CREAT)`, and a `stat` beside it, took 39 s, until the competitor stopped.
- Cause: [an earlier fix](bug-hidden-root-refused.md) bounded the wait for each file that won, but not their number.
- Fix: a CREATE waits for removals only during its first 2 s. Then the kernel repeats the walk, and checks the file itself.
- Test: `mount/create_waits_for_removal_without_bound`, also with `--other-user`.
- Cost (measured in one run of each): the longest open took 2.5 s, and none of 62 failed with `ESTALE`. That remains possible if the retry loses as well.
