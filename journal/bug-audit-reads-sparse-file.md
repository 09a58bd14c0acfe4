# The audit of `kivo verify` read half a terabyte of holes

**Found by** a run of the race tests, in which `TestSeparateDirectoriesFail` timed out. It repeated in one of three runs on a single core.

**Cause.** The new audit hashes every file. The workload `unlinked` writes at random offsets of up to 512 GiB, mostly into files that are replaced soon. If one was left at the end, the audit read all of it.
Only the files of another workload were exempt, by name.

**Fix.** Any file above 1 GiB is hashed by its blocks that are not zero, which `SEEK_DATA` finds. That also covers all data of the files that were exempt.

**Test.** `TestDigestOfASparseFileCoversItsDataAndSkipsItsHoles`.
