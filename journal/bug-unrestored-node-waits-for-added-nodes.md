# An unrestored node waits for nodes that were added after the backup (open)

- **Found by** an independent test of the fixes for restores.
- **Symptom.** Two restored regions run, and the third starts unrestored. It waits for the stopped, added nodes to confirm its disk, and does not rebuild until it is restarted.
- **Cause** (from the code and the logs). It has both restored nodes' answers before they abandon it. It sends no position before it is validated,
  so they never answer again, and it does not ask verified peers again.
- **Not tried.** Repeating the request until the disk is validated. Wiping the node avoids the bug.
- **Test.** `unrestored_node_waits_for_added_nodes` is expected to fail.
