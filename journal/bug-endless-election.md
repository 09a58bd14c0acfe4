# Elections never ended on slow disks

- **Found by** an independent test of consensus.
- **Symptom.** With 300 ms syncs and the hub killed, no group had a leader after 60 s.
- **Cause.** A candidate started again after a fixed 0.7 to 1.1 s, which discarded the vote in flight. A winner whose round trip exceeded 0.7 s resigned at its first quorum check.
- **Fix.** The timer stops during the replica's own log write, allows twice that time for the voter's, and doubles with each failed term. The first quorum check waits as long as the election took.
- **Test.** `regression/consensus/election_never_ends_on_slow_disks.py` and `TestElectionConvergesBetweenSlowSurvivors`. Worst of 40 runs in virtual time, until the first commit: 2.6 s with 300 ms syncs, 9.3 s with 1.5 s, and 13.1 s with a round trip of 1.6 s.
- **Failed attempt.** Doubling alone sometimes took over 30 s with 1.5 s syncs.
- **Cost** (reasoned). None for a first or second attempt; a later one waits up to eight times as long.
