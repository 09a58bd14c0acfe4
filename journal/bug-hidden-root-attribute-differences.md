# Three attribute changes of a hidden root differ from ext4

**Since.** The inference about hidden callers was [removed](hidden-callers.md) in version 4, with the tests that asserted it. By default
they are refused.

- **Found by** an independent test of the clients, with `kivo verify compare` from another PID namespace.
- **Cause.** In each case two calls that need different answers send the same request, and only `/proc` tells them apart.

| Symptom | The other call with that request | Test, expected to fail |
|---|---|---|
| `chown(-1, -1)` keeps the set-user-ID bit | The empty `SETATTR` before root's `fallocate` of a file with capabilities, which keeps the bit | `mount/hidden_empty_chown_keeps_set_user_id` |
| `futimens` on an older descriptor gets `EPERM` after another mount's `chown` | That of a user 0 without `CAP_FOWNER`, whom the kernel also admits as the former owner | `mount/hidden_root_cannot_futimens_after_chown` |
| With `--idmap`, `fallocate` clears the set-ID bits | That of an unprivileged user, since the request names no user | `mount/hidden_idmap_root_drops_set_user_id` |

- **Failed attempt.** Each empty `SETATTR` of a hidden user 0 counted as a `chown`. The first script then passed, but its variant `--fallocate`, which passes today, lost the bit.
- **Rejected by reasoning.** The other answer in the last two cases would let a caller change another user's file, or the content of a set-user-ID program.
