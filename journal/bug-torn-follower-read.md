# A follower's read ended inside a record, or failed with `EINTR`

An independent check of recorded histories found short reads that ended at a page boundary after another mount's truncation. An independent test of the mount
found `EINTR` without a signal.

- **Cause of the first (inferred from the offsets).** A fill beyond the end of the file had the kernel's size reloaded as its own offset, which later lay inside a record.
- **Cause of the second.** The kernel ignores a lowering during `fallocate` or an extending cached write, and the fill gave up after 1 s, even if that call only waited for another mount.
- **Fix.** A reload stores the file's size. A fill waits for as long as such a call waits for the client.
- **Open (reasoned).** If that call itself waits for the fill's page for 1 s, only an error unlocks the page: `fuse_read_update_size` and
  `fuse_change_attributes` ignore sizes under `FUSE_I_SIZE_UNSTABLE`. The kernel hides the first such error, that of the readahead.
- **Test.** The scripts `follower_reads_partial_record` and `read_fails_with_eintr_without_signal`.
- **Cost (reasoned).** None.
