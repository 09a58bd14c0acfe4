# A listing started its timeouts after their lease

`kivo verify` saw it once in 16 runs on a starved host: 0.5 s after a mount's pause of two minutes, `readlink` returned a name's state from before the pause.
A listing of that directory had begun before the pause, and returned 0.2 s before the read.

- **Cause.** `parse_dirplusfile` in Linux's `fs/fuse/readdir.c` copies an entry to the caller's buffer, and then starts the entry's timeouts. The copy can sleep
  in a page fault for any time. A running daemon's notification waits for the directory's lock and then expires the name. A paused one sends none, and has forgotten the grant when it resumes.
  The script shows that on every run. That the worker of `verify` waited for its `mmap_lock` is inferred.
- **Invariant.** A reply carries a timeout only if its caller cannot sleep before the kernel starts it.
- **Fix.** `READDIRPLUS` returns node ID 0 for every entry. It still makes the daemon fetch the attributes, so the lookups that follow need no trip.
- **Other replies**, from the source. `GETATTR` and `LOOKUP` compute the attributes' deadline before they drop pages. `LOOKUP` starts the name's timeout afterwards,
  and gets none after a change of size or mtime (`node.addName`). `CREATE`, `MKDIR`, `LINK` and the others give the name no timeout.
- **Test.** The script `slow_listing_revives_replaced_name`.
- **Cost.** One `LOOKUP` for each listed entry that a program then uses, as for any name a second later. A listing alone no longer creates kernel inodes.
  On 20,000 files from west, the first `ls -lR` went from 2.1 to 2.8 s, the second from 6.3 to 8.7 s, `du` from 4.5 to 5.9 s, and `find` from 0.17 to 0.03 s.
  That is one pair of runs on an idle 32-core machine. In two more its host took much of the CPU time, and `ls -lR` took 5 to 21 s with either build.

| Option (reasoned) | Why not |
|---|---|
| Keep the grant until the descriptor's next request, and notify then | Other threads use the entries before that, and a paused daemon notifies nothing. |
| Also hold path walks at the directory's permission check | A descriptor or working directory of an entry bypasses it. The wait can deadlock with the page fault, and a timeout gives up the guarantee. |
| Timeouts for names only | `stat` then sends `GETATTR` instead of `LOOKUP`, so nothing is saved. |
