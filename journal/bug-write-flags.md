# Ignored flags of `pwritev2`

Independent tests of the mount and of data found that `RWF_APPEND` overwrote another mount's record, that `RWF_NOAPPEND` appended,
and that `RWF_SYNC` and `RWF_DSYNC` saved nothing.

- **Cause.** The daemon used only the descriptor's flags. `fuse_write_flags` passes the two synchronous flags, and omits the append flags.
- **Fix.** A request with `O_DSYNC` is saved before its reply. The append flags are read from `/proc/PID/syscall`, and a lock corrects the
  kernel's size of write-only files. The mount does not offer `FUSE_ASYNC_DIO`, so the caller waits for each `WRITE`, and `/proc` shows the call that caused it.
  The daemon waits until that caller sleeps; it used to ignore the flags after 1 s.
- **Open.** For io_uring, AIO, 32-bit programs and callers that `/proc` hides, the request equals that of a call without an append flag.
  Refusing every write at an outdated end was rejected by reasoning, since a plain `pwrite` would fail too. Polling the size only narrows the window.
  The script `hidden_rwf_append_overwrites_saved_record` shows it, and is expected to fail.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `append_flags`, `append_flag_under_lock` and `sync_flag`.
- **Cost.** One read of `/proc` per write. A prototype measured 174 µs instead of 115 µs for 100 bytes; this code was not timed.
