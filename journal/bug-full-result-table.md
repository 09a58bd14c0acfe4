# One delayed call hung a very busy client

**Found by** an independent test of limits. One `SetXattr` waited 10 s for a killed mount, while 1,500 workers of the same client made 65,536 other changes in that shard. All workers then hung.

**Cause.** A shard stores each result from the session's oldest unfinished operation on, and blocks operations when it has 65,536. Only an operation raises that low watermark, and each blocked one
kept the value of its submission. With every worker blocked, none carried a newer one.

**Fix.** *A client sends no operation whose result the shard could not store.* It counts the sent operations from the low watermark on. Past 64,512, the rest wait in the client, and get their low watermark
when they are sent. Apply is unchanged. A client of version 4 keeps the bug.

**A wrong first version** held back every operation past the limit. If the last of them is chained to the delayed one, the low watermark waits for it, and it for the low watermark. Such a successor is
exempt, and the remaining 1,024 results are for those.

**Test.** `TestOperationsWaitInTheClientWhileTheResultTableIsFull`. The tester's script, `stress/full_result_table_blocks_calls_forever`, passed in 6 of 6 runs. It is in `full_size.txt`, since it reaches its
assertion only on a host that makes 6,500 changes per second.

**Cost.** None below the limit. At it, the client's other changes in that shard still wait for the delayed call. Ending that needs results that are acknowledged one by one, in a new stored format.
