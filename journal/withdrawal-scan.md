# A withdrawal visits only its session's write leases

**Problem.** Each withdrawal of an enrollment ran `endObsoleteLeases`, which visits every write lease of the replica, under its mutex.
A backlog makes many clients withdraw, and makes the table large at the same time. In profiles of one overloaded shard the scan took 43% of apply
with starved clients, and up to 14% after a restart.

**Change.** A withdrawal changes the enrollment of one session, so `WriteLeases.EndSessionIf` visits only that session's leases. Fences, purges, expiries and snapshots
still visit all. The leases of past epochs, which the scan also ended, end at the next tick in `WriteLeases.Expire`.

**Gain.** `TestEndSessionIfVisitsOnlyTheLeasesOfItsSession` counts 2 visits among 1,003 leases. A surge without withdrawals gains nothing.

**Not chosen.** An index of holders by session would also save the pass over the holders that have leases. It would have to be updated with
most grants and returns, which are far more frequent than withdrawals.
