# The web guide's PHP setup answered 200 before a checked save

**Found by** an independent test of real programs, on `272df086`.

## How it showed

- The mount's daemon died during the `close` of an upload. The visitor got 200, and the file was empty in two regions and unreadable in the third.
- A region was cut off during a request. It answered 200, and the next request elsewhere saw the old session.

## Cause

PHP ignores the result of `close`. The guide's only check was a read of another file, `ready`, which proves nothing about the request's own writes: it succeeds under a new
daemon, and under a lease that outlasts the start of a partition. It also ran before PHP wrote the session. With the default `upload_tmp_dir`, `move_uploaded_file` copies.

## Fix

**No status is sent before a checked call has confirmed the request's own upload and session.**

- `upload_tmp_dir` is on the volume, so `move_uploaded_file` is a `rename`, which the mount refuses after a lost write. An upload that is incomplete, or that PHP has put elsewhere, gets 503.
- A session handler keeps PHP's files and locks, but writes through a descriptor of its own, and checks `fsync`. The output callback saves an active session first,
  because WordPress flushes all buffers before PHP writes it.

Rejected:

| Option | Why |
|---|---|
| `session_write_close` before the check of `ready` | It misses a dead daemon, and loses changes that a script makes after an early flush |
| A buffer that cannot be removed | `while (ob_get_level()) ob_end_clean();` would never end |
| Refusing a request whose temporary file was copied, seen by a link count of 0 | An application that moves an upload and then deletes it looks the same |
| A commit per `write` in the mount | A round trip per 8 KiB for every PHP program |

What remains needs two faults, and the guide says so: the `rename` fails, and the copy that PHP then tries loses its writes too.

An independent test broke the first version of this text three times:

- The handler closed the session in a shutdown function, so changes in destructors were dropped. It now leaves that to PHP, which does it later.
- PHP also keeps other request bodies in `upload_tmp_dir`, and a script read one as empty after a daemon's death. nginx now selects the directory for each request.
- It advised `copytruncate` for logs, which lost 22 of 300 lines in five rotations.

## Cost

An upload takes an exclusive create and a `rename` more, by count. A session update is still one commit.

## Other untrue statements

The guide named `fusermount3 -u` for a busy mount, which needs `-z`. It did not say that a log with lost writes cannot be renamed. `make dist` left out the changelog
and the targets of eight links. `mount.kivo` did not list `snapshots`, and refused `nodiratime`.

## Tests

`regression/programs/guide_loses_acknowledged_upload.py` and `guide_loses_acknowledged_session_update.py` run the guide's own code blocks in nginx and PHP-FPM, through a
daemon's death and a partition. They and `fusermount_does_not_unmount_busy_mount.py` fail with the earlier text of the guides.
`guide_drops_session_update_of_destructor.py` and `guide_gives_script_empty_request_body.py` fail with the first version of the fix.

A second test found that the output callback saved a session that another handler held, and one that the script was about to abort after `ob_clean`.
It now saves only its own, and not for discarded output: `guide_refuses_own_session_handler.py`, `guide_saves_aborted_session_change.py`.
