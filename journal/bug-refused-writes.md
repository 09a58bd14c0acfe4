# Writes that a full volume refused

An independent test of data found two faults on a volume that is known to be full.

| Symptom | Cause | Fix | Script |
|---|---|---|---|
| A refused write after `O_TRUNC` disabled the descriptor and the file's `rename`, and a retry landed inside the old content | The write shared its commit with the truncation, which had been accepted and was then lost | A call that waits never shares a commit with buffered changes | `full_volume_overwrite_blocks_rename` |
| Go's `Write` returned 0 after it had committed 4 MiB, so a retry repeated them | The error had no count | It has the count of the accepted parts | `refused_write_hides_committed_prefix` |

**Cost.** Such an overwrite now leaves the file empty, as on a local disk; it used to keep the old content. Keeping both was rejected by reasoning:
only `close` could withdraw the truncation, and the kernel reports the close of any duplicate of a descriptor that goes on writing.
