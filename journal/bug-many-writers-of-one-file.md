# Hundreds of writers of one file wait over 30 s (open)

- **Found by** reading the cost of the [queues of blocked operations](bug-blocked-operations-starve.md), and then measured.
- **Symptom.** When 600 clients write to one file at once, the last waits about 60 s (three runs), against 35 s in version 2 (one run). No call fails.
- **Cause.** Each writer holds the exclusive lease for one commit, about 90 ms. A rename from another shard holds the name for longer.
- **Wrong guess:** that near clients pass far ones. Waits differ between regions by a factor of at most 1.5 (below), so no other order would remove them.
- **Why it stays.** In any order, the last of 600 exclusive turns starts after 599 commits. A lease cannot pass on before its holder has committed,
  because the next holder's commit would fence those changes. Writes that need no lease would be a new protocol, which was not attempted.
- **Test.** `regression/stress/many_writers_wait_over_30_seconds.py`, an expected failure.

300 clients of the Go API, each with a pause of 2 s, in virtual time with the default round trips (one run each). Times cover the whole sequence of calls.

| Change of one file | Per second | Longest in east / west / europe |
|---|---|---|
| Append | 137, all that was offered | 0.1 / 0.2 / 0.4 s |
| Save, and rename from the same directory | 133, all that was offered | 0.2 / 0.2 / 0.4 s |
| Write in place | 11 | 28 / 28 / 28 s |
| Save, and rename from the client's own directory | 7 | 56 / 42 / 38 s |
| `O_TRUNC` and write | 3.5 | 63 / 69 / 83 s |
