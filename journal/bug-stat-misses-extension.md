# `stat` returned an old size after another mount had seen the new one

- **Found by** an independent test of the clients, also in 4f320e9. It showed during any caller's `fallocate`, and during a hidden caller's `truncate` if that woke over 1 ms after its reply.
- **Cause.** During an extension, Linux 7.3 [answers `stat` with its stored size](mapped-pages.md#stat-during-a-truncation), so the daemon raises that first.
  It skipped the raise once it had answered the extension, although the kernel's size changes only when the caller runs.
- **Fix.** An extension stays pending until a notification has raised the size to one that was read after it. Until then each `stat` sends one.
- **Tests.** `mount/hidden_stat_misses_extension` had 105 stale results in 1,207 extensions before, and none in 1,265 after. `mount/stat_misses_fallocate` had 166 in 1,227, and none in 1,248.
- **Cost (reasoned).** The first `stat` after an extension takes a call of the supervisor, and the kernel does not cache its reply. After a hidden caller's truncation it reads the attributes twice.
