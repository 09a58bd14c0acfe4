# What programs saw of a failover

## Signals

A read or an `fsync` that had stalled for 1 s returned `EINTR` on a handled signal, and a change returned `EIO` on SIGINT or SIGTERM.
The aim was that a cut-off mount should not hang a program. But PostgreSQL handles all three and panics if `fsync` fails.

A daemon cannot ask for a restart: `fuse_dev_do_write` refuses `ERESTARTSYS`, and only `fuse_setlk` converts `EINTR` to it. Nor does `/proc`
show `SA_RESTART`. So only lock waits end on a handled signal. The session bounds the wait of a cut-off mount by 10 s anyway.

## Nested mounts

`d_invalidate` detaches every mount on or below a name, in all mount namespaces. Four paths led to it:

| Path | Fix |
|---|---|
| A recall removed a file's name always, and a directory's if it had been granted in the last 100 ms | Only expire the name |
| A kernel without `FUSE_EXPIRE_ONLY` ignores the flag | Cache no present name there. Debian's 6.1.197 has the flag. |
| A killed caller's `LOOKUP` was answered with `EIO` | Answer `EINTR` |
| A `LOOKUP` failed because the session ended or the daemon died | Answer `ENOMEM`; the supervisor does so for a dead daemon |

The removal had a reason: a revalidation holds no lock, so its caller can restart the timeout after the entry was expired.

| Option | Verdict (reasoned) |
|---|---|
| Let the replica say which names changed, and remove only those | The leader recalls before it knows the outcome, so a failing `rmdir` would still detach. |
| Wait 100 ms after the grant | It would add up to 100 ms to every replacement of a popular file. Kept for callers that `/proc` does not show. |
| **Wait until the reply is written and its caller has run** | Chosen. A caller can also sleep while it drops pages, so a reply with a new size or mtime gets no entry timeout. |

`ENOMEM` is misleading, but besides `EINTR` it is the only error that keeps the entry on 6.1 and 6.12. Answering with the old node instead
could resolve a renamed path if the session returned in between. Linux 7.3 also keeps the entry on `EIO` (measured), and no feature flag says so.
