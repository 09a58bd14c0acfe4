# The successor of a client that had detected a rollback could connect

- **Found by** `TestClientOfAChangeRightAfterALiveCopyIsRefused`, which failed in 2 of 62 runs on a loaded machine.
- **Symptom.** A client got `EIO` after the rollback of a shard, and was closed at once. `Connect` with its `PositionStore` then succeeded.
- **Cause.** A closing router returned before it had invalidated the stored position.
- **Fix.** It invalidates the position first. A process that is killed between the detection and that step still leaves a valid one.
- **Test.** The same test. It shows the race only in some runs.
- **Cost.** None.
