# A daemon that died in `cachestat` hung its mount

- **Found by** an independent test of the fix for [slow unlocks](bug-slow-unlock.md), which caused it.
- **How it showed.** A mount with only the documented capabilities was killed during an unlock, beside a mapping of another user's file. The daemon never exited, and calls hung until `umount -f`.
- **Cause.** Without `CAP_FOWNER`, `cachestat` on a read-only descriptor checks the write permission. The daemon thus sent itself a `GETATTR`, as its kernel stack showed.
- **Fix.** The daemon makes no call on its own mount that can send a request. It probes pages only if it has `CAP_FOWNER`.
- **Test.** `mount/daemon_death_in_cachestat_hangs_mount`, in `full_size.txt`: it needs 16 kills, which take over a minute when they miss.
- **Cost.** Mounts without that capability keep the slow unlocks.
