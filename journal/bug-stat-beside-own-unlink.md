# A stat finds a name that its own mount is unlinking

**Open, and not traced.** One of three runs on `c88c924` violated the check `names` once: `kivo verify --seed 32 --duration 4m --max-extension 1m`, with two mounts per region.
No fault was active. A wiped node in europe had returned 2 s earlier, and a snapshot was deleted at 53 ms. The name was in `names/idle`, which is rarely written.

| Mount | Call | Start, ms | End, ms | Result |
|---|---|---|---|---|
| west-1 | `unlink` | 0 | 166 | success |
| west-0 | `rename` onto the name, with `RENAME_NOREPLACE` | 53 | 2,046 | `EEXIST` |
| east-0 | `unlink` | 99 | 148 | `ENOENT` |
| west-1 | `lstat` | 128 | 190 | a file |
| west-1 | `lstat` | **157** | 214 | **a file** |
| west-0 | `lstat` | 162 | 194 | `ENOENT` |

The second `lstat` began after east had seen the name absent, and before the `unlink` returned. So the calls have no single order, although nothing was stale after a return.

**Inferred cause.** The kernel still had a timeout for the entry, so it sent only `GETATTR`. `nameCache.revokeEntry` treats a mount's own recall specially, because the `unlink` holds the directory's lock.

**Tried.** A thread unlinks in west, and another waits for `ENOENT` in east and then calls `lstat` in west. In a busy directory, 66 such calls overlapped the `unlink`, and 77 on version 3; all gave `ENOENT`.
In quiet directories, whose entries have timeouts, the `unlink` always returned first. The next attempt should delay its reply there. Whether version 3 has the bug is unknown.
