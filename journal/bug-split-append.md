# Another mount's append landed inside a large one

This was a documented limit, for appends of over 256 pages, and before Linux 6.6 for an append that stalled between two requests.

- **Cause.** `fuse_direct_io` and `fuse_perform_write` send a call in parts, and no field of a `WRITE` tells whether one follows (read in 6.1).
- **Fix.** The daemon reads the size of the call from `/proc`, and keeps the exclusive write lease from the first part to the last. It holds back no data, unlike the
  joining that [lost writes](dependency-review.md).
- **Open.** For a caller that `/proc` hides, io_uring and AIO, the size is unknown, and a part can be as short as 256 bytes. Keeping the lease after every such append would serialize
  all appenders, and a busy one could never give it up at a known end of a call. `hidden_large_append_is_split` shows it. A stall of over 10 s between two parts also ends the lease.
- **Test.** `TestCallsSurviveConcurrentRecalls`, subtest `split_appends`.
- **Cost (reasoned).** A split append recalls the other appenders. An appending `writev` costs one read of its vectors.

The pin was later replaced by a [join](split-appends.md).
