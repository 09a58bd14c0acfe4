# One failing item blocked its maintenance queue

- **Found by** reading the code, and reproduced by a test.
- **Symptom.** While one shard was unavailable, the others forgot no outcomes, and stopped recovering intents once 512 involved that shard.
- **Cause.** After an error, a worker took the same batch again. Outcomes and merges also completed a batch only as a whole.
- **Fix.** A pass runs to its end and returns to the failed items afterwards. Outcomes and merges complete the items that succeeded.
  Chunks are deleted past a failing batch too. One log index records that progress, so each pass repeats the later deletions until the batch succeeds.
- **Test.** `TestFailingItemsBlockNoLaterOnes`, `TestFailingDeletionBlocksNoLaterOnes`. The change to merges has no test of its own.
- **Cost.** None.
