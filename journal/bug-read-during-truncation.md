# A read that overlapped a truncation returned zeros

An independent test of data found that a read through the Go API returned zeros in place of synced bytes, while the same client truncated the file.

- **Cause.** The read captured the buffered changes, and then fetched a committed state that already had a later truncation. The size came from the first, and the content from the second.
  Attributes were combined in the same way.
- **Fix.** Buffered changes are captured after their base, which must reflect every commit that has left the buffer. After 32 attempts the read waits for their commit instead.
- **Test.** The script `read_during_truncation_returns_zeros`.
- **Cost (reasoned).** One more request if a commit completes during the read.
