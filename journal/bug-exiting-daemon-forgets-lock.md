# An exiting daemon erased held locks from the lock record

- **Evidence.** In a recorded history with 20 killed or terminated CSI supervisors, one process got a `flock` from the exiting daemon. It then wrote
  and unlocked without an error on the next daemon, while another mount held the lock. Version 3 has the same bug on SIGTERM to the daemon.
- **Cause.** The daemon answers requests until it exits, and after each lock call it records what the lock manager lists for that owner.
  `Manager.Close` had deleted all tables, so a late grant recorded nothing, and a partial unlock erased the owner's other ranges.
- **Invariant.** The manager lists a range until its owner releases it. `Close` now keeps the tables that have owners.
- **Rejected (reasoned).** Failing lock calls during the exit would fail unlocks, which no program repeats, and would not cover a grant that is already past the check.
- **Tests.** `locks/exiting_daemon_forgets_held_lock`, `TestClosedManagerListsRangesUntilTheirRelease`.
