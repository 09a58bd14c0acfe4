# The quota of an overwrite lags its close, and is not kept before finalization

An independent check of histories under quotas found both. They come from [the reservation of an overwrite](bug-overwrite-in-full-tenant.md), and both are open.

## The lag

- **Symptom.** A mount whose traffic was delayed by 700 ms replaced 8 MiB by one byte. After its `close`, another mount got `EDQUOT` for 2 MiB. Without a delay, 1 of 3,729 refusals on busy cores was such a one.
- **Cause.** The reservation ends at the kernel's release, which follows the return of `close`. The shard waits about 250 ms before it refuses.
- **Missing invariant.** A refusal that depends on another session's reservation needs that session's confirmation that the descriptor is still open.
- **Failed attempt.** [The patch](bug-closed-overwrite-keeps-quota.patch) applies to fc5e4f8d. The `close` of a descriptor that has written ends the reservation, and waits for that. A flush does not say whether it is the last.

| One run each | Without the patch | With it |
|---|---|---|
| `operator/closed_overwrite_keeps_quota` | Fails | Passes |
| `{ /bin/echo header; dump; } > file` of 7 MiB, while another mount writes 7 MiB, under a limit of 8 MiB | The other file is refused | The exit of `echo` ends the reservation, and the dump fails after 1 MiB |

That trades a false error for a destroyed file, so it was not merged. The confirmation was not built: it needs a new message to the session, and a release can still be queued in the kernel when it is answered.

## Before finalization

- **Symptom.** A mount emptied four files in turn, let each successor take the space, and filled all four: 60 MiB under a limit of 16 MiB.
- **Cause.** A shard of version 4 stores no reservation, and frees the quota with the truncation. The mount still buffers up to the previous size.
- **Why it stays.** Once another mount has taken that space, the refill must either exceed the limit or fail, and a failure destroys the saved file. Version 4 chose the failure.
  Counting the mount's own emptied files against its other writes would pass the reproducer, and not the same calls on two mounts (by reasoning). The manual now states the excess, which ends with the finalization.
- **Test.** `TestOverwriteBeforeFinalizationExceedsQuotaOnlyByPreviousSize` requires that the refill succeeds, and that it stops at the previous size. The reproducer needs the previous release's binary, and is not kept.
