# Ignored flags of `pwritev2`

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

Independent tests of the mount and of data found that `RWF_APPEND` overwrote another mount's record, that `RWF_NOAPPEND` appended,
and that `RWF_SYNC` and `RWF_DSYNC` saved nothing.

- **Cause.** The daemon used only the descriptor's flags. `fuse_write_flags` passes the two synchronous flags, and omits the append flags.
- **Fix.** A request with `O_DSYNC` is saved before its reply. The append flags are read from `/proc/PID/syscall`, and a lock corrects the
  kernel's size of write-only files. The mount does not offer `FUSE_ASYNC_DIO`, so the caller waits for each `WRITE`, and `/proc` shows the call that caused it.
  The daemon waits until that caller sleeps; it used to ignore the flags after 1 s.
- **Unknown flags.** For io_uring, AIO, 32-bit programs and callers that `/proc` hides, the request equals that of a `pwrite` at the kernel's size: `fuse_write_flags` (6.12)
  copies the descriptor's flags, and `fuse_direct_write_iter` chooses the offset before any request.
- **Failed attempt.** 71fbc34 failed such a write with `EINTR` if it began at a size that the kernel may have had and would replace data. The repeated call was right under either meaning,
  but ordinary programs repeat nothing. 1 of 50 of bash's redirections failed, so `O_TRUNC` descriptors were exempted. An independent test of that fix then saw PHP's `fwrite` fail
  in 8 and 10 of 88 runs, without a fault. It is undone, and `hidden_plain_write_fails_with_eintr` guards against it.
- **Open.** Such a caller's `RWF_APPEND` overwrites another mount's append unless a lock guards it (`hidden_rwf_append_overwrites_saved_record`, `hidden_rwf_append_after_truncating_open`). `RWF_NOAPPEND` appends
  (`hidden_noappend_write_is_appended`). Telling it by its offset was rejected by reasoning: one wrong bound of the kernel's size would turn an `O_APPEND` write into an overwrite.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `append_flags`, `append_flag_under_lock`, `concurrent_append_flags`, `unambiguous_writes`, `changes_at_outdated_size` and `sync_flag`.
- **Cost.** One read of `/proc` per write. A prototype measured 174 µs instead of 115 µs for 100 bytes.
