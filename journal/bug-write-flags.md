# Ignored flags of `pwritev2`

Independent tests of the mount and of data found that `RWF_APPEND` overwrote another mount's record, that `RWF_NOAPPEND` appended,
and that `RWF_SYNC` and `RWF_DSYNC` saved nothing.

- **Cause.** The daemon used only the descriptor's flags. `fuse_write_flags` passes the two synchronous flags, and omits the append flags.
- **Fix.** A request with `O_DSYNC` is saved before its reply. The append flags are read from `/proc/PID/syscall`, and a lock corrects the
  kernel's size of write-only files. The mount does not offer `FUSE_ASYNC_DIO`, so the caller waits for each `WRITE`, and `/proc` shows the call that caused it.
  The daemon waits until that caller sleeps; it used to ignore the flags after 1 s.
- **Unknown flags.** For io_uring, AIO, 32-bit programs and callers that `/proc` hides, the request equals that of a `pwrite` at the kernel's size: `fuse_write_flags` (6.12)
  copies the descriptor's flags, and `fuse_direct_write_iter` chooses the offset before any request. So a write at a size that the kernel may have had takes the exclusive lease, and is
  checked against the file. If it would replace a byte other than zero, the daemon raises the kernel's size and fails it with `EINTR`. The repeated call is right under either meaning.
- **Failed attempt.** With that check on descriptors that were opened with `O_TRUNC` too, 1 of 50 of bash's redirections failed beside another mount's. They are exempt.
- **Open.** `RWF_APPEND` on such a descriptor still overwrites (`hidden_rwf_append_after_truncating_open`), and any can land in another mount's zeros. `RWF_NOAPPEND` appends
  (`hidden_noappend_write_is_appended`). Telling it by its offset was rejected by reasoning: one wrong bound of the kernel's size would turn an `O_APPEND` write into an overwrite.
- **Test.** `TestOutdatedKernelSizeDestroysNothing`, subtests `append_flags`, `append_flag_under_lock`, `concurrent_append_flags`, `unambiguous_writes` and `sync_flag`; the script `hidden_rwf_append_overwrites_saved_record`.
- **Cost.** One read of `/proc` per write. A prototype measured 174 µs instead of 115 µs for 100 bytes. The check was lost in the noise of a busy host, in three runs each of 100 bytes and 1 MiB.
  Such a caller's plain overwrite of another mount's extension, without a lock, can get `EINTR` once. Each raise of a writable file's size costs a call of the supervisor.
