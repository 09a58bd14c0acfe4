# A write after a lost create did not count as lost content

- **Found by** an independent test of [the refusal after a lost create](bug-ignored-error-publishes-a-part.md).
- **Symptom.** A program ignored the error of `fclose`, wrote its second part at an offset, and published zeros in place of the first.
- **Cause.** The record of the lost create noted whether a write had preceded the loss. This one followed it.
- **Invariant.** After a lost create, the first create of that name on the mount fails, unless it has `O_TRUNC` or `O_EXCL`.
- **Fix.** The condition on writes is deleted. Counting later writes would need a record in every path that can refuse one.
- **Test.** `creates/late_first_write_publishes_a_part`.
- **Cost.** A repeated `touch` of a name whose create was lost gets one more `EIO`.
