# A process deep in a tree stalled its mount and its shard

- **Found by** an independent test of limits.
- **Symptom.** One process held a directory open at level 24,000, and another's save on that mount waited over 30 s. A rename of such a tree took up to 10 s in the shard.
- **Causes.** The mount watches each ancestor of a directory in use. Each watch built its whole path under the tree's mutex, and all sent their requests at once, each of which costs the shard
  time in proportion to its depth. In the shard, `findUncoveredKeys` walked the chain of every subleased key during apply. `findReturningKeys` had the same mistake.
- **Invariant.** Work under a shared mutex does not grow with depth times leases.
- **Fix.** Each position caches its depth and whether its path is certain, until a directory with subdirectories changes (`dentry/path_summary.go`). At most 8 watches below level 64 are in progress.
  The shard's searches use a `ChainCondenser`, which visits each directory once. Apply's results do not change.
- **Tests.** `TestPathsOfAllAncestorsTakeOneWalk`, `TestPathSummariesFollowRandomChanges` and `TestCondensedChainsKeepOwnersAndMatchesAndVisitEachDirectoryOnce` count work instead of timing it. None covers the limit of 8.
  The tester's script takes 3 minutes, and is `stress/deep_tree_walk_stalls_mount` in `full_size.txt`. It failed on 99b50fae in one run of one. With the fix it passed 5 of 5 at load averages above 200;
  in the three runs whose logs were read, the longest save took 1.5 to 2.4 s. The parts were not timed separately, and neither was the rename.
- **Cost** (reasoned). 32 bytes per directory position. Deep directories get their watches later, and all wait if 8 of them are in a stopped shard. One request still costs the shard time in proportion to its depth.
