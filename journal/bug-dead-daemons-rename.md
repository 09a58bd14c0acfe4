# A dead daemon's rename replaced a later save

- **Found by** an independent test of the mount's leads.
- **Symptom.** A `rename` failed with the daemon. The program saved a newer version through the next daemon, and the delayed `rename` then replaced it.
- **Cause.** The next daemon opened an unrelated session, and the old one stayed valid for 10 s.
- **Fix.** A daemon stores its session's token in the mount's lock record before it uses the session. The next daemon, also that of a new mount at the same place, names it as its previous session, which is fenced in every shard first.
- **Test.** `regression/leads/dead_daemons_rename_replaces_later_save.py`.
- **Cost** (reasoned). A restarted daemon waits for the fence before it serves calls. Other mounts get its locks at once instead of after 10 s.
- **Not covered.** A new mount does not fence a daemon that still runs, as after a lazy unmount.
