# A reader of lost writes read on after a daemon's death

An independent test of daemon restarts found it, in an unreleased [attempt to spare readers](bug-restart-fails-readers.md). A follower of `program > log` had read an unsaved record.
After the restart it skipped saved bytes, and continued inside another record. A reader could also return an unsaved overwrite and then the old content.

- **Cause.** The next daemon failed a read-only descriptor only if it had read uncommitted writes with `O_APPEND`. Other writes did not count.
- **Invariant.** A descriptor that may have read any write that the restart lost fails.
- **Fix.** The attempt is undone: `markLostSlots` fails every descriptor of a file with unsaved changes. Recording every READ of unsaved data was rejected by reasoning,
  since the daemon does not see reads from the page cache.
- **Tests.** `data/follower_reads_partial_record_after_loss`, `data/reader_mixes_lost_overwrite_with_old_content`, `data/follower_of_dead_daemons_appends_fails`.
- **Cost.** Readers that saw only saved data fail too, as in version 4.

The same happened [when a session ended](bug-follower-reads-lost-writes.md).
