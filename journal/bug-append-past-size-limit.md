# An append past 1 PiB was lost, and failed unrelated locks

- **Found by** an independent check of clients' histories.
- **Symptom.** The `write` succeeded, `close` gave `EFBIG`, and the loss failed every lock of the mount with `EIO`.
- **Cause.** The client checked the limit only against an explicit offset. Apply chooses that of an append.
- **Fix.** A change is buffered only if apply cannot refuse it for its size. An append waits for its commit if the grant of its lease, or a change of its own client,
  has shown a size above 512 TiB. Another client's truncation recalls the lease, so only real appends can add to the size meanwhile.
- **Tests.** `data/append_past_size_limit_fails_other_locks`, `TestAppendPastSizeLimitFailsItsOwnCall`.
- **Cost.** One read of the inode for each grant of a write lease, and a commit for each append to such a file.
