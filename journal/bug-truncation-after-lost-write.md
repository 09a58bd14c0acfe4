# A truncation failed with ENOSPC

- **Found by** CI, once, in `ftruncate_fails_after_failed_write`.
- **Cause.** A loss for lack of space refused the descriptor's next change, of any kind. In that run, by inference, the last write had failed by itself while earlier ones were lost.
- **Fix.** Such a loss refuses only the next write. `fsync` and `close` still report it.
- **Test.** `TestTruncationSucceedsAfterLossForLackOfSpace`.
- **Cost** (reasoned). None.
