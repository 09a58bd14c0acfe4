# A daemon's death fails the readers of a log (open)

An independent test of clients found it. A read-only descriptor fails for good, and its mapping gets `SIGBUS`, if another descriptor of the file had an unsaved write when the daemon died.

- **Cause.** The next daemon knows only which files were dirty, and fails all their descriptors.
- **Failed attempt.** A slot recorded that its descriptor had read uncommitted appends, and the other read-only descriptors kept reading. That gave
  [wrong answers](bug-restart-spares-reader-of-lost-writes.md), and was undone.
- **What a fix needs.** Proof that a descriptor has seen no lost write. A flag that each READ sets is none, because a read from the page cache or through a mapping sends no request.
- **Test.** `mount/daemon_restart_fails_readers_of_log`, an expected failure.
