# A mapping of an `O_SYNC` descriptor stalled another mount

An independent test of the mount found that a write waited 78 s for 4 MiB of another mount's dirty pages.

- **Cause.** The write-back of each page waited for its own commit.
- **Fix.** Write-back is buffered, since `O_SYNC` does not cover stores. `msync`, `fsync`, `close` and a recall commit it.
- **Test.** The script `synchronous_mapping_stalls_other_mount`, which now takes 5 s in all.
- **Cost.** None.
