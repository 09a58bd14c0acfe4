# A torn upload was renamed to an absent name

**Since.** Registration was [removed](writer-registration-removed.md) in version 4, with the tests that asserted it.

- **Found by** an independent test of the fixes of lost writes. The copy by `shutil.move` was found by reading.
- **Symptom.** After a kill of the writer's daemon, another mount renamed half a file to a new name. `shutil.move` copied a directory whose move had been refused.
- **Cause.** Registrations barred only replacements, so that logs stay rotatable. Only the mark barred an absent name, and a restarted daemon's fence ends
  the old leases before that mark commits. The refusal of a directory's move was recorded for the directory, and not for the files that the program then opens.
- **Fix.** Another session's registration bars every new name, unless it is append-only. Since that refuses more, registrations are now tighter: one that is not append-only
  ends after 2 s without a change, and every `close` of a created file waits for its end. Otherwise a host's death would freeze the names of idle databases and of empty files just closed.
  A refused move of a directory records its incomplete files, until the process opens them.
- **Failed attempt.** The first version also checked the writers of a file that loses a name, so a busy writer starved `unlink` (`syncing_writer_starves_rename_and_unlink`), and a dead one failed it.
- **Rejected by reasoning.** Committing the marks with the fence does nothing for a dead or cut-off host. Deregistering at `fsync` would double the trips of each database commit.
- **Open.** An upload with `O_APPEND` and a log send the same requests, so no rule rotates one and refuses the other (`appended_upload_is_renamed_after_lost_writes`).
  Two attempts failed. Refusing every file whose creator still had it open made a new log unrotatable (`TestFileOfACutOffWriterReplacesNothingButCanBeRotated`).
  Committing each append before `write` returns passed the script, but limits a writer to one append per round trip: 100 lines from europe took 7.7 s instead of 0.1 s (one run), so a busy log would never keep up.
- **Tests.** `rename_precedes_lost_writes_mark`, `shutil_move_copies_directory_with_lost_writes`; `TestUploadOfACutOffWriterTakesNoAbsentName`, `TestRenameToAnAbsentNameRecallsTheWriter`,
  and `TestIntactFilesAndLogsOfACutOffWriterCanBeRenamed` against false refusals. Two tests that bound the trips of an empty save now apply that bound to the create, and require one trip of the `close`.
- **Cost.** An empty file takes two round trips instead of one (counted in a simulated cluster). By reasoning, a write after a pause of 2 s takes one, another mount's `rename` or `link` of a file that is being
  written recalls its lease, and a shell's redirection into a new file takes four instead of two, because it closes a duplicate before it writes.
